package world

import (
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// ReadFaults makes the reads of a disk fail with EIO. The zero value fails none. It is safe for concurrent use.
type ReadFaults struct {
	shouldFail atomic.Pointer[func(errorfs.Op) bool]
}

// FailReads fails each later read, open, listing or stat for which shouldFail returns true.
func (f *ReadFaults) FailReads(shouldFail func(errorfs.Op) bool) { f.shouldFail.Store(&shouldFail) }

// RestoreReads undoes FailReads.
func (f *ReadFaults) RestoreReads() { f.shouldFail.Store(nil) }

// WrapFS returns a view of fs that has the faults.
func (f *ReadFaults) WrapFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if shouldFail := f.shouldFail.Load(); shouldFail != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsRead && (*shouldFail)(operation) {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

// IsDataRead reports whether operation reads the contents of a file, as opposed to its metadata.
func IsDataRead(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
}
