package process

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCoreCountFollowsTheLowestQuota(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                    {Data: []byte("0::/system/kshard\n")},
		"sys/fs/cgroup/system/kshard/cpu.max": {Data: []byte("max 100000\n")},
	}
	require.Equal(t, 2.0, detectCoreCount(root, 2))
	root["sys/fs/cgroup/system/cpu.max"] = &fstest.MapFile{Data: []byte("50000 100000\n")}
	require.Equal(t, 0.5, detectCoreCount(root, 2))
}
