package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A snapshot is pulled. The leader's MsgSnap only invites the follower, which copies a Pebble
// snapshot chunk by chunk into a new database, flushes it, and then presents it to its own raft.
// One log write resets the log and switches the manifest to the new database.
const (
	chunkTimeout    = 2 * time.Second
	minChunkTimeout = 400 * time.Millisecond
	chunkRetryCount = 4
	// On a link with little bandwidth, the timeout rises to twice the previous call's duration, up to maxChunkTimeout.
	maxChunkTimeout = transferTimeout - time.Second
	// offerTimeout and transferTimeout are the silence after which a leader gives up on a
	// follower that has not started, or has started, to fetch.
	offerTimeout    = 500 * time.Millisecond
	transferTimeout = 10 * time.Second
	// anyReplicaTerm, as the term of a chunkRequest, asks for the state of a replica that need not lead.
	anyReplicaTerm = 0
)

type snapshotState struct {
	// fetchTerm is the term of the leader from which fetchTask copies.
	fetchTerm uint64
	fetchTask *eventloop.Task
	// staged is the fetched database between Step and the Ready that installs it.
	staged *database
	// isInstalling is true from that Ready until the machine has been replaced.
	isInstalling   bool
	lastGeneration uint64
}

func (g *Group) startFetch(leader domain.ReplicaID, term uint64) {
	if (g.fetchTask != nil && g.fetchTerm == term) || g.isInstalling || term != g.GetTerm() || leader != g.leader {
		return
	}
	// The previous leader may be unreachable, and the new one may need this replica to commit anything.
	g.fetchTask.Cancel()
	g.fetchTerm = term
	g.fetchTask = g.loop.StartTask(func(task *eventloop.Task) {
		g.lastGeneration = max(g.lastGeneration, g.database.record.Generation) + 1
		defer func() {
			g.fetchTask = nil
			if g.staged != nil {
				g.host.databases.retireDatabase(g.staged, retention{shouldDelete: true})
				g.staged = nil
			}
		}()
		g.staged = g.host.fetcher.fetchSnapshot(task, replicaRecord{Shard: g.Shard, ID: g.ID, Generation: g.lastGeneration}, leader, term)
		if g.staged != nil && g.checkStagedHistory(task) {
			g.presentSnapshot(task)
		}
	})
}

// presentSnapshot steps the staged snapshot as if the current leader had sent it. That leader's term
// is at least the source's, so its log includes every entry of the snapshot.
func (g *Group) presentSnapshot(task *eventloop.Task) {
	for g.processReady(); g.applied.Index < g.applicableIndex || g.leader == 0; g.processReady() {
		task.Sleep(time.Millisecond)
	}
	if g.isRaftLeader {
		return
	}
	g.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(g.leader)), To: new(uint64(g.ID)), Term: new(g.GetTerm()),
		Snapshot: g.staged.flushed.buildSnapshot(),
	})
	g.processReady()
	g.isInstalling = g.staged == nil
}

// installSnapshot switches to the fetched database, once the manifest that names it is durable.
func (g *Group) installSnapshot(installed *database) {
	if g.isInstalling = false; g.isStopped {
		// The next start deletes whichever generation the manifest does not name.
		g.host.databases.retireDatabase(installed, retention{})
		return
	}
	g.machine.Close()
	g.host.databases.retireDatabase(g.database, retention{shouldDelete: true})
	if err := g.openMachine(installed); err != nil {
		g.machine = nil
		_ = g.host.databases.checkDatabase(installed, err)
	}
}
