package kubeobject

import "golang.org/x/sys/cpu"

var hasJSONMasks = cpu.X86.HasAVX2

// readJSONMasks requires hasJSONMasks.
//
//go:noescape
func readJSONMasks(block *[jsonBlockSize]byte, masks *jsonMasks)
