//go:build cgo

package process

// With cgo, Pebble allocates its block cache and memtables outside the Go heap.
const isCgoEnabled = true
