package mvcc

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeBufferSize = 256 << 10

// writeBuffers holds the buffers of closed files.
var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// NewBufferedFS returns fs with large write buffers for Pebble's table and blob files, which Pebble
// otherwise writes with two system calls per block. Other files are unchanged, and so is the
// durability of all files. Use it as pebble.Options.FS.
func NewBufferedFS(fs vfs.FS) vfs.FS { return bufferedFS{fs} }

type bufferedFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || (!strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob")) {
		return file, err
	}
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{file, buffer}, nil
}

// bufferedFile supports what Pebble does with a new table: sequential writes, syncs and Close.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() (err error) {
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		writeBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}
