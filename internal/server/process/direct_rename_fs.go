package process

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directRenameFS renames with one system call. os.Rename first looks the new name up, which costs as much as
// the rename itself, and each write of the Raft log renames a file.
type directRenameFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (fs directRenameFS) Unwrap() vfs.FS { return fs.FS }

// Rename implements vfs.FS.
func (directRenameFS) Rename(oldName, newName string) error {
	for {
		if err := syscall.Rename(oldName, newName); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: err}
		}
	}
}
