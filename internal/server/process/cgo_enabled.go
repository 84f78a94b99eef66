//go:build cgo

package process

// With cgo, Pebble allocates its block cache outside the Go heap.
const isCgoEnabled = true
