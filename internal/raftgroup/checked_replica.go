package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// checkedReplica is a running replica, as its comparer and its RecordRepairer see it.
type checkedReplica interface {
	getDatabase() *database
	getAppliedState() *appliedState
	IsLeader() bool
	// GetLastIndex is valid only on a leader.
	GetLastIndex() uint64
	IsDisputed() bool
	areAllVotersActive() bool
	// isApplying reports whether the database may be ahead of getAppliedState.
	isApplying() bool
	// runBetweenEntries runs work on d in the background while no entry is being applied, and reports whether it succeeded.
	runBetweenEntries(task *eventloop.Task, d *database, work func() error) bool
}
