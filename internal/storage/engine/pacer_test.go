package engine

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var testStartTime = time.Unix(1e9, 0)

// simulateCompaction returns the duration of a job that writes after each 100 µs of work.
func simulateCompaction(work time.Duration) time.Duration {
	const step = 100 * time.Microsecond
	cycle, now := &dutyCycle{}, testStartTime
	for range work / step {
		now = now.Add(cycle.getDelay(now) + step)
	}
	return now.Sub(testStartTime)
}

func TestDutyCycleSpreadsBurstsButNotContinuousWork(t *testing.T) {
	require.Equal(t, time.Millisecond, simulateCompaction(time.Millisecond))
	require.InEpsilon(t, time.Second, simulateCompaction(200*time.Millisecond), 0.02)
	require.Less(t, simulateCompaction(time.Minute), 91*time.Second)
}

// admitWrites returns the bytes that pacer admits at now, up to 1 GiB.
func admitWrites(pacer *Pacer, now time.Time, kind workKind, isUrgent bool) (byteCount int) {
	for byteCount < 1<<30 && pacer.tryAdmitWrite(now, kind, pacingStepBytes, isUrgent) == 0 {
		byteCount += pacingStepBytes
	}
	return byteCount
}

func TestAllowanceFollowsTheRateOfCommits(t *testing.T) {
	const duration, stepsPerSecond = 10, 250
	for _, commitRate := range []int64{1 << 10, 16 << 20, 300 << 20} {
		pacer, now, byteCounts := &Pacer{}, testStartTime, [workKindCount]int{}
		for range duration * stepsPerSecond {
			now = now.Add(time.Second / stepsPerSecond)
			pacer.addCommittedBytes(commitRate / stepsPerSecond)
			for kind := range workKindCount {
				byteCounts[kind] += admitWrites(pacer, now, kind, false)
			}
		}
		for _, byteCount := range byteCounts {
			require.InEpsilon(t, commitFactor*float64(commitRate)+minBytesPerSecond, byteCount/duration, 0.05)
		}
		require.Equal(t, 1<<30, admitWrites(pacer, now, workFlush, true))
		require.Equal(t, 1<<30, admitWrites(pacer, now.Add(idleTime), workFlush, false))
	}
}

func TestSlowLogWriteAdmitsOneWindow(t *testing.T) {
	const logWriteBytes = 1 << 20
	pacer := &Pacer{}
	pacer.beginLogWrite(testStartTime, logWriteBytes)
	require.Equal(t, logWindowBytes, admitWrites(pacer, testStartTime, workCompaction, false))
	require.Equal(t, urgentWindowFactor*logWriteBytes, admitWrites(pacer, testStartTime, workFlush, true))
	endTime := testStartTime.Add(time.Second)
	require.Zero(t, admitWrites(pacer, endTime, workFlush, false))
	require.Equal(t, urgentBytesPerSecond, admitWrites(pacer, endTime, workFlush, true))
	pacer.endLogWrite(endTime)
	require.Zero(t, admitWrites(pacer, endTime, workFlush, false))
	require.Equal(t, 1<<30, admitWrites(pacer, endTime.Add(time.Second), workFlush, false))
}

func TestWorkIsUrgentIfSomethingDependsOnIt(t *testing.T) {
	const poolLimit = 100
	for name, test := range map[string]struct {
		change   func(*pacedFS, *pebble.Metrics)
		expected [workKindCount]bool
	}{
		"no reason":      {change: func(fs *pacedFS, _ *pebble.Metrics) { fs.addWaiter(workFlush, workCompaction)() }},
		"waiting caller": {func(fs *pacedFS, _ *pebble.Metrics) { fs.addWaiter(workFlush) }, [...]bool{true, false}},
		"full pool":      {func(fs *pacedFS, _ *pebble.Metrics) { fs.pool.totalSize = poolLimit }, [...]bool{true, false}},
		"low on space":   {func(fs *pacedFS, _ *pebble.Metrics) { fs.pool.SetDiskSpace(poolLimit, true) }, [...]bool{true, true}},
		"deep level 0":   {func(_ *pacedFS, m *pebble.Metrics) { m.Levels[0].Sublevels = laggingSublevelCount }, [...]bool{false, true}},
		"deleted values": {func(_ *pacedFS, m *pebble.Metrics) { m.BlobFiles.ValueSize, m.BlobFiles.ReferencedValueSize = 2, 1 }, [...]bool{false, true}},
	} {
		fs, metrics := &pacedFS{pool: NewPool(poolLimit)}, &pebble.Metrics{}
		test.change(fs, metrics)
		fs.updateLag(metrics)
		require.Equal(t, test.expected, [...]bool{fs.isUrgent(workFlush), fs.isUrgent(workCompaction)}, name)
	}
}

func TestFlushesAndCompactionsOfPebbleArePaced(t *testing.T) {
	pool := NewPool(64 << 20)
	pool.EnablePacing()
	options := newTestOptions(vfs.NewMem())
	options.DisableAutomaticCompactions = true // One could run during the assertions.
	db, err := Open("", options, pool)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	requireAdmissions := func(err error) {
		require.NoError(t, err)
		require.Positive(t, pool.Pacer.windowBytes)
		pool.Pacer.windowBytes = 0
	}
	value := make([]byte, 2*pacingStepBytes)
	_, _ = rand.Read(value)
	for range 2 {
		require.NoError(t, db.Set([]byte("key"), value))
		requireAdmissions(db.Flush())
	}
	requireAdmissions(db.Compact(t.Context(), []byte("a"), []byte("z")))
}

func TestReplicasStartTheirFlushesAtDifferentSizes(t *testing.T) {
	pool := NewPool(1 << 30)
	pool.EnablePacing()
	first, second := pool.selectFlushSize("replica-1"), pool.selectFlushSize("replica-2")
	require.NotEqual(t, first, second)
	require.LessOrEqual(t, max(first, second), int64(maxBufferSize))
	require.GreaterOrEqual(t, min(first, second), int64(maxBufferSize/8*7))
}
