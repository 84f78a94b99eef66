package raftstore

import (
	"bytes"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// StateView is a replica's state as of one applied entry. Snapshots and checksums see a state only
// through it. Replicas that have applied the same entries yield the same records.
type StateView struct {
	snapshot                              *engine.Snapshot
	verifier                              recordVerifier
	hasAlteredRecord, hasRepairableRecord atomic.Bool
}

// OpenView is safe on any goroutine. The caller must keep d open until it closes the view.
func (d *Database) OpenView() *StateView {
	return &StateView{snapshot: d.DB.NewSnapshot(), verifier: d.verifier}
}

// recordVerifier checks the records that a StateView visits.
type recordVerifier interface {
	// InspectRecord runs on any goroutine. isRepairable means that a member may have the intact record.
	InspectRecord(key, value []byte) (isAltered, isRepairable bool)
}

// SetVerifier makes the views that are opened later pass each record to verifier.
func (d *Database) SetVerifier(verifier recordVerifier) { d.verifier = verifier }

func (v *StateView) verifyRecord(key, value []byte) {
	if v.verifier == nil {
		return
	}
	if isAltered, isRepairable := v.verifier.InspectRecord(key, value); isAltered {
		v.hasAlteredRecord.Store(true)
		v.hasRepairableRecord.CompareAndSwap(false, isRepairable)
	}
}

// HasAlteredRecord reports whether a visited record has failed its own checksum.
func (v *StateView) HasAlteredRecord() bool { return v.hasAlteredRecord.Load() }

// HasRepairableRecord reports whether a member may have an intact copy of such a record.
func (v *StateView) HasRepairableRecord() bool { return v.hasRepairableRecord.Load() }

// Close releases the snapshot.
func (v *StateView) Close() { _ = v.snapshot.Close() } // never fails

// VisitRecords passes about maxBytes of the records from cursor on to visit. nextCursor is empty
// after the last record.
//
// That record is appliedKey. A copy passes through several flushes, and Pebble reopens at an earlier
// one if the end of its manifest is damaged. That state must not claim the view's index.
func (v *StateView) VisitRecords(cursor []byte, maxBytes int, visit func(key, value []byte) error) (nextCursor []byte, err error) {
	nextCursor, err = v.snapshot.VisitRecords(cursor, maxBytes, func(key, value []byte) error {
		if bytes.Equal(key, appliedKey) {
			return nil
		}
		v.verifyRecord(key, value)
		return visit(key, value)
	})
	if err != nil || len(nextCursor) > 0 {
		return nextCursor, err
	}
	applied, err := engine.ReadValue(v.snapshot, appliedKey)
	if err != nil {
		return nil, err
	}
	return nil, visit(appliedKey, applied)
}
