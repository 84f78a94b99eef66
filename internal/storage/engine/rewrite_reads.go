package engine

import (
	"bytes"
	"errors"
	"runtime/debug"
	"time"
)

// Pebble 2.1 leaks its input if a value of a blob file's rewrite cannot be read, and then panics on its own
// goroutine. Such a read is therefore repeated until it succeeds. The file system has reported the error meanwhile.
const (
	minRewriteRetryDelay = time.Millisecond
	maxRewriteRetryDelay = time.Second
	// Close stops waiting for a rewrite whose delay has reached blockedRewriteDelay.
	blockedRewriteDelay = 500 * time.Millisecond
)

// isRewritingValues examines the caller's stack, because a rewrite shares its open file with all other readers.
func isRewritingValues() bool {
	stack := debug.Stack()
	return bytes.Contains(stack, []byte("(*FileRewriter).CopyBlock")) && bytes.Contains(stack, []byte("(*cachedReader).GetUnsafeValue"))
}

func (f *readFile) retryRewriteRead(buffer []byte, offset int64) int {
	defer f.fs.isRewriteBlocked.Store(false)
	for delay := minRewriteRetryDelay; ; delay = min(2*delay, maxRewriteRetryDelay) {
		f.fs.isRewriteBlocked.Store(delay >= blockedRewriteDelay)
		time.Sleep(delay)
		if count, err := f.File.ReadAt(buffer, offset); err == nil {
			return count
		}
	}
}

// closePebble leaves a database with a blocked rewrite open until that read succeeds. Pebble's lock file
// keeps it from being opened again.
func (d *DB) closePebble() error {
	result, ticker := make(chan error, 1), time.NewTicker(blockedRewriteDelay/4)
	defer ticker.Stop()
	go func() { result <- d.stored.Close() }()
	for {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
			if d.files.isRewriteBlocked.Load() {
				return errors.New("the rewrite of a blob file waits for a failing read, and keeps the database's files open")
			}
		}
	}
}
