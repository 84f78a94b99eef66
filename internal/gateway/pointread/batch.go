package pointread

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// After its hedge, a batch waits for fallbackFactor hedge delays, and at least for minFallbackDelay,
// before it hands its remaining reads to the leaders. See scheduleFallback for busy shards.
const (
	fallbackFactor   = 4
	minFallbackDelay = 100 * time.Millisecond
)

// maxFreeBatchCount exceeds the number of batches that overlap in a healthy cluster.
const maxFreeBatchCount = 4

type read struct {
	key      string
	window   *readWindow
	waitTime time.Duration
	// source is the node that supplied the replica read, or until then the one that was asked first.
	source domain.NodeID
	// done is nil once the read is answered, or belongs to the leader or the window.
	done func(*wire.ReadReply)
	// If hasReplicaRead is set, reply.KeyValue is the key's state at the revision closed, which its replica had
	// closed then. Only such a state can be validated.
	hasReplicaRead bool
	closed         domain.Revision
	reply          wire.ReadReply
}

// isReplicaReadCurrent reports whether the replica read is also the key's state at current.
func (r *read) isReplicaReadCurrent(current, bound domain.Revision) bool {
	version := r.reply.KeyValue.ModRevision
	if !r.reply.KeyValue.IsLive() && !failpoint.IsEnabled("absent-key-has-no-version") {
		// The key may have been deleted at any revision through closed.
		version = r.closed
	}
	if failpoint.IsEnabled("copy-closed-at-bound") {
		bound--
	}
	return version <= current && r.closed >= getMinClosed(current, bound)
}

// getMinClosed returns the lowest closed revision at which a replica has every change of a key through current.
func getMinClosed(current, bound domain.Revision) domain.Revision { return min(bound+1, current) }

// batch is the reads that share one read of the sequencer.
type batch struct {
	reader    *Reader
	id        uint64
	reads     []read
	openCount int
	startTime time.Duration
	// current is zero, and bounds nil, until the sequencer has answered.
	current domain.Revision
	bounds  []domain.Revision
	// timer runs the hedge, and then the fallback.
	timer *eventloop.Timer
}

func (b *batch) listKeyHashes() []sequencer.KeyHash {
	hashes := make([]sequencer.KeyHash, len(b.reads))
	for index := range b.reads {
		hashes[index] = sequencer.HashKey(b.reads[index].key)
	}
	return hashes
}

func (b *batch) visitOpenReads(visit func(index int, open *read)) {
	for index := range b.reads {
		if b.reads[index].done != nil {
			visit(index, &b.reads[index])
		}
	}
}

// addRequest asks node for a read: at the current revision if that is known, and otherwise for a replica read.
func (b *batch) addRequest(node domain.NodeID, index int) {
	key := wire.ReplicaReadKey{Index: index, Shard: b.reads[index].window.shard, Key: b.reads[index].key}
	if b.current != 0 {
		key.MinClosed = getMinClosed(b.current, b.bounds[index])
	}
	b.reader.requests.addKey(node, key)
}

func (b *batch) sendRequests() {
	b.reader.requests.flushRequests(func(node domain.NodeID, keys []wire.ReplicaReadKey) {
		b.reader.sources.sendRequest(node, &wire.ReplicaReadRequest{ReplicaReadHeader: wire.ReplicaReadHeader{Batch: b.id, Revision: b.current}, Keys: keys})
	})
}

func (b *batch) requestReplicaReads() {
	var hedgeDelay time.Duration
	b.visitOpenReads(func(index int, open *read) {
		sources := b.reader.sources.selectSources(open.window.shard, b.startTime)
		open.source, hedgeDelay = sources.first, max(hedgeDelay, sources.hedgeDelay)
		b.addRequest(open.source, index)
	})
	b.sendRequests()
	b.timer = b.reader.loop.RunAfter(hedgeDelay, func() {
		b.hedgeReads()
		b.scheduleFallback(max(fallbackFactor*hedgeDelay, minFallbackDelay), true)
	})
}

// scheduleFallback passes the open reads to the leaders after delay. If canExtend is set, the reads of a shard that has been
// busy since the batch started get a second delay: a replica is probably reading them, and the leader would refuse many retries.
func (b *batch) scheduleFallback(delay time.Duration, canExtend bool) {
	b.timer = b.reader.loop.RunAfter(delay, func() {
		b.visitOpenReads(func(_ int, open *read) {
			if !canExtend || open.window.lastBusyTime <= b.startTime {
				b.passToLeader(open)
			}
		})
		if b.openCount > 0 {
			b.scheduleFallback(delay, false)
		}
	})
}

