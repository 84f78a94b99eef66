package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errDamaged marks an error that shows the loss of data that belongs to one replica.
var errDamaged = errors.New("damaged data")

// isDamage reports whether err, from a replica's database, shows an altered, truncated, missing or unreadable file.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) ||
		errors.Is(err, io.ErrUnexpectedEOF) || pebble.IsCorruptionError(err)
}

// recordDamage is safe on any goroutine.
func (d *database) recordDamage(err error) { d.damage.CompareAndSwap(nil, &err) }

func (d *database) getDamage() error {
	if err := d.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// databaseFS is the file system of one database, and records its read errors. Pebble 2.1 panics, also on its
// own goroutines, if it finds corruption while it opens or rewrites a blob file. databaseFS finds such damage first.
type databaseFS struct {
	vfs.FS
	database *database
	// rewrittenName is the input of the current rewrite. Pebble runs one at a time.
	rewrittenName atomic.Pointer[string]
}

// checkBlobFilesExist covers a blob file that is missing when the database opens: Pebble would panic
// at its first use, without a call to databaseFS. d must be read-only, so that its version is constant.
func (f storeFiles) checkBlobFilesExist(d *database) error {
	fs, directory := f.fs, f.getStorePath(d.record.getDirectoryName())
	for file := range d.db.GetPebble().DebugCurrentVersion().BlobFiles.All() {
		if _, err := fs.Stat(fs.PathJoin(directory, file.Physical.FileNum.String()+blobSuffix)); err != nil {
			return err
		}
	}
	return nil
}

// Unwrap implements vfs.FS.
func (fs *databaseFS) Unwrap() vfs.FS { return fs.FS }

// Open implements vfs.FS.
func (fs *databaseFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		reader, err := openBlobFile(fs.FS, path)
		if err == nil {
			err = reader.Close()
		}
		if err != nil {
			return nil, fs.convertError(path, err)
		}
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, fs.database.checkRead(path, err)
	}
	return &guardedFile{file, fs.database, path}, nil
}

func (fs *databaseFS) beginRewrite(info pebble.BlobFileRewriteInfo) {
	fs.rewrittenName.Store(new(info.Input.DiskFileNum.String() + blobSuffix))
}

// Create implements vfs.FS. A rewrite creates its output before it reads its input.
func (fs *databaseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-blob-file-rewrite" {
		inputPath := fs.PathJoin(fs.PathDir(path), *fs.rewrittenName.Load())
		blocks, err := listBlobBlocks(fs.FS, inputPath)
		for err == nil && len(blocks) > 0 {
			blocks, _, err = verifyBlocks(fs.FS, inputPath, blocks)
		}
		if err != nil {
			return nil, fs.convertError(inputPath, err)
		}
	}
	return fs.FS.Create(path, category)
}

// convertError records damage, and returns it without the marks by which Pebble recognizes corruption.
func (fs *databaseFS) convertError(path string, err error) error {
	if isMediaError(err) {
		return fs.database.checkRead(path, err)
	}
	if isDamage(err) {
		err = fmt.Errorf("%w in %q: %s", errDamaged, path, err.Error())
		fs.database.recordDamage(err)
	}
	return err
}
