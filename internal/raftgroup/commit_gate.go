package raftgroup

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// attestationDelay, plus one tick of the loop, is how long a leader waits for a member that has kept up so far
// before it involves the witnesses. It affects only latency and load.
const attestationDelay = 2 * time.Millisecond

// Above maxImmediateReleaseCount withheld acknowledgements, those of one batch of events share a pass over all of them.
const maxImmediateReleaseCount = 64

// attester is implemented by witness.Attester.
type attester interface {
	IsAttested(witness.DurableLSN, witness.Waiter) bool
	RequestAttestation(witness.DurableLSN, witness.Waiter)
	IsReplaced(domain.ShardID) bool
}

// acknowledgement is a successful MsgAppResp. The LSN is that of the sender's disk, and covers the entry at index.
type acknowledgement struct {
	from  domain.ReplicaID
	index uint64
	lsn   witness.DurableLSN
}

// commitGate keeps a leader from committing an entry that the rollback of a disk could take from the majority.
//
// It withholds each acknowledgement from raft, the leader's own too, until one of these holds:
//
//   - Its LSN is attested. The sender then never votes without the entry.
//   - All members have acknowledged the entry. Every majority then has it on another disk too. Learners count,
//     since the log may already hold their promotion.
//   - The entry is committed.
type commitGate struct {
	loop     *eventloop.Loop
	core     *raftCore
	attester attester
	// isReleaseDeferred is true while ReleaseAttested waits for the end of the batch of events.
	isReleaseDeferred bool

	// The other fields belong to term.
	term uint64
	// latest holds the highest acknowledgement of each member's current incarnation.
	latest   map[domain.ReplicaID]acknowledgement
	withheld []withheldAcknowledgement
	timer    *eventloop.Timer
}

type withheldAcknowledgement struct {
	acknowledgement
	// requestTime is when the attestation of the LSN is requested at the latest.
	requestTime time.Duration
}

// stepMessage passes message to raft, now or later. The LSN is that of the sender's disk.
func (c *commitGate) stepMessage(message *raftpb.Message, lsn witness.DurableLSN) {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || !c.core.LeadsTerm(message.GetTerm()) {
		c.core.step(message)
		return
	}
	if c.term != message.GetTerm() {
		c.term, c.latest, c.withheld = message.GetTerm(), map[domain.ReplicaID]acknowledgement{}, nil
	}
	received := acknowledgement{from: domain.ReplicaID(message.GetFrom()), index: message.GetIndex(), lsn: lsn}
	previous := c.latest[received.from]
	if previous.lsn.Incarnation != lsn.Incarnation {
		c.withheld = slices.DeleteFunc(c.withheld, func(other withheldAcknowledgement) bool { return other.from == received.from })
	}
	if previous.lsn.Incarnation != lsn.Incarnation || previous.index < received.index {
		c.latest[received.from] = received
	}
	if !slices.ContainsFunc(c.withheld, func(other withheldAcknowledgement) bool {
		return other.from == received.from && other.index == received.index
	}) {
		c.withheld = append(c.withheld, withheldAcknowledgement{received, c.loop.GetTime() + attestationDelay + c.loop.GetTickInterval()})
	}
	if len(c.withheld) <= maxImmediateReleaseCount {
		c.ReleaseAttested()
	} else if !c.isReleaseDeferred {
		c.isReleaseDeferred = true
		c.loop.Defer(func() {
			c.isReleaseDeferred = false
			c.ReleaseAttested()
		})
	}
}

// getCommonIndex returns the highest index that all members have acknowledged.
func (c *commitGate) getCommonIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, members := range [][]domain.ReplicaID{c.core.applied.Voters, c.core.applied.Learners} {
		for _, id := range members {
			index = min(index, c.latest[id].index)
		}
	}
	return index
}

// getMajorityIndex returns the highest index that a majority of the voters has acknowledged.
func (c *commitGate) getMajorityIndex() uint64 {
	indexes := make([]uint64, 1, 8) // The zero stands for a group without voters.
	for _, id := range c.core.applied.Voters {
		indexes = append(indexes, c.latest[id].index)
	}
	slices.Sort(indexes)
	return indexes[len(indexes)/2]
}

// listSufficientIndexes returns the lowest withheld index of each member that is at or above majorityIndex.
// A later LSN of that member can share the request of the acknowledgement that completes its majority.
func (c *commitGate) listSufficientIndexes(majorityIndex uint64) map[domain.ReplicaID]uint64 {
	indexes := map[domain.ReplicaID]uint64{}
	for _, next := range c.withheld {
		if lowest, isKnown := indexes[next.from]; (!isKnown || next.index < lowest) && next.index >= majorityIndex {
			indexes[next.from] = next.index
		}
	}
	return indexes
}

// NeedsRecoveries implements witness.Waiter.
func (c *commitGate) NeedsRecoveries() bool { return c.core.Shard != domain.CatalogShard }

// ReleaseAttested implements witness.Waiter.
func (c *commitGate) ReleaseAttested() {
	if !c.core.LeadsTerm(c.term) || c.attester.IsReplaced(c.core.Shard) {
		c.withheld = nil
		return
	}
	commonIndex, commitIndex := c.getCommonIndex(), c.core.hardState.GetCommit()
	c.withheld = slices.DeleteFunc(c.withheld, func(next withheldAcknowledgement) bool {
		isSafe := next.index <= max(commonIndex, commitIndex) || failpoint.IsEnabled("commit-without-attestation") || c.attester.IsAttested(next.lsn, c)
		if isSafe {
			c.core.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(next.from)), Term: new(c.term), Index: new(next.index)})
		}
		return isSafe
	})
	// LSNs that wait for a majority of acknowledgements share one request.
	majorityIndex := c.getMajorityIndex()
	isDue := commonIndex < commitIndex && majorityIndex > commitIndex
	sufficientIndexes := c.listSufficientIndexes(majorityIndex)
	// The newest LSNs go first, since they cover the older ones.
	for _, next := range slices.Backward(c.withheld) {
		if sufficient, isKnown := sufficientIndexes[next.from]; isKnown && next.index > sufficient {
			continue
		}
		if delay := c.withheld[0].requestTime - c.loop.GetTime(); isDue || delay <= 0 {
			c.attester.RequestAttestation(next.lsn, c)
		} else if !c.timer.IsPending() {
			c.timer = c.loop.RunAfter(delay, c.ReleaseAttested)
		}
	}
}
