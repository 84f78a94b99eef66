package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

// snapshotReceiver is the follower's side of a snapshot.
type snapshotReceiver struct {
	loop    *eventloop.Loop
	core    *raftCore
	store   *raftstore.Store
	fetcher *snapshot.Fetcher
	group   interface {
		processReady()
		hasApplicableEntries() bool
		replaceMachine(installed *raftstore.Database)
	}
	checkStagedHistory func(task *eventloop.Task, staged *raftstore.Database) bool

	// fetchTerm is the term of the leader from which fetchTask copies.
	fetchTerm uint64
	fetchTask *eventloop.Task
	// staged is the fetched database between Step and the Ready that installs it.
	staged *raftstore.Database
	// isInstalling is true from that Ready until the machine has been replaced.
	isInstalling   bool
	lastGeneration uint64
}

func (r *snapshotReceiver) startFetch(leader domain.ReplicaID, term uint64) {
	if (r.fetchTask != nil && r.fetchTerm == term) || r.isInstalling || term != r.core.GetTerm() || leader != r.core.leader {
		return
	}
	// The previous leader may be unreachable, and the new one may need this replica to commit anything.
	r.fetchTask.Cancel()
	r.fetchTerm = term
	r.fetchTask = r.loop.StartTask(func(task *eventloop.Task) {
		r.lastGeneration = max(r.lastGeneration, r.core.database.Record.Generation) + 1
		defer func() {
			r.fetchTask = nil
			if r.staged != nil {
				r.store.RetireDatabase(r.staged, raftstore.Retention{ShouldDelete: true})
				r.staged = nil
			}
		}()
		r.staged = r.fetcher.FetchSnapshot(task, raftstore.ReplicaRecord{Shard: r.core.Shard, ID: r.core.ID, Generation: r.lastGeneration}, leader, term)
		if r.staged != nil && r.checkStagedHistory(task, r.staged) {
			r.presentSnapshot(task)
		}
	})
}

// presentSnapshot steps the staged snapshot as if the current leader had sent it. That leader's term
// is at least the source's, so its log includes every entry of the snapshot.
func (r *snapshotReceiver) presentSnapshot(task *eventloop.Task) {
	for r.group.processReady(); r.group.hasApplicableEntries() || r.core.leader == 0; r.group.processReady() {
		task.Sleep(time.Millisecond)
	}
	if r.core.isRaftLeader {
		return
	}
	r.core.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(r.core.leader)), To: new(uint64(r.core.ID)), Term: new(r.core.GetTerm()),
		Snapshot: r.staged.Flushed.BuildSnapshot(),
	})
	r.group.processReady()
	r.isInstalling = r.staged == nil
}

func (r *snapshotReceiver) cancelFetch() { r.fetchTask.Cancel() }

func (r *snapshotReceiver) takeStagedDatabase() (staged *raftstore.Database) {
	staged, r.staged = r.staged, nil
	return staged
}

// installSnapshot switches to the fetched database, once the manifest that names it is durable.
func (r *snapshotReceiver) installSnapshot(installed *raftstore.Database) {
	if r.isInstalling = false; r.core.isStopped {
		// The next start deletes whichever generation the manifest does not name.
		r.store.RetireDatabase(installed, raftstore.Retention{})
		return
	}
	r.group.replaceMachine(installed)
}
