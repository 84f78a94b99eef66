package raftstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// ErrDamaged marks an error that shows the loss of data that belongs to one replica.
var ErrDamaged = errors.New("damaged data")

// IsDamage reports whether err, from a replica's database, shows an altered, truncated, missing or unreadable file.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) ||
		errors.Is(err, io.ErrUnexpectedEOF) || engine.IsCorruption(err)
}

// RecordDamage is safe on any goroutine.
func (d *Database) RecordDamage(err error) { d.damage.CompareAndSwap(nil, &err) }

// GetDamage returns the known damage of the database, or nil.
func (d *Database) GetDamage() error {
	if err := d.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// databaseFS is the file system of one database, and records its read errors. It is also its engine.ErrorHandler.
type databaseFS struct {
	vfs.FS
	database        *Database
	backgroundError *atomic.Pointer[error]
}

// Unwrap implements vfs.FS.
func (fs *databaseFS) Unwrap() vfs.FS { return fs.FS }

// Open implements vfs.FS.
func (fs *databaseFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, fs.database.checkRead(path, err)
	}
	return &guardedFile{file, fs.database, path}, nil
}

// Create implements vfs.FS. It records a missing directory as damage, and creates it again. Pebble would
// repeat the failed flush forever, and the database could not be closed.
func (fs *databaseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if !errors.Is(err, os.ErrNotExist) {
		return file, err
	}
	directory := fs.PathDir(path)
	fs.database.RecordDamage(err)
	if _, err = fs.Stat(fs.PathDir(directory)); err == nil {
		err = fs.MkdirAll(directory, 0o700)
	}
	if err != nil {
		fs.backgroundError.CompareAndSwap(nil, &err) // The node cannot continue without its store.
		return nil, err
	}
	return fs.FS.Create(path, category)
}

// HandleBackgroundError implements engine.ErrorHandler.
func (fs *databaseFS) HandleBackgroundError(err error) {
	if IsDamage(err) {
		fs.database.RecordDamage(err)
	} else if isSystemError(err) {
		fs.backgroundError.CompareAndSwap(nil, &err)
	}
}

// HandleCorruption implements engine.ErrorHandler.
func (fs *databaseFS) HandleCorruption(err error) { fs.database.RecordDamage(err) }

// ConvertFileError implements engine.ErrorHandler. It records damage.
func (fs *databaseFS) ConvertFileError(path string, err error) error {
	if IsMediaError(err) {
		return fs.database.checkRead(path, err)
	}
	if IsDamage(err) {
		err = fmt.Errorf("%w in %q: %s", ErrDamaged, path, err.Error())
		fs.database.RecordDamage(err)
	}
	return err
}

// A read error stops its replica like any other damage, but it may be transient, and may then have stopped
// every replica of the group. A rebuild therefore returns to the old database if the failed read succeeds again.

// ReadError is a failed read of a file or a directory of one database. It wraps ErrDamaged.
type ReadError struct {
	Path  string
	cause error
}

func (e *ReadError) Error() string { return fmt.Sprintf("cannot read %q: %v", e.Path, e.cause) }

func (e *ReadError) Unwrap() []error { return []error{ErrDamaged, e.cause} }

// IsMediaError reports whether the device or the file system has failed to return stored data.
func IsMediaError(err error) bool {
	return slices.ContainsFunc(mediaErrors, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

// ClassifyReadError marks err, from a read of path or of a file below it, as damage. The exception is a
// system error that says nothing about the data, such as a lack of file descriptors.
func ClassifyReadError(path string, err error) error {
	switch {
	case errors.Is(err, ErrDamaged):
		return err
	case IsMediaError(err):
		if failed, ok := errors.AsType[*os.PathError](err); ok {
			path = failed.Path
		}
		return &ReadError{path, err}
	case isSystemError(err):
		return err
	}
	return fmt.Errorf("%w in %q: %w", ErrDamaged, path, err)
}

// checkRead returns err, the result of a read of path, and records it as damage if it is a media error.
func (d *Database) checkRead(path string, err error) error {
	if err != nil && IsMediaError(err) {
		err = ClassifyReadError(path, err)
		d.RecordDamage(err)
	}
	return err
}

// guardedFile is a file that Pebble reads. Its errors count as damage even if Pebble or its caller drops them.
type guardedFile struct {
	vfs.File
	database *Database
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

func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
}
