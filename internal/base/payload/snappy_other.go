//go:build !amd64

package payload

func tryDecodeElements(_, _ []byte) bool { return false }
