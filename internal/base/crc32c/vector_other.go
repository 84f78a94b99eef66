//go:build !amd64

package crc32c

const hasVectorInstructions = false

func updateWithVectors(uint32, []byte) uint32 { panic("updateWithVectors requires amd64") }
