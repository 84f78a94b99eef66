package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// A read error stops its replica like any other damage, but it may be transient, and may then have stopped
// every replica of the group. A rebuild therefore returns to the old database if the failed read succeeds again.

// reopenInterval is the time between two such attempts while the rebuild has no source.
const reopenInterval = time.Second

// readError is a failed read of a file or a directory of one database. It wraps errDamaged.
type readError struct {
	path  string
	cause error
}

func (e *readError) Error() string { return fmt.Sprintf("cannot read %q: %v", e.path, e.cause) }

func (e *readError) Unwrap() []error { return []error{errDamaged, e.cause} }

// isMediaError reports whether the device or the file system has failed to return stored data.
func isMediaError(err error) bool {
	return slices.ContainsFunc(mediaErrors, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

// classifyReadError marks err, from a read of path or of a file below it, as damage. The exception is a
// system error that says nothing about the data, such as a lack of file descriptors.
func classifyReadError(path string, err error) error {
	switch {
	case errors.Is(err, errDamaged):
		return err
	case isMediaError(err):
		if failed, ok := errors.AsType[*os.PathError](err); ok {
			path = failed.Path
		}
		return &readError{path, err}
	case isSystemError(err):
		return err
	}
	return fmt.Errorf("%w in %q: %w", errDamaged, path, err)
}

// checkRead returns err, the result of a read of path, and records it as damage if it is a media error.
func (d *database) checkRead(path string, err error) error {
	if err != nil && isMediaError(err) {
		err = classifyReadError(path, err)
		d.recordDamage(err)
	}
	return err
}

// guardedFile is a file that Pebble reads. Its errors count as damage even if Pebble or its caller drops them.
type guardedFile struct {
	vfs.File
	database *database
	path     string
}

// Read implements vfs.File.
func (f *guardedFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.database.checkRead(f.path, err)
}

// ReadAt implements vfs.File.
func (f *guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.database.checkRead(f.path, err)
}

// Stat implements vfs.File.
func (f *guardedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.database.checkRead(f.path, err)
}

// reopenDatabase returns the replica's old database if the read that stopped it now succeeds, and otherwise
// nil. A database that has failed twice is reopened only while no peer can replace it.
func (r *rebuild) reopenDatabase(task *eventloop.Task) (reopened *database) {
	b := r.rebuilder
	opened := &database{record: r.damaged}
	if (r.source == 0 && b.loop.GetTime() < r.nextReopenTime) || (r.source != 0 && b.reopened[r.shard] == r.damaged) {
		return nil
	}
	defer func() {
		if r.nextReopenTime = b.loop.GetTime() + reopenInterval; reopened == nil {
			b.databases.retireDatabase(opened, retention{})
		}
	}()
	if !r.repeatFailedRead(task) || !b.databases.awaitDatabase(task, opened, func() error { return b.databases.loadDatabase(opened) }) {
		return nil
	}
	b.loop.Logger.Warn("a failed read has succeeded again; the replica keeps its database", "shard", r.shard)
	b.reopened[r.shard] = r.damaged
	return opened
}

// repeatFailedRead reports whether the cause of the rebuild is a read that no longer fails.
func (r *rebuild) repeatFailedRead(task *eventloop.Task) (isReadable bool) {
	fs, log := r.rebuilder.databases.files.fs, r.rebuilder.host.getLog()
	if entry, ok := errors.AsType[*wal.EntryError](r.cause); ok {
		_, err := log.GetEntries(r.id, entry.Index, entry.Index+1, 0)
		return err == nil
	}
	if failed, ok := errors.AsType[*readError](r.cause); ok {
		// Any other error, such as that of a directory or of a file that a compaction has deleted, is left to the open.
		task.RunInBackground(func() { isReadable = !isMediaError(readWholeFile(fs, failed.path)) })
	}
	return isReadable
}

func readWholeFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}
