//go:build !linux

package engine

func loadHugePage(uintptr, int64) {}
