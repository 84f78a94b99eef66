package raftgroup

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A snapshot is pulled. The leader's MsgSnap only invites the follower, which copies a Pebble
// snapshot chunk by chunk into a new database, flushes it, and then presents it to its own raft.
// One log write resets the log and switches the manifest to the new database.
const (
	chunkTimeout    = 2 * time.Second
	chunkRetryCount = 3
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
	transfers []*transfer
	// fetchTerm is the term of the leader from which fetchTask copies.
	fetchTerm uint64
	fetchTask *eventloop.Task
	// staged is the fetched database between Step and the Ready that installs it.
	staged *database
	// isInstalling is true from that Ready until the machine has been replaced.
	isInstalling   bool
	lastGeneration uint64
}

// transfer is the leader's side of one snapshot.
type transfer struct {
	to       domain.ReplicaID
	id       uint64
	deadline time.Duration
	// index is at or below the snapshot's index. The log is retained from there.
	index    uint64
	view     *stateView
	database *database
	// useCount counts the list of transfers and each chunk being read.
	useCount int
}

func (g *Group) findTransfer(to domain.ReplicaID) *transfer {
	if index := slices.IndexFunc(g.transfers, func(t *transfer) bool { return t.to == to }); index >= 0 {
		return g.transfers[index]
	}
	return nil
}

// replaceTransfer ends any transfer to the replica and adds next, if not nil.
func (g *Group) replaceTransfer(to domain.ReplicaID, next *transfer) {
	if previous := g.findTransfer(to); previous != nil {
		g.transfers = slices.DeleteFunc(slices.Clone(g.transfers), func(t *transfer) bool { return t == previous })
		previous.release()
	}
	if next != nil {
		next.to, next.index, next.useCount = to, g.applied.Index, 1
		g.transfers = append(g.transfers, next)
	}
}

func (t *transfer) release() {
	t.useCount--
	if t.useCount == 0 && t.view != nil {
		t.view.close()
		t.database.release()
	}
}

func (g *Group) offerSnapshot(to domain.ReplicaID) {
	if g.findTransfer(to) == nil {
		g.replaceTransfer(to, &transfer{deadline: g.loop.GetTime() + offerTimeout})
	}
}

func (g *Group) expireTransfers() {
	for _, t := range g.transfers {
		if g.loop.GetTime() > t.deadline {
			g.replaceTransfer(t.to, nil)
			// Raft ignores this if the follower has acknowledged the snapshot.
			g.raft.ReportSnapshot(uint64(t.to), raft.SnapshotFailure)
		}
	}
}

func (g *Group) stopSnapshots() {
	for _, t := range g.transfers {
		g.replaceTransfer(t.to, nil)
	}
	g.fetchTask.Cancel()
}

func (g *Group) serveChunk(caller eventloop.Caller, request *chunkRequest) {
	t := g.findTransfer(request.From)
	if t == nil || t.id != request.Transfer {
		// A former leader could hold entries that the leader of request.Term lacks.
		if len(request.Cursor) > 0 || (request.Term != anyReplicaTerm && (!g.isRaftLeader || g.GetTerm() != request.Term)) {
			g.loop.Reply(caller, &chunkReply{IsRefused: true})
			return
		}
		t = &transfer{id: request.Transfer, view: g.database.openView(), database: g.database}
		t.database.useCount++
		g.replaceTransfer(request.From, t)
		g.getPeer(request.From).snapshotIndex = t.index
	}
	t.deadline = g.loop.GetTime() + transferTimeout
	t.useCount++
	reply := &chunkReply{Lineage: g.getLineage(t.database)}
	g.host.useDatabase(t.database, func() error { return readChunk(t.view, request.Cursor, g.host.options.SnapshotChunkBytes, reply) }, func(err error) {
		if t.release(); err == nil {
			g.loop.Reply(caller, reply)
		}
		if len(reply.NextCursor) == 0 {
			t.deadline = g.loop.GetTime() + chunkTimeout + offerTimeout
		}
	})
}

