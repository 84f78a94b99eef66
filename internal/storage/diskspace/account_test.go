package diskspace

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReservationsShareTheFreeSpace(t *testing.T) {
	account, usage := NewAccount(vfs.NewMem(), ""), Usage{TotalBytes: 1000, FreeBytes: 500}
	first, second, urgent := account.NewReservation(false), account.NewReservation(false), account.NewReservation(true)
	require.True(t, first.TryReserve(usage, 300, 100))
	require.False(t, second.TryReserve(usage, 101, 100))
	first.RecordWrite(200)
	usage.FreeBytes -= 200
	require.False(t, second.TryReserve(usage, 101, 100))
	require.True(t, urgent.TryReserve(usage, 290, 10))
	require.False(t, account.NewReservation(true).TryReserve(usage, 1, 10))
	urgent.Release()
	first.Release()
	require.True(t, second.TryReserve(usage, 200, 100))
	require.True(t, second.TryReserve(Usage{}, 1<<40, 0), "a file system without a capacity")
}

func TestBallastIsReleasedOnlyOnAFullDisk(t *testing.T) {
	fs := vfs.NewMem()
	account := NewAccount(fs, "")
	for _, freeBytes := range []uint64{1 << 30, 0} {
		fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: freeBytes})
		isDone, err := account.CreateBallast()
		require.NoError(t, err)
		require.Equal(t, freeBytes > 0, isDone)
		require.NoError(t, account.ReleaseBallast())
		_, err = fs.Stat(ballastName)
		require.Equal(t, freeBytes == 0, os.IsNotExist(err))
	}
}
