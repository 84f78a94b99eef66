// Package pointread serves linearizable reads of one key from any replica.
//
// A batch of reads goes to the sequencer and to replicas at the same time. The sequencer returns the
// current revision and a bound for each key, which shows whether a replica read is current; package
// sequencer has the argument. A read therefore takes one or two round trips, and waits for no particular node:
//
//  1. A replica read that is late is requested from a second replica.
//  2. A replica read that is not current is replaced by a read at the current revision, for which the replica
//     first closes a revision above the bound.
//  3. A read that a replica is too busy for returns to its shard's window, and a later batch asks the best replica again.
//  4. Any other obstacle hands the read to the shard's leader, whose client retries and queues.
//
// Everything in this package belongs to the node's event loop.
package pointread

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// maxSequencerReadCount bounds the requests that a node repeats while it cannot reach the sequencer.
const maxSequencerReadCount = 64

// Sequencer is the part of sequencer.Client that a Reader uses.
type Sequencer interface {
	ReadBounds(keys []sequencer.KeyHash, done func(current domain.Revision, bounds []domain.Revision))
}

// Leaders is the part of shardclient.Client that a Reader uses.
type Leaders interface {
	Read(key string, done func(*wire.ReadReply))
	ResumeRead(key string, waitTime time.Duration, done func(*wire.ReadReply))
	GetKnownLeader(shard domain.ShardID) domain.NodeID
	RecordReadLatency(latency time.Duration)
}

// Statistics are the counters of a Reader.
type Statistics struct {
	// Each read is answered by a replica read, by a read at the current revision, or by the leader.
	ReplicaReadCount, RereadCount, LeaderCount uint64
	// HedgeCount is the number of late reads that were requested from a second replica.
	HedgeCount uint64
	// For each batch: the wait for its start, and the time from there to the bounds and to its last answer.
	QueueTimes, SequencerTimes, BatchTimes measure.Histogram
	// ReplicaTimes has the latency of each reply with replica reads.
	ReplicaTimes measure.Histogram
}

// Reader collects the reads of one node into batches.
type Reader struct {
	staleCopy failpoint.Value[*read]

	loop      *eventloop.Loop
	view      *cluster.View
	large     *largeReader
	sequencer Sequencer
	leaders   Leaders
	sources   *sourceSelector
	requests  requestBuffer

	// queued are the reads of the next batch, of which the first arrived at queueTime.
	queued       []read
	queueTime    time.Duration
	triggerStart func()
	lastBatchID  uint64
	// batches holds the started batches that have an unanswered read.
	batches            map[uint64]*batch
	windows            map[domain.ShardID]*readWindow
	sequencerReadCount int
	statistics         Statistics
	// freeReads holds the emptied slices of finished batches.
	freeReads [][]read
}

// NewReader returns the node's reader. A node has at most one.
func NewReader(loop *eventloop.Loop, view *cluster.View, revisions Sequencer, leaders Leaders) *Reader {
	r := &Reader{
		loop: loop, view: view, sequencer: revisions, leaders: leaders, batches: map[uint64]*batch{},
		large: newLargeReader(loop, leaders), windows: map[domain.ShardID]*readWindow{},
		// A random origin keeps replies to an earlier process from matching new batches.
		lastBatchID: loop.Random.Uint64() >> 9,
	}
	r.sources = newSourceSelector(loop, view, leaders.GetKnownLeader)
	r.triggerStart = loop.NewTickTrigger(r.startBatch)
	eventloop.Handle(loop, r.handleReply)
	return r
}

// Read performs a linearizable point read. The reply is like that of Leaders.Read, and is valid until done returns.
func (r *Reader) Read(key string, done func(*wire.ReadReply)) {
	state := r.view.GetState()
	if !state.Sequencer.HasBounds || len(state.Routing) == 0 || r.loop.Tuning.PointReads.MaxOpenCount == 0 ||
		r.sequencerReadCount >= maxSequencerReadCount || state.IsDeletingKey(key) {
		r.readFromLeader(key, 0, done)
		return
	}
	r.getWindow(state.Routing.FindRoute(key).Shard).addRead(key, done)
}

// openRead adds a read, which has waited for window during waitTime, to the next batch.
func (r *Reader) openRead(window *readWindow, key string, waitTime time.Duration, done func(*wire.ReadReply)) {
	window.openCount++
	r.queued = append(r.queued, read{key: key, window: window, waitTime: waitTime, done: done})
	if len(r.queued) == 1 {
		r.queueTime = r.loop.GetTime()
		r.triggerStart()
	}
}

// GetStatistics returns the current counters.
func (r *Reader) GetStatistics() Statistics { return r.statistics }

func (r *Reader) readFromLeader(key string, waitTime time.Duration, done func(*wire.ReadReply)) {
	r.statistics.LeaderCount++
	r.leaders.ResumeRead(key, waitTime, done)
}

func (r *Reader) startBatch() {
	now := r.loop.GetTime()
	r.lastBatchID++
	started := &batch{reader: r, id: r.lastBatchID, reads: r.queued, openCount: len(r.queued), startTime: now}
	r.batches[started.id], r.queued = started, nil
	if last := len(r.freeReads) - 1; last >= 0 {
		r.queued = r.freeReads[last]
		r.freeReads = slices.Delete(r.freeReads, last, last+1)
	}
	r.statistics.QueueTimes.AddDuration(now - r.queueTime)
	started.requestReplicaReads()
	r.sequencerReadCount++
	r.sequencer.ReadBounds(started.listKeyHashes(), func(current domain.Revision, bounds []domain.Revision) {
		r.sequencerReadCount--
		r.statistics.SequencerTimes.AddDuration(r.loop.GetTime() - now)
		started.handleBounds(current, bounds)
	})
}

func (r *Reader) handleReply(caller eventloop.Caller, reply *wire.ReplicaReadReply) {
	// A read at a revision may have waited for a write, which says nothing about the node.
	if reply.Revision == 0 {
		latency := r.loop.GetTime() - reply.SendTime
		r.sources.recordLatency(caller, latency, reply)
		r.leaders.RecordReadLatency(latency)
		r.statistics.ReplicaTimes.AddDuration(latency)
	}
	if answered := r.batches[reply.Batch]; answered != nil {
		answered.handleReply(caller.Node, reply)
	}
}
