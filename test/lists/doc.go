// Package lists tests lists and watches on real processes: mass resumption, relist storms, paging
// under writes, exact counts and the gateway's memory limit.
package lists
