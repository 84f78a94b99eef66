package raftstore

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
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const sharingTickCount = 4

// logWriter combines the updates of all groups into one log write at a time. Everything added
// within one callback of the loop is written atomically, and callbacks run in order.
type logWriter struct {
	loop      *eventloop.Loop
	directory string
	log       *wal.Log
	pacer     *engine.Pacer
	// lsn is the disk's own. The writer raises its Sequence.
	lsn          *witness.DurableLSN
	CopyDetector copyDetector
	// BootRecord is that of Options once the disk has passed the first step of its check, and nil before.
	BootRecord witness.BootRecord

	scheduleWrite func()
	pending       wal.Batch
	callbacks     []func()
	// dueTime is when pending must be written at the latest. allowedTime is zero except during AllowDelay.
	dueTime, allowedTime time.Duration
	dueTimer             *eventloop.Timer
	// sharingEndTime is shortly after the last entries that allowed no delay. Until then, further ones are likely.
	sharingEndTime time.Duration
	// lastDuration is that of the last write.
	lastDuration time.Duration
	// unwrittenBytes is the size of the entries in pending and in the current write.
	unwrittenBytes int
	// shouldAdvance makes the next write raise the disk's sequence number.
	shouldAdvance bool
	IsWriting     bool
	isSuspended   bool
	startTime     time.Duration
	durations     measure.Histogram
}

func (w *logWriter) AddUpdate(update wal.Update) {
	w.pending.Updates = append(w.pending.Updates, update)
	w.unwrittenBytes += GetDataSize(update.Entries)
	if interval := w.loop.GetTickInterval(); interval > 0 && w.allowedTime == 0 && len(update.Entries) > 0 {
		w.sharingEndTime = w.loop.GetTime() + sharingTickCount*interval
	}
	w.AdvanceSequence()
}

func (w *logWriter) AdvanceSequence() {
	w.shouldAdvance = true
	w.RequestWrite()
}

func (w *logWriter) AddValue(key string, value []byte) {
	if err := w.loop.CheckFormat(value); err != nil {
		w.loop.Halt(fmt.Errorf("store the record %q: %w", key, err))
		return
	}
	if w.pending.Values == nil {
		w.pending.Values = map[string][]byte{}
	}
	w.pending.Values[key] = value
	w.RequestWrite()
}

// AddCallback runs callback, if not nil, once everything added so far is durable.
func (w *logWriter) AddCallback(callback func()) {
	if callback != nil {
		w.callbacks = append(w.callbacks, callback)
		w.RequestWrite()
	}
}

func (w *logWriter) RequestWrite() {
	w.dueTime = min(w.dueTime, w.allowedTime) // The loop of an OfflineStore has no clock.
	w.scheduleWrite()
}

// AllowDelay lets the changes of add wait for the next write that others need, but so briefly that they are still
// durable within three quarters of a tick. A node does not wait if it has no tick, a slow disk, or no such writes.
func (w *logWriter) AllowDelay(add func()) {
	if w.allowedTime = w.loop.GetTime(); w.allowedTime < w.sharingEndTime {
		w.allowedTime += w.loop.GetTickInterval()*3/4 - w.lastDuration
	}
	add()
	w.allowedTime = 0
}

func (w *logWriter) hasPendingData() bool { return w.shouldAdvance || w.pending.Values != nil }

func (w *logWriter) startWrite() {
	if w.IsWriting || w.isSuspended {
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
	record := DiskRecord{Format: DiskFormatVersion, Node: w.loop.ID, Disk: w.lsn.Disk, Sequence: w.lsn.Sequence}
	var bootRecord witness.BootRecord
	if w.shouldAdvance {
		record.Sequence++
		bootRecord = w.BootRecord
		w.AddValue(DiskKey, codec.Append(nil, &record))
	}
	batch, byteCount, log := w.pending, w.unwrittenBytes, w.log
	w.pending, w.shouldAdvance, w.IsWriting, w.startTime = wal.Batch{}, false, true, w.loop.GetTime()
	w.dueTime = math.MaxInt64 // addValue has lowered it.
	var err error
	renameMarker := w.CopyDetector.prepareRename(record.Sequence)
	w.loop.RunInBackground(func() {
		w.pacer.RunLogWrite(byteCount, func() { err = log.Write(batch) })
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
		w.lastDuration = w.GetWriteAge()
		w.durations.AddDuration(w.lastDuration)
		w.IsWriting, w.lsn.Sequence = false, record.Sequence
		runCallbacks(callbacks)
		w.scheduleWrite()
	})
}

func runCallbacks(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}

// GetWriteAge returns how long the current write has taken, or zero.
func (w *logWriter) GetWriteAge() time.Duration {
	if !w.IsWriting {
		return 0
	}
	return w.loop.GetTime() - w.startTime
}

// GetLastWriteDuration returns how long the last finished write took.
func (w *logWriter) GetLastWriteDuration() time.Duration { return w.lastDuration }

// SuspendIfIdle stops the writer if it has nothing left to do, and reports whether it did.
func (w *logWriter) SuspendIfIdle() bool {
	w.isSuspended = !w.IsWriting && !w.hasPendingData() && len(w.callbacks) == 0
	return w.isSuspended
}

func (w *logWriter) ResumeWrites() {
	w.isSuspended = false
	w.scheduleWrite()
}

// GetDurableLSN returns the position through which the disk is durable.
func (w *logWriter) GetDurableLSN() witness.DurableLSN { return *w.lsn }

// GetUnwrittenBytes returns the size of the entries that have been added and are not yet durable.
func (w *logWriter) GetUnwrittenBytes() int { return w.unwrittenBytes }

// GetWriteDurations returns the durations of all finished writes.
func (w *logWriter) GetWriteDurations() measure.Histogram { return w.durations }

// RewriteEntries writes stored entries of the replica id again, before the pending updates, which may replace them.
func (w *logWriter) RewriteEntries(id domain.ReplicaID, entries []*raftpb.Entry) {
	w.pending.Updates = slices.Insert(w.pending.Updates, 0, wal.Update{Replica: id, Entries: entries})
	w.AdvanceSequence()
}

// DisableAutomaticWrites leaves all writes to WritePending, for a store whose event loop does not run.
func (w *logWriter) DisableAutomaticWrites() { w.scheduleWrite = func() {} }

// WritePending writes the pending changes synchronously, without raising the sequence number.
func (w *logWriter) WritePending() error {
	batch := w.pending
	w.pending = wal.Batch{}
	return w.log.Write(batch)
}

// InitializeDisk writes the ID of a new disk synchronously. It does nothing if the log has an ID.
func (w *logWriter) InitializeDisk() error {
	if w.log.GetValue(DiskKey) != nil {
		return nil
	}
	w.AddValue(DiskKey, codec.Append(nil, &DiskRecord{Format: DiskFormatVersion, Node: w.loop.ID, Disk: w.lsn.Disk}))
	return w.WritePending()
}

// GetDataSize returns the total length of the data of entries.
func GetDataSize(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