func readChunk(view *stateView, cursor []byte, chunkBytes int, reply *chunkReply) (err error) {
	var batch pebble.Batch
	reply.NextCursor, err = view.visitRecords(cursor, chunkBytes, func(key, value []byte) error { return batch.Set(key, value, nil) })
	reply.Batch, reply.Checksum = batch.Repr(), computeEntryChecksum(batch.Repr())
	if view.hasRepairableRecord.Load() {
		*reply = chunkReply{IsRefused: true} // The next transfer sees the repaired record.
	}
	return err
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
				g.host.retireDatabase(g.staged, retention{shouldDelete: true})
				g.staged = nil
			}
		}()
		g.staged = g.host.fetchSnapshot(task, replicaRecord{Shard: g.Shard, ID: g.ID, Generation: g.lastGeneration}, leader, term)
		if g.staged != nil && g.checkStagedHistory(task) {
			g.presentSnapshot(task)
		}
	})
}

// fetchSnapshot copies the state of source, the leader of term, into a new database. It returns nil
// after a failure.
func (h *Host) fetchSnapshot(task *eventloop.Task, record replicaRecord, source domain.ReplicaID, term uint64) (fetched *database) {
	staged := &database{record: record}
	defer func() {
		if fetched == nil {
			h.retireDatabase(staged, retention{shouldDelete: true})
		}
	}()
	if h.awaitDatabase(task, staged, func() error { return h.openPebble(staged, modeCreate) }) && h.fetchChunks(task, staged, source, term) {
		return staged
	}
	return nil
}

func (h *Host) fetchChunks(task *eventloop.Task, staged *database, source domain.ReplicaID, term uint64) bool {
	request := &chunkRequest{Transfer: h.loop.Random.Uint64() | 1}
	startTime, byteCount := h.loop.GetTime(), int64(0)
	for failureCount, timeout := 0, chunkTimeout; failureCount < chunkRetryCount; {
		request.peerHeader = peerHeader{Shard: staged.record.Shard, From: staged.record.ID, To: source, Term: term, Mark: h.witness.own}
		callTime := h.loop.GetTime()
		message, _ := task.Call(source.GetNode(), request, timeout)
		timeout = min(max(2*(h.loop.GetTime()-callTime), chunkTimeout), maxChunkTimeout)
		reply, ok := message.(*chunkReply)
		if !ok {
			failureCount++
			continue
		}
		staged.lineage = newLineage(slices.Concat(staged.lineage, reply.Lineage, lineage{source, staged.record.ID})...)
		isAltered := reply.Checksum != 0 && reply.Checksum != computeEntryChecksum(reply.Batch)
		if reply.IsRefused || isAltered || !h.awaitDatabase(task, staged, func() error { return staged.writeChunk(reply) }) {
			return false
		}
		byteCount += int64(len(reply.Batch))
		if len(reply.NextCursor) == 0 {
			h.loop.Logger.Info("fetched snapshot", "shard", request.Shard, "bytes", byteCount, "duration", h.loop.GetTime()-startTime)
			return h.awaitDatabase(task, staged, func() error { return h.writeLineage(staged.record, staged.lineage) })
		}
		request.Cursor, failureCount = reply.NextCursor, 0
		task.Sleep(max(startTime+h.getTransferDuration(byteCount), h.chargeSnapshotBytes(len(reply.Batch))) - h.loop.GetTime())
	}
	return false
}

func (h *Host) getTransferDuration(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(h.options.SnapshotBytesPerSecond) * float64(time.Second))
}

// chargeSnapshotBytes returns the earliest time of the caller's next chunk. A node that lost its disk
// fetches all its shards at once, which together get the rate of two snapshots.
func (h *Host) chargeSnapshotBytes(byteCount int) time.Duration {
	earliest := max(h.nextChunkTime, h.loop.GetTime())
	h.nextChunkTime = earliest + h.getTransferDuration(int64(byteCount))/2
	return earliest
}

func (d *database) writeChunk(reply *chunkReply) error {
	batch := d.db.NewBatch()
	if err := batch.AddEncodedSets(reply.Batch); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(), batch.Close()); err != nil || len(reply.NextCursor) > 0 {
		return err
	}
	return errors.Join(d.db.Flush(), d.loadState())
}

// presentSnapshot steps the staged snapshot as if the current leader had sent it. That leader's term
// is at least the source's, so its log includes every entry of the snapshot.
func (g *Group) presentSnapshot(task *eventloop.Task) {
	for g.processReady(); g.isApplying || g.leader == 0; g.processReady() {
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
		g.host.retireDatabase(installed, retention{})
		return
	}
	g.machine.Close()
	g.host.retireDatabase(g.database, retention{shouldDelete: true})
	if err := g.openMachine(installed); err != nil {
		g.machine = nil
		_ = g.host.checkDatabase(installed, err)
	}
}
