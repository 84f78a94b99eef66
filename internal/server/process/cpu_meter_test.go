package process

import (
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCoreCountIgnoresSurplusThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + 1))
	require.LessOrEqual(t, newCPUMeter().coreCount, float64(runtime.NumCPU()))
}

func TestCoreCountFollowsTheLowestQuota(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                    {Data: []byte("0::/system/kshard\n")},
		"sys/fs/cgroup/system/kshard/cpu.max": {Data: []byte("max 100000\n")},
	}
	require.Equal(t, 2.0, detectCoreCount(root, 2))
	root["sys/fs/cgroup/system/cpu.max"] = &fstest.MapFile{Data: []byte("50000 100000\n")}
	require.Equal(t, 0.5, detectCoreCount(root, 2))
}

func TestCoreCountFollowsAQuotaOfControlGroupsVersion1(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                           {Data: []byte("2:cpu,cpuacct:/kshard\n0::/\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_quota_us":         {Data: []byte("-1\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_period_us":        {Data: []byte("100000\n")},
		"sys/fs/cgroup/cpu/kshard/cpu.cfs_quota_us":  {Data: []byte("25000\n")},
		"sys/fs/cgroup/cpu/kshard/cpu.cfs_period_us": {Data: []byte("50000\n")},
	}
	require.Equal(t, 0.5, detectCoreCount(root, 2))
}
