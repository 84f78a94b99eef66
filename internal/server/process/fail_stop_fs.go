package process

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS ends the process when a write fails. Pebble cannot continue after such an error: it panics on
// its own goroutines, or retries without a pause while it holds locks that the event loop needs.
type failStopFS struct {
	vfs.FS
	exit func(error)
}

// NewFailStopFS returns a wrapper of fs that passes a failed write to exit, which must end the process. The
// files are then as valid as after a crash.
func NewFailStopFS(fs vfs.FS, exit func(error)) vfs.FS {
	return &failStopFS{fs, exit}
}

// checkWrite exits if err is a system error that is not in tolerated, and otherwise returns it.
func (fs *failStopFS) checkWrite(err error, tolerated ...syscall.Errno) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && !slices.Contains(tolerated, errno) {
		fs.exit(err)
	}
	return err
}

// Unwrap implements vfs.FS.
func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS. A missing directory is damage to one replica.
func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, fs.checkWrite(err, syscall.ENOENT)
	}
	return &failStopFile{File: file, fs: fs}, nil
}

// Rename implements vfs.FS.
func (fs *failStopFS) Rename(oldName, newName string) error {
	return fs.checkWrite(fs.FS.Rename(oldName, newName), syscall.ENOENT)
}

// OpenDir implements vfs.FS. An ancestor of the data directory may be on a file system that refuses a sync.
func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: file, fs: fs, tolerated: []syscall.Errno{syscall.EROFS, syscall.EINVAL}}, nil
}

type failStopFile struct {
	vfs.File
	fs        *failStopFS
	tolerated []syscall.Errno
}

// Write implements vfs.File.
func (f *failStopFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.checkWrite(err)
}

// Sync implements vfs.File.
func (f *failStopFile) Sync() error { return f.fs.checkWrite(f.File.Sync(), f.tolerated...) }

// SyncData implements vfs.File.
func (f *failStopFile) SyncData() error { return f.fs.checkWrite(f.File.SyncData(), f.tolerated...) }

// SyncTo implements vfs.File.
func (f *failStopFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.fs.checkWrite(err)
}

// Close implements vfs.File. A network file system may report a full disk only here.
func (f *failStopFile) Close() error { return f.fs.checkWrite(f.File.Close()) }

func (p *process) exitAfterFailedWrite(err error) {
	p.logger.Error("node halted", "error", err, "action", "free space on the disk or repair it, and start again")
	p.options.LogOutput.Flush()
	os.Exit(1)
}
