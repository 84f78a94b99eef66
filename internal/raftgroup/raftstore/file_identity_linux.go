package raftstore

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// GetFileIdentity implements Options.GetFileIdentity. A copy often reuses the inode number of a deleted
// original, so the result has a second value: the first that the kernel and the file system provide.
func GetFileIdentity(path, anchorPath string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err == nil && status.Btime.Sec != 0 {
		return fmt.Sprintf("inode %d, born %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
	}
	return GetIdentityWithoutBirthTime(path, anchorPath)
}

// GetIdentityWithoutBirthTime identifies path on a file system that records no birth times.
func GetIdentityWithoutBirthTime(path, anchorPath string) (string, error) {
	// FS_IOC_GETVERSION of linux/fs.h differs from FS_IOC_GETFLAGS only in its type byte.
	const requestGetVersion = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	var status unix.Stat_t
	if generation, err := unix.IoctlGetInt(int(file.Fd()), requestGetVersion); err == nil && generation != 0 && unix.Fstat(int(file.Fd()), &status) == nil {
		return fmt.Sprintf("inode %d, generation %d", status.Ino, generation), nil
	}
	return GetIdentityByChangeTime(path, anchorPath)
}
