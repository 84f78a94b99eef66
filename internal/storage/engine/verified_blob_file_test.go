package engine

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// alteringFS flips a bit in each read of a blob file for which shouldAlter returns true.
type alteringFS struct {
	vfs.FS
	shouldAlter func() bool
}

func (fs alteringFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, BlobSuffix) {
		return file, err
	}
	return alteredFile{file, fs.shouldAlter}, nil
}

type alteredFile struct {
	vfs.File
	shouldAlter func() bool
}

func (f alteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if f.shouldAlter() {
		buffer[0] ^= 1
	}
	return count, err
}

// corruptionRecorder is an ErrorHandler that records the corruption that verifyingFS finds.
type corruptionRecorder struct{ hasCorruption atomic.Bool }

func (*corruptionRecorder) HandleBackgroundError(error) {}
func (*corruptionRecorder) HandleCorruption(error)      {}

func (r *corruptionRecorder) ConvertFileError(_ string, err error) error {
	r.hasCorruption.CompareAndSwap(false, IsCorruption(err))
	return errors.New(err.Error())
}

// runAlteredRewrite alters the reads that shouldAlter selects, which are numbered from 1 at the start of a blob file's rewrite.
func runAlteredRewrite(t *testing.T, shouldAlter func(readNumber int64) bool) (readCount int64, hasCorruption bool, closeErr error) {
	var isRewriting, hasEnded atomic.Bool
	var counter atomic.Int64
	var recorder corruptionRecorder
	defer hasEnded.Store(true)
	options := newSmallTableOptions(alteringFS{vfs.NewMem(), func() bool { return isRewriting.Load() && !hasEnded.Load() && shouldAlter(counter.Add(1)) }})
	options.EventListener = &pebble.EventListener{
		BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { isRewriting.Store(true) },
		BlobFileRewriteEnd:   func(pebble.BlobFileRewriteInfo) { hasEnded.Store(true) },
	}
	SetErrorHandler(options, &recorder)
	db := startBlobFileRewrite(t, options)
	require.Eventually(t, func() bool { return hasEnded.Load() || db.files.isRewriteBlocked.Load() }, time.Minute, time.Millisecond)
	return counter.Load(), recorder.hasCorruption.Load(), db.Close()
}

func TestAlteredReadInABlobFileRewriteDoesNotPanic(t *testing.T) {
	readCount, hasCorruption, err := runAlteredRewrite(t, func(int64) bool { return false })
	require.NoError(t, err)
	require.False(t, hasCorruption)
	require.Positive(t, readCount)

	for index := range readCount {
		_, hasCorruption, err = runAlteredRewrite(t, func(readNumber int64) bool { return readNumber == index+1 })
		require.NoError(t, err)
		require.True(t, hasCorruption, "read %d of %d", index+1, readCount)
	}

	_, hasCorruption, err = runAlteredRewrite(t, func(readNumber int64) bool { return readNumber >= readCount })
	require.ErrorContains(t, err, "waits for a failing read")
	require.True(t, hasCorruption)
}

func TestBlobFileWhoseSizeChangesAfterItsVerificationIsCorrupt(t *testing.T) {
	var recorder corruptionRecorder
	emptyFile, err := vfs.NewMem().Create("000001"+BlobSuffix, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = (&verifiedBlobFile{File: emptyFile, fs: &verifyingFS{handler: &recorder}, size: 1000}).Stat()
	require.Error(t, err)
	require.False(t, IsCorruption(err))
	require.True(t, recorder.hasCorruption.Load())
}
