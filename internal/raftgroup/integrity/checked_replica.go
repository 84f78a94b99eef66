package integrity

import (
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// Replica is a running replica, as its comparer and its RecordRepairer see it.
type Replica interface {
	GetDatabase() *raftstore.Database
	GetAppliedState() *raftstore.AppliedState
	IsLeader() bool
	// GetLastIndex is valid only on a leader.
	GetLastIndex() uint64
	IsDisputed() bool
	AreAllVotersActive() bool
	// IsApplying reports whether the database may be ahead of GetAppliedState.
	IsApplying() bool
	// RunBetweenEntries runs work on d in the background while no entry is being applied, and reports whether it succeeded.
	RunBetweenEntries(task *eventloop.Task, d *raftstore.Database, work func() error) bool
}
