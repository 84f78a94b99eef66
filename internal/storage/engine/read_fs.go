package engine

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const hugePageSize = 2 << 20

// SetBulkReads announces that most of the database is about to be read. The first read in each huge page of a file then
// loads all of it into the kernel's cache. A scan in key order alternates between many blob files, so without this it
// gets a fifteenth of a disk's bandwidth, and point reads take most of that.
func (d *DB) SetBulkReads(isEnabled bool) { d.files.hasBulkReads.Store(isEnabled) }

// readFS controls the reads of one database.
type readFS struct {
	vfs.FS
	hasBulkReads atomic.Bool
	// isClosing fails the reads of tables. That ends the running compactions, for which Pebble's Close would wait many seconds.
	isClosing atomic.Bool
	// isRewriteBlocked is true while the reads of the current rewrite of a blob file keep failing.
	isRewriteBlocked atomic.Bool
}

// Unwrap implements vfs.FS.
func (fs *readFS) Unwrap() vfs.FS { return fs.FS }

// Open implements vfs.FS.
func (fs *readFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &readFile{File: file, fs: fs, isTable: strings.HasSuffix(name, TableSuffix)}, nil
}

type readFile struct {
	vfs.File
	fs      *readFS
	isTable bool
	// requested maps the number of a huge page to the *sync.Once that requests it from the disk.
	requested sync.Map
}

// ReadAt implements vfs.File.
func (f *readFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isTable && f.fs.isClosing.Load() {
		return 0, pebble.ErrCancelledCompaction
	}
	for page := offset &^ (hugePageSize - 1); f.fs.hasBulkReads.Load() && page < offset+int64(len(buffer)); page += hugePageSize {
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
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil && isRewritingValues() {
		return f.retryRewriteRead(buffer, offset), nil
	}
	return count, err
}
