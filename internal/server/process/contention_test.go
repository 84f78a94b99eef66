package process

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContentionCountsOnlyOtherProcessesOnTheAllowedCPUs(t *testing.T) {
	root := fstest.MapFS{"proc/self/status": {Data: []byte("Cpus_allowed:\t0d\nCpus_allowed_list:\t0,2-3\nMems_allowed_list:\t0-1\n")}}
	meter, now := contentionMeter{root: root}, time.Now()
	var busyTicks [4]int
	var totalTicks int
	var ownTime time.Duration
	checkSecond := func(ownTicks int, addedTicks ...int) bool {
		totalTicks, ownTime, now = totalTicks+100, ownTime+time.Duration(ownTicks)*clockTick, now.Add(time.Second)
		text := "cpu  9 9 9 9 9 9 9 9 9 9\n"
		for cpu, added := range addedTicks {
			busyTicks[cpu] += added
			text += fmt.Sprintf("cpu%d %d 0 0 %d 0 0 0 0 0 0\n", cpu, busyTicks[cpu], totalTicks-busyTicks[cpu])
		}
		root["proc/stat"] = &fstest.MapFile{Data: []byte(text + "intr 1 2\n")}
		return meter.checkContention(now, func() time.Duration { return ownTime })
	}
	require.True(t, checkSecond(0, 60, 0, 60, 60))
	require.False(t, checkSecond(0, 45, 100, 45, 45))
	require.False(t, checkSecond(200, 100, 100, 100, 100))
	require.True(t, checkSecond(100, 100, 0, 100, 100))
	clear(root)
	require.False(t, meter.checkContention(now.Add(time.Second), func() time.Duration { return ownTime }))
}
