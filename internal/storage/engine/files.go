package engine

import (
	"errors"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsCorruption reports whether Pebble has marked err as the result of altered data.
func IsCorruption(err error) bool { return pebble.IsCorruptionError(err) }

// GetDiskUsage returns the size of the database's files.
func (d *DB) GetDiskUsage() int64 {
	// Pebble 2.1 counts only the local blob files of the current process, and subtracts the
	// deleted ones of earlier processes. All blob files here are local.
	metrics := d.stored.Metrics()
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	return int64(metrics.DiskSpaceUsage())
}

// EstimateCopySize returns about what a copy of the database's records takes on a disk. It includes deleted records until their compaction.
func (d *DB) EstimateCopySize() int64 {
	metrics := d.stored.Metrics()
	liveShare := float64(metrics.BlobFiles.ReferencedValueSize) / float64(max(metrics.BlobFiles.ValueSize, 1))
	return metrics.Total().TablesSize + int64(liveShare*float64(metrics.BlobFiles.LiveSize)) + d.pool.getBufferSize(d)
}

// CreateCheckpoint links or copies the files of the flushed state into directory, which must not exist.
func (d *DB) CreateCheckpoint(directory string) error { return d.stored.Checkpoint(directory) }

// CheckMarkerFiles returns an error if the files that name the manifest and the format are missing, or that manifest is.
func (d *DB) CheckMarkerFiles() error {
	description, err := pebble.Peek(d.directory, d.files)
	if err == nil && (!description.Exists || description.FormatMajorVersion != d.stored.FormatMajorVersion()) {
		err = errors.New("a marker file is missing")
	}
	if err != nil {
		return err
	}
	// Pebble keeps the previous manifest too, so a concurrent rotation does not delete this one.
	_, err = d.files.Stat(description.ManifestFilename)
	return err
}

// CheckBlobFilesExist covers a blob file that is missing when the database opens: Pebble would panic
// at its first use, without opening it. d must be read-only, so that its version is constant.
func (d *DB) CheckBlobFilesExist() error {
	for file := range d.stored.DebugCurrentVersion().BlobFiles.All() {
		if _, err := d.files.Stat(d.files.PathJoin(d.directory, file.Physical.FileNum.String()+BlobSuffix)); err != nil {
			return err
		}
	}
	return nil
}

// ErrorHandler receives the errors of a database that may reach no caller. Its methods run on any goroutine.
type ErrorHandler interface {
	HandleBackgroundError(err error)
	HandleCorruption(err error)
	// ConvertFileError takes the failed verification of the file at path. For its result, IsCorruption must be false.
	ConvertFileError(path string, err error) error
}

// SetErrorHandler wraps options.FS, which must be set.
func SetErrorHandler(options *Options, handler ErrorHandler) {
	fs := &verifyingFS{FS: options.FS, handler: handler}
	options.FS = fs
	options.AddEventListener(pebble.EventListener{
		BackgroundError: handler.HandleBackgroundError,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { handler.HandleCorruption(info.Details) },
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			fs.rewrittenName.Store(new(info.Input.DiskFileNum.String() + BlobSuffix))
		},
	})
}

// verifyingFS finds the damage of a blob file before Pebble does. Pebble 2.1 panics, also on its own goroutines, if it
// finds corruption while it opens or rewrites one.
type verifyingFS struct {
	vfs.FS
	handler ErrorHandler
	// rewrittenName is the input of the current rewrite. Pebble runs one at a time.
	rewrittenName atomic.Pointer[string]
}

// Unwrap implements vfs.FS.
func (fs *verifyingFS) Unwrap() vfs.FS { return fs.FS }

// Open implements vfs.FS.
func (fs *verifyingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(path, BlobSuffix) {
		return fs.FS.Open(path, options...)
	}
	reader, size, err := openBlobFile(fs.FS, path)
	if err == nil {
		err = reader.Close()
	}
	if err != nil {
		return nil, fs.handler.ConvertFileError(path, err)
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &verifiedBlobFile{File: file, fs: fs, path: path, name: fs.PathBase(path), size: size}, nil
}

// Create implements vfs.FS. A rewrite creates its output before it reads its input.
func (fs *verifyingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		for input := (FileVerifier{fs: fs.FS, path: fs.PathJoin(fs.PathDir(path), *fs.rewrittenName.Load())}); !input.IsComplete(); {
			if _, err := input.VerifyNextBlocks(); err != nil {
				return nil, fs.handler.ConvertFileError(input.path, err)
			}
		}
	}
	return fs.FS.Create(path, category)
}
