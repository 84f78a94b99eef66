package process

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const lockFileName = "LOCK"

// LockDirectory creates directory and locks it until the result is closed or the process ends.
func LockDirectory(directory string) (io.Closer, error) {
	if err := wal.CreateDirectory(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the data directory: %w", err)
	}
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &lock); err != nil {
		_ = file.Close() // Nothing was written.
		if holder, _ := FindLockHolder(directory); holder != 0 {
			return nil, fmt.Errorf("data directory %s is in use by process %d; stop it or choose another --data-dir", directory, holder)
		}
		return nil, fmt.Errorf("lock the data directory %s: %w", directory, err)
	}
	return file, nil
}

// FindLockHolder returns the ID of the process that has locked directory, or zero. The holder
// itself must not call it, since closing any descriptor of a file releases a process's lock.
func FindLockHolder(directory string) (int, error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0, err
	}
	return max(int(lock.Pid), 0), nil
}
