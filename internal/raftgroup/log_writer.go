package raftgroup

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// logWriter combines the updates of all groups into one log write at a time. Everything added
// within one callback of the loop is written atomically, and callbacks run in order.
type logWriter struct {
	loop      *eventloop.Loop
	directory string
	log       *wal.Log
	// mark is the disk's own. The writer raises its Sequence.
	mark         *witness.DurableLSN
	copyDetector copyDetector
	// bootRecord is that of Options once the disk has passed the first step of its check, and nil before.
	bootRecord witness.BootRecord

	scheduleWrite func()
	pending       wal.Batch
	callbacks     []func()
	// dueTime is when pending must be written at the latest. allowedTime is zero except during allowDelay.
	dueTime, allowedTime time.Duration
	dueTimer             *eventloop.Timer
	// lastDuration is that of the last write.
	lastDuration time.Duration
	// unwrittenBytes is the size of the entries in pending and in the current write.
	unwrittenBytes int
	// shouldAdvance makes the next write raise the disk's sequence number.
	shouldAdvance bool
	isWriting     bool
	isSuspended   bool
	startTime     time.Duration
	durations     measure.Histogram
}

func (w *logWriter) addUpdate(update wal.Update) {
	w.pending.Updates = append(w.pending.Updates, update)
	w.unwrittenBytes += getDataSize(update.Entries)
	w.advanceSequence()
}

func (w *logWriter) advanceSequence() {
	w.shouldAdvance = true
	w.requestWrite()
}

func (w *logWriter) addValue(key string, value []byte) {
	if err := w.loop.CheckFormat(value); err != nil {
		w.loop.Halt(fmt.Errorf("store the record %q: %w", key, err))
		return
	}
	if w.pending.Values == nil {
		w.pending.Values = map[string][]byte{}
	}
	w.pending.Values[key] = value
	w.requestWrite()
}

// addCallback runs callback, if not nil, once everything added so far is durable.
func (w *logWriter) addCallback(callback func()) {
	if callback != nil {
		w.callbacks = append(w.callbacks, callback)
		w.requestWrite()
	}
}

func (w *logWriter) requestWrite() {
	w.dueTime = min(w.dueTime, w.allowedTime) // The loop of an OfflineStore has no clock.
	w.scheduleWrite()
}

// allowDelay lets the changes of add wait for the next write that others need, but so briefly that they are still
// durable within three quarters of a tick. A node that has no tick or a slow disk does not wait.
func (w *logWriter) allowDelay(add func()) {
	w.allowedTime = w.loop.GetTime() + w.loop.GetTickInterval()*3/4 - w.lastDuration
	add()
	w.allowedTime = 0
}

func (w *logWriter) hasPendingData() bool { return w.shouldAdvance || w.pending.Values != nil }

func (w *logWriter) startWrite() {
	if w.isWriting || w.isSuspended {
		return
	}
	w.dueTimer.Stop()
	if delay := w.dueTime - w.loop.GetTime(); delay > 0 && w.hasPendingData() {
		w.dueTimer = w.loop.RunAfter(delay, w.scheduleWrite)
		return
	}
	callbacks := w.callbacks
	w.callbacks, w.dueTime = nil, math.MaxInt64
	if !w.hasPendingData() {
		runCallbacks(callbacks)
		return
	}
	record := diskRecord{Format: diskFormatVersion, Node: w.loop.ID, Disk: w.mark.Disk, Sequence: w.mark.Sequence}
	var bootRecord witness.BootRecord
	if w.shouldAdvance {
		record.Sequence++
		bootRecord = w.bootRecord
		w.addValue(diskKey, codec.Append(nil, &record))
	}
	batch, byteCount, log := w.pending, w.unwrittenBytes, w.log
	w.pending, w.shouldAdvance, w.isWriting, w.startTime = wal.Batch{}, false, true, w.loop.GetTime()
	w.dueTime = math.MaxInt64 // addValue has lowered it.
	var err error
	renameMarker := w.copyDetector.prepareRename(record.Sequence)
	w.loop.RunInBackground(func() {
		err = log.Write(batch)
		if err == nil {
			err = renameMarker()
		}
		if err == nil && bootRecord != nil {
			err = bootRecord.WriteSequence(record.Disk, record.Sequence)
		}
	}, func() {
		if err != nil {
			w.loop.Halt(fmt.Errorf("write the log in %q: %w", w.directory, err))
			return
		}
		w.unwrittenBytes -= byteCount
		w.lastDuration = w.getWriteAge()
		w.durations.AddDuration(w.lastDuration)
		w.isWriting, w.mark.Sequence = false, record.Sequence
		runCallbacks(callbacks)
		w.scheduleWrite()
	})
}

func runCallbacks(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}

// getWriteAge returns how long the current write has taken, or zero.
func (w *logWriter) getWriteAge() time.Duration {
	if !w.isWriting {
		return 0
	}
	return w.loop.GetTime() - w.startTime
}

// suspendIfIdle stops the writer if it has nothing left to do, and reports whether it did.
func (w *logWriter) suspendIfIdle() bool {
	w.isSuspended = !w.isWriting && !w.hasPendingData() && len(w.callbacks) == 0
	return w.isSuspended
}

func (w *logWriter) resume() {
	w.isSuspended = false
	w.scheduleWrite()
}

// getDurableLSN returns the position through which the disk is durable.
func (w *logWriter) getDurableLSN() witness.DurableLSN { return *w.mark }

// getUnwrittenBytes returns the size of the entries that have been added and are not yet durable.
func (w *logWriter) getUnwrittenBytes() int { return w.unwrittenBytes }

// getWriteDurations returns the durations of all finished writes.
func (w *logWriter) getWriteDurations() measure.Histogram { return w.durations }

// rewriteEntries writes stored entries of the replica id again, before the pending updates, which may replace them.
func (w *logWriter) rewriteEntries(id domain.ReplicaID, entries []*raftpb.Entry) {
	w.pending.Updates = slices.Insert(w.pending.Updates, 0, wal.Update{Replica: id, Entries: entries})
	w.advanceSequence()
}

// disableAutomaticWrites leaves all writes to writePending, for a store whose event loop does not run.
func (w *logWriter) disableAutomaticWrites() { w.scheduleWrite = func() {} }

// writePending writes the pending changes synchronously, without raising the sequence number.
func (w *logWriter) writePending() error {
	batch := w.pending
	w.pending = wal.Batch{}
	return w.log.Write(batch)
}

// initializeDisk writes the ID of a new disk synchronously. It does nothing if the log has an ID.
func (w *logWriter) initializeDisk() error {
	if w.log.GetValue(diskKey) != nil {
		return nil
	}
	w.addValue(diskKey, codec.Append(nil, &diskRecord{Format: diskFormatVersion, Node: w.loop.ID, Disk: w.mark.Disk}))
	return w.writePending()
}

func getDataSize(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
