package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
	// pacingStepBytes is what a file writes between two admissions.
	pacingStepBytes = 32 << 10
	// Compactions are behind from laggingSublevelCount sublevels in level 0, which is twice the number that starts
	// them, or from laggingGarbageRatio of deleted values in the blob files.
	laggingSublevelCount, laggingGarbageRatio = 16, 0.4
)

// pacedFS delays the writes of the flushes and compactions of one database; see Pacer.
type pacedFS struct {
	vfs.FS
	pool  *Pool
	cycle dutyCycle
	// waiterCounts has the number of callers that wait for each kind of work.
	waiterCounts [workKindCount]atomic.Int32
	isLagging    atomic.Bool
}

// addWaiter makes the work of kinds urgent until the call of removeWaiter.
func (fs *pacedFS) addWaiter(kinds ...workKind) (removeWaiter func()) {
	addCount := func(count int32) {
		for _, kind := range kinds {
			fs.waiterCounts[kind].Add(count)
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// updateLag must be called for each flush, since only flushes add work for the compactions.
func (fs *pacedFS) updateLag(metrics *pebble.Metrics) {
	fs.isLagging.Store(metrics.Levels[0].Sublevels >= laggingSublevelCount ||
		float64(metrics.BlobFiles.ReferencedValueSize) < (1-laggingGarbageRatio)*float64(metrics.BlobFiles.ValueSize))
}

func (fs *pacedFS) isUrgent(kind workKind) bool {
	if fs.waiterCounts[kind].Load() > 0 || fs.pool.isLowOnSpace.Load() {
		return true
	} else if kind == workFlush {
		return fs.pool.IsNearlyFull()
	}
	return fs.isLagging.Load()
}

// waitForAdmission returns once the work of kind may write byteCount bytes.
func (fs *pacedFS) waitForAdmission(kind workKind, byteCount int) {
	if kind == workCompaction {
		time.Sleep(fs.cycle.getDelay(time.Now()))
	}
	for {
		delay := fs.pool.Pacer.tryAdmitWrite(time.Now(), kind, byteCount, fs.isUrgent(kind))
		if delay == 0 {
			return
		}
		time.Sleep(delay)
	}
}

// Unwrap implements vfs.FS.
func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

// Create implements vfs.FS.
func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !fs.pool.isPaced {
		return file, err
	}
	switch category {
	case flushCategory:
		return &pacedFile{File: file, fs: fs, kind: workFlush}, nil
	case compactionCategory, rewriteCategory:
		return &pacedFile{File: file, fs: fs, kind: workCompaction}, nil
	}
	return file, nil
}

type pacedFile struct {
	vfs.File
	fs   *pacedFS
	kind workKind
	// unadmittedBytes were written since the last admission.
	unadmittedBytes int
}

// Write implements vfs.File.
func (f *pacedFile) Write(data []byte) (int, error) {
	if f.unadmittedBytes += len(data); f.unadmittedBytes >= pacingStepBytes {
		f.fs.waitForAdmission(f.kind, f.unadmittedBytes)
		f.unadmittedBytes = 0
	}
	return f.File.Write(data)
}
