package crc32c

import "golang.org/x/sys/cpu"

var hasVectorInstructions = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

//go:noescape
func updateWithVectors(checksum uint32, data []byte) uint32
