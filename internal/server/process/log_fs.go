package process

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// logFS shortens the file operations that are part of a write of the Raft log.
type logFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (fs logFS) Unwrap() vfs.FS { return fs.FS }

// Rename implements vfs.FS with one system call. os.Rename first looks the new name up, which costs as much as the rename itself.
func (logFS) Rename(oldName, newName string) error {
	for {
		if err := syscall.Rename(oldName, newName); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: err}
		}
	}
}

// Remove implements vfs.FS. Freeing the blocks and cached pages of a segment takes 10 to 20 ms. The kernel does that
// when the last descriptor is closed, which happens in the background.
func (fs logFS) Remove(name string) error {
	if wal.IsSegmentPath(name) {
		if file, err := fs.Open(name); err == nil {
			defer func() { go func() { _ = file.Close() }() }() // Nothing was written through it.
		}
	}
	return fs.FS.Remove(name)
}
