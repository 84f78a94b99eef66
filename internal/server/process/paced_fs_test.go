package process

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// simulateJob returns the duration of a job that writes after each 100 µs of work.
func simulateJob(cycle *dutyCycle, start time.Time, work time.Duration) time.Duration {
	const step = 100 * time.Microsecond
	now := start
	for range work / step {
		now = now.Add(cycle.getDelay(now) + step)
	}
	return now.Sub(start)
}

func TestDutyCycleSpreadsBurstsButNotContinuousWork(t *testing.T) {
	start := time.Unix(1e9, 0)
	require.Equal(t, time.Millisecond, simulateJob(&dutyCycle{}, start, time.Millisecond))
	require.InEpsilon(t, time.Second, simulateJob(&dutyCycle{}, start, 200*time.Millisecond), 0.02)
	require.Less(t, simulateJob(&dutyCycle{}, start, time.Minute), 91*time.Second)
}

func TestUrgentFlushIsNotPaced(t *testing.T) {
	const category = "pebble-memtable-flush"
	fs := newPacedFS(vfs.NewMem(), func() bool { return true })
	file, err := fs.Create("table", category)
	require.NoError(t, err)
	_, err = file.Write([]byte("block"))
	require.NoError(t, err)
	require.Zero(t, fs.(*pacedFS).cycles[category].lastWriteTime)
}

func TestPacedFSRecognizesFlushesAndCompactions(t *testing.T) {
	fs := newPacedFS(vfs.NewMem(), func() bool { return false })
	db, err := pebble.Open("", &engine.Options{FS: fs})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, db.Set([]byte("key"), []byte("value"), pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.NoError(t, db.Close())
	for category, cycle := range fs.(*pacedFS).cycles {
		require.NotZero(t, cycle.lastWriteTime, category)
	}
}
