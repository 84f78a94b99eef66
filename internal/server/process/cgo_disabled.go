//go:build !cgo

package process

const isCgoEnabled = false
