package process

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	logFlushTimeout   = time.Second
)

// logItem is a line, or a request to close flushed.
type logItem struct {
	line    []byte
	flushed chan struct{}
}

// LogWriter passes lines to an output that may block, and drops those that do not fit its queue. It is
// safe for concurrent use.
type LogWriter struct {
	queue            chan logItem
	droppedLineCount atomic.Uint64
}

// NewLogWriter starts a goroutine that writes to output until the process exits.
func NewLogWriter(output io.Writer) *LogWriter {
	w := &LogWriter{queue: make(chan logItem, maxQueuedLogLines)}
	go func() {
		for item := range w.queue {
			if item.flushed != nil {
				close(item.flushed)
			} else if _, err := output.Write(item.line); err != nil {
				w.droppedLineCount.Add(1)
			}
		}
	}()
	return w
}

// Write implements io.Writer. It never blocks or fails.
func (w *LogWriter) Write(line []byte) (int, error) {
	select {
	case w.queue <- logItem{line: bytes.Clone(line)}:
	default:
		w.droppedLineCount.Add(1)
	}
	return len(line), nil
}

// Flush waits for at most logFlushTimeout until the queued lines are written.
func (w *LogWriter) Flush() {
	flushed, timeout := make(chan struct{}), time.After(logFlushTimeout)
	select {
	case w.queue <- logItem{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
