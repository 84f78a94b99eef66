package raftgroup

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// stateView is a replica's state as of one applied entry. Snapshots and checksums see a state only
// through it. Replicas that have applied the same entries yield the same records.
type stateView struct {
	snapshot                              *engine.Snapshot
	verifier                              recordVerifier
	hasAlteredRecord, hasRepairableRecord atomic.Bool
}

// openView is safe on any goroutine. The caller must keep d open until it closes the view.
func (d *database) openView() *stateView {
	return &stateView{snapshot: d.db.NewSnapshot(), verifier: d.verifier}
}

// recordVerifier checks the records that a stateView visits.
type recordVerifier interface {
	// inspectRecord runs on any goroutine. isRepairable means that a member may have the intact record.
	inspectRecord(key, value []byte) (isAltered, isRepairable bool)
}

// setVerifier makes the views that are opened later pass each record to verifier.
func (d *database) setVerifier(verifier recordVerifier) { d.verifier = verifier }

func (v *stateView) verifyRecord(key, value []byte) {
	if v.verifier == nil {
		return
	}
	if isAltered, isRepairable := v.verifier.inspectRecord(key, value); isAltered {
		v.hasAlteredRecord.Store(true)
		v.hasRepairableRecord.CompareAndSwap(false, isRepairable)
	}
}

// HasAlteredRecord reports whether a visited record has failed its own checksum.
func (v *stateView) HasAlteredRecord() bool { return v.hasAlteredRecord.Load() }

// HasRepairableRecord reports whether a member may have an intact copy of such a record.
func (v *stateView) HasRepairableRecord() bool { return v.hasRepairableRecord.Load() }

func (v *stateView) close() { _ = v.snapshot.Close() } // never fails

// visitRecords passes about maxBytes of the records from cursor on to visit. nextCursor is empty
// after the last record.
//
// That record is appliedKey. A copy passes through several flushes, and Pebble reopens at an earlier
// one if the end of its manifest is damaged. That state must not claim the view's index.
func (v *stateView) visitRecords(cursor []byte, maxBytes int, visit func(key, value []byte) error) (nextCursor []byte, err error) {
	iterator, err := v.snapshot.NewIter(&engine.IteratorOptions{LowerBound: cursor})
	if err != nil {
		return nil, err
	}
	nextCursor, err = iterator.VisitRecords(maxBytes, func(key, value []byte) error {
		if bytes.Equal(key, appliedKey) {
			return nil
		}
		v.verifyRecord(key, value)
		return visit(key, value)
	})
	err = errors.Join(err, iterator.Close())
	if err != nil || len(nextCursor) > 0 {
		return nextCursor, err
	}
	applied, err := engine.ReadValue(v.snapshot, appliedKey)
	if err != nil {
		return nil, err
	}
	return nil, visit(appliedKey, applied)
}
