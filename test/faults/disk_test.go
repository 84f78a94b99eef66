//go:build linux

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/test/harness"
)

// Requests and values of ioctl(2), from linux/fs.h, linux/ext4.h and linux/major.h.
const (
	requestFreeze      = 0xC0045877
	requestThaw        = 0xC0045878
	requestShutdown    = 0x8004587D
	shutdownNoLogFlush = 2
	loopDeviceMajor    = 7
)

// disk is an ext4 file system on a loop device. Its image is on a tmpfs, so the load on the
// machine's own disk does not affect it.
type disk struct {
	t                     testing.TB
	imagePath, mountPoint string
	isMounted, isFrozen   bool
}

func createDisk(t testing.TB, mountPoint string, byteCount int64) *disk {
	skipUnlessIsolated(t)
	imageDirectory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", imageDirectory, "tmpfs", 0, fmt.Sprint("mode=0700,size=", 2*byteCount)))
	d := &disk{t: t, imagePath: filepath.Join(imageDirectory, "image"), mountPoint: mountPoint}
	t.Cleanup(func() {
		if d.isMounted {
			d.unmountImage()
		}
		require.NoError(t, unix.Unmount(imageDirectory, unix.MNT_DETACH))
	})
	harness.RequireCommand(t, "mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-N", "8192", "-J", "size=8", d.imagePath, fmt.Sprint(byteCount>>10, "k"))
	d.mountImage()
	return d
}

func (d *disk) mountImage() {
	harness.RequireCommand(d.t, "mount", "-o", "loop,discard", d.imagePath, d.mountPoint)
	d.isMounted = true
}

func (d *disk) unmountImage() {
	// A child between fork and exec can briefly hold a descriptor of the mount point.
	harness.WaitUntil(d.t, "the disk is unmounted", func() error { return unix.Unmount(d.mountPoint, 0) })
	d.isMounted = false
}

// sendRequest calls ioctl(2) on the file system, after checking that it is the mounted image.
func (d *disk) sendRequest(request uint, value int) {
	descriptor, err := unix.Open(d.mountPoint, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	require.NoError(d.t, err)
	defer func() { _ = unix.Close(descriptor) }()
	var mounted, parent unix.Stat_t
	require.NoError(d.t, errors.Join(unix.Fstat(descriptor, &mounted), unix.Stat(filepath.Dir(d.mountPoint), &parent)))
	require.True(d.t, unix.Major(mounted.Dev) == loopDeviceMajor && mounted.Dev != parent.Dev, "%s is not a loop mount", d.mountPoint)
	require.NoError(d.t, unix.IoctlSetPointerInt(descriptor, request, value))
}

// discardUnsyncedWrites fails all further I/O without flushing the journal or the page cache.
func (d *disk) discardUnsyncedWrites() { d.sendRequest(requestShutdown, shutdownNoLogFlush) }

// blockWrites makes every write wait until unblockWrites. A waiting process cannot exit.
func (d *disk) blockWrites() {
	d.sendRequest(requestFreeze, 0)
	d.isFrozen = true
}

func (d *disk) unblockWrites() {
	if d.isFrozen {
		d.isFrozen = false
		d.sendRequest(requestThaw, 0)
	}
}

func (d *disk) getFreeBytes() int64 {
	var usage unix.Statfs_t
	require.NoError(d.t, unix.Statfs(d.mountPoint, &usage))
	return int64(usage.Bavail) * usage.Bsize
}

func (d *disk) getFillerPath() string { return filepath.Join(d.mountPoint, "filler") }

// fillSpace extends a file until at most remainingBytes are free.
func (d *disk) fillSpace(remainingBytes int64) {
	file, err := os.OpenFile(d.getFillerPath(), os.O_CREATE|os.O_WRONLY, 0o600)
	require.NoError(d.t, err)
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	require.NoError(d.t, err)
	if length := d.getFreeBytes() - remainingBytes; length > 0 {
		// After ENOSPC, the file keeps the blocks that were available.
		if err := unix.Fallocate(int(file.Fd()), 0, info.Size(), length); !errors.Is(err, unix.ENOSPC) {
			require.NoError(d.t, err)
		}
	}
}

func (d *disk) releaseSpace() { require.NoError(d.t, os.Remove(d.getFillerPath())) }
