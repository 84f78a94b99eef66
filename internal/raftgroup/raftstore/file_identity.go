package raftstore

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// GetIdentityByChangeTime works on any file system. A change of the owner or the mode of anchorPath
// changes the result too, so that the store counts as a copy.
func GetIdentityByChangeTime(path, anchorPath string) (string, error) {
	var status, anchor unix.Stat_t
	if err := errors.Join(unix.Stat(path, &status), unix.Stat(anchorPath, &anchor)); err != nil {
		return "", fmt.Errorf("stat %q and %q: %w", path, anchorPath, err)
	}
	return fmt.Sprintf("inode %d, anchor changed %d", status.Ino, anchor.Ctim.Nano()), nil
}
