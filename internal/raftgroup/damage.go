package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// errDamaged marks an error that shows the loss of data that belongs to one replica.
var errDamaged = errors.New("damaged data")

// isDamage reports whether err, from a replica's database, shows an altered, truncated, missing or unreadable file.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) ||
		errors.Is(err, io.ErrUnexpectedEOF) || engine.IsCorruption(err)
}

// recordDamage is safe on any goroutine.
func (d *database) recordDamage(err error) { d.damage.CompareAndSwap(nil, &err) }

func (d *database) getDamage() error {
	if err := d.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// databaseFS is the file system of one database, and records its read errors. It is also its engine.ErrorHandler.
type databaseFS struct {
	vfs.FS
	database        *database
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
	fs.database.recordDamage(err)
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
	if isDamage(err) {
		fs.database.recordDamage(err)
	} else if isSystemError(err) {
		fs.backgroundError.CompareAndSwap(nil, &err)
	}
}

// HandleCorruption implements engine.ErrorHandler.
func (fs *databaseFS) HandleCorruption(err error) { fs.database.recordDamage(err) }

// ConvertFileError implements engine.ErrorHandler. It records damage.
func (fs *databaseFS) ConvertFileError(path string, err error) error {
	if isMediaError(err) {
		return fs.database.checkRead(path, err)
	}
	if isDamage(err) {
		err = fmt.Errorf("%w in %q: %s", errDamaged, path, err.Error())
		fs.database.recordDamage(err)
	}
	return err
}
