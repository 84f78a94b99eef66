package process

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHugePageAdviceOccupiesNoMemory(t *testing.T) {
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	memoryBudget{limit: 4 << 30}.adviseHugePages()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Maxrss-before.Maxrss), 256<<10, "growth of the peak resident size in KiB")
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	require.Less(t, statistics.NextGC, uint64(256<<20))
}
