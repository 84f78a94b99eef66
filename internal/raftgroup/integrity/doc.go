// Package integrity finds and repairs damaged or diverged replicas.
//
// A replica counts as diverged only if an independent majority contradicts it. A rebuild keeps the replica's
// votes and log, and the files of a damaged database stay until the copy is complete.
//
// All types belong to the event loop, except where RecordRepairer states otherwise.
package integrity
