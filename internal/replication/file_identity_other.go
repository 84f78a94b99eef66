//go:build !linux

package replication

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileIdentity returns the inode number of path.
func GetFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprint("inode ", status.Ino), nil
}
