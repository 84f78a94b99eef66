package cpucache

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestFindRegion(t *testing.T) {
	type inner struct{ target, missingTarget any }
	target := new([100]byte)
	root := &struct {
		inner      inner
		nilPointer *inner
	}{inner: inner{target: target, missingTarget: nil}}
	require.Equal(t, Region{unsafe.Pointer(target), 100}, FindRegion(root, "inner", "target"))
	for _, path := range [][]string{{"inner"}, {"unknown", "target"}, {"nilPointer"}, {"nilPointer", "target"}, {"inner", "missingTarget"}, {"inner", "target", "length"}} {
		region := FindRegion(root, path...)
		require.Zero(t, region, "path %v", path)
		region.Prefetch()
	}
}
