package diskspace

import (
	"crypto/rand"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start writes before it can delete anything: the log copies its last segment, and each database
// writes a manifest. The ballast file holds the space for that.
const (
	ballastName     = "ballast"
	maxBallastBytes = 32 << 20
)

// CreateBallast creates the ballast file if it fits above ThresholdAppend. It reports whether nothing remains to do.
func (a *Account) CreateBallast() (isDone bool, err error) {
	usage, reservation := a.MeasureUsage(), a.NewReservation(true)
	defer reservation.Release()
	byteCount := min(maxBallastBytes, usage.TotalBytes/10)
	if byteCount == 0 || !reservation.TryReserve(usage, byteCount, usage.GetThresholdBytes(ThresholdAppend)) {
		return byteCount == 0, nil
	}
	file, err := a.fs.OpenReadWrite(a.fs.PathJoin(a.directory, ballastName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	if err = file.Preallocate(0, byteCount); errors.Is(err, errors.ErrUnsupported) {
		_, err = io.CopyN(file, rand.Reader, byteCount) // The file system may compress zeros.
	}
	err = errors.Join(err, file.Close())
	return err == nil, err
}

// ReleaseBallast deletes the ballast file if the disk may lack the space for a start.
func (a *Account) ReleaseBallast() error {
	if a.MeasureUsage().HasFreeBytes(2 * maxBallastBytes) {
		return nil
	}
	if err := a.fs.Remove(a.fs.PathJoin(a.directory, ballastName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A journaling file system reuses the blocks only after a commit.
	directory, err := a.fs.OpenDir(a.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
