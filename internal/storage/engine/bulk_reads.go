package engine

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const hugePageSize = 2 << 20

// SetBulkReads announces that most of the database is about to be read. The first read in each huge page of a file then
// loads all of it into the kernel's cache. A scan in key order alternates between many blob files, so without this it
// gets a fifteenth of a disk's bandwidth, and point reads take most of that.
func (d *DB) SetBulkReads(isEnabled bool) { d.files.isEnabled.Store(isEnabled) }

type bulkReadFS struct {
	vfs.FS
	isEnabled atomic.Bool
}

// Unwrap implements vfs.FS.
func (fs *bulkReadFS) Unwrap() vfs.FS { return fs.FS }

// Open implements vfs.FS.
func (fs *bulkReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &bulkReadFile{File: file, fs: fs}, nil
}

type bulkReadFile struct {
	vfs.File
	fs *bulkReadFS
	// requested maps the number of a huge page to the *sync.Once that requests it from the disk.
	requested sync.Map
}

// ReadAt implements vfs.File. Only the read itself reports errors.
func (f *bulkReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for page := offset &^ (hugePageSize - 1); f.fs.isEnabled.Load() && page < offset+int64(len(buffer)); page += hugePageSize {
		once, isKnown := f.requested.Load(page / hugePageSize)
		if !isKnown {
			once, _ = f.requested.LoadOrStore(page/hugePageSize, new(sync.Once))
		}
		// A concurrent read of a small page would split the huge one.
		once.(*sync.Once).Do(func() {
			loadHugePage(f.Fd(), page)
			_ = f.Prefetch(page, hugePageSize)
		})
	}
	return f.File.ReadAt(buffer, offset)
}
