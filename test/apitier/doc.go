// Package apitier measures kshard-apiserver beside kube-apiserver, with and without its watch cache, on real pods.
// docs/performance.md has the command and the results. Every answer is checked.
package apitier
