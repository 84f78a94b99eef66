//go:build !amd64

package kubeobject

const hasJSONMasks = false

func readJSONMasks(*[jsonBlockSize]byte, *jsonMasks) { panic("readJSONMasks requires hasJSONMasks") }
