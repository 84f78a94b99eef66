package replication

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileIdentity returns the inode number and the birth time of path. A rename, a remount or a change
// of owner keeps both. The birth time tells a reused inode number apart, and is zero on a file system without it.
func GetFileIdentity(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Sprintf("inode %d, born %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