// hedgeReads omits the shards with a backlog, whose capacity the duplicates would take.
func (b *batch) hedgeReads() {
	now := b.reader.loop.GetTime()
	b.visitOpenReads(func(index int, open *read) {
		if !open.hasReplicaRead && open.window.waiting.IsEmpty() {
			b.reader.statistics.HedgeCount++
			b.addRequest(b.reader.sources.selectSources(open.window.shard, now).getOtherNode(open.source), index)
		}
	})
	b.sendRequests()
}

func (b *batch) handleBounds(current domain.Revision, bounds []domain.Revision) {
	b.current, b.bounds = current, bounds
	if stale := b.reader.staleCopy.GetValue(); stale != nil {
		b.applyStaleCopy(stale)
	}
	b.visitOpenReads(func(index int, open *read) {
		if open.hasReplicaRead {
			b.validateReplicaRead(index)
		}
	})
	b.sendRequests()
	b.releaseReads()
}

func (b *batch) handleReply(node domain.NodeID, reply *wire.ReplicaReadReply) {
	for position := range reply.Reads {
		answer := &reply.Reads[position]
		if answer.Index < 0 || answer.Index >= len(b.reads) || b.reads[answer.Index].done == nil {
			continue
		}
		version := answer.KeyValue
		version.Key = b.reads[answer.Index].key
		switch open := &b.reads[answer.Index]; {
		case answer.Outcome == wire.ReplicaReadTooLarge:
			b.reader.statistics.LeaderCount++
			b.reader.large.readKey(open.key, b.closeRead(open))
		case answer.Outcome == wire.ReplicaReadBusy:
			b.reader.sources.recordRefusal(open.window.shard, node, busyLifetime)
			b.returnToWindow(open)
		case answer.Outcome != wire.ReplicaReadOK, !b.reader.loop.ValueVerifier.IsVersionIntact(&version):
			if answer.Outcome == wire.ReplicaReadRefused {
				b.reader.sources.recordRefusal(open.window.shard, node, refusalLifetime)
			}
			b.passToLeader(open)
		case reply.Revision != 0:
			if failpoint.IsEnabled("reread-used-as-copy") {
				b.reader.InjectStaleCopy(open.key, b.current, answer.KeyValue)
			}
			b.reader.statistics.RereadCount++
			open.reply.KeyValue = answer.KeyValue
			b.answerRead(open)
		case !open.hasReplicaRead:
			open.hasReplicaRead, open.source, open.closed, open.reply.KeyValue = true, node, answer.Closed, answer.KeyValue
			if b.current != 0 {
				b.validateReplicaRead(answer.Index)
			}
		}
	}
	b.sendRequests()
	b.releaseReads()
}

// releaseReads passes the memory of a finished batch to a later one.
func (b *batch) releaseReads() {
	if r := b.reader; b.openCount == 0 && b.reads != nil && len(r.freeReads) < maxFreeBatchCount {
		clear(b.reads)
		r.freeReads, b.reads = append(r.freeReads, b.reads[:0]), nil
	}
}

func (b *batch) validateReplicaRead(index int) {
	open := &b.reads[index]
	if open.isReplicaReadCurrent(b.current, b.bounds[index]) {
		b.reader.statistics.ReplicaReadCount++
		b.answerRead(open)
		return
	}
	// The leader is the first to have a write. The source must close a later revision too, or on an idle
	// shard its replica reads would stay invalid.
	b.addRequest(open.source, index)
	if leader := b.reader.leaders.GetKnownLeader(open.window.shard); leader != open.source {
		b.addRequest(leader, index)
	}
}

func (b *batch) answerRead(open *read) {
	open.reply.Revision = b.current
	if open.reply.KeyValue.IsLive() {
		open.reply.KeyValue.Key = open.key
	}
	b.closeRead(open)(&open.reply)
}

func (b *batch) passToLeader(open *read) {
	b.reader.readFromLeader(open.key, open.waitTime, b.closeRead(open))
}

func (b *batch) returnToWindow(open *read) {
	open.window.returnRead(open.key, b.startTime-open.waitTime, b.removeRead(open))
}

// closeRead returns the callback of open, which the caller must complete.
func (b *batch) closeRead(open *read) func(*wire.ReadReply) {
	open.window.releaseRead(b.reader.loop.GetTime() - b.startTime)
	return b.removeRead(open)
}

// removeRead is closeRead for a read that keeps its slot in the window.
func (b *batch) removeRead(open *read) func(*wire.ReadReply) {
	done := open.done
	open.done = nil
	b.openCount--
	if b.openCount == 0 {
		b.timer.Stop()
		delete(b.reader.batches, b.id)
		b.reader.statistics.BatchTimes.AddDuration(b.reader.loop.GetTime() - b.startTime)
	}
	return done
}
