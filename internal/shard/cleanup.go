package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// clockInterval bounds the elapsed time that an election can lose while keys have a TTL.
	clockInterval   = 500 * time.Millisecond
	expiryBatchSize = 256
	// A discard step covers minDiscardLimit versions plus twice the writes since the last step,
	// so discarding outpaces any write rate without bursts that delay writes. Without such writes
	// it covers maxDiscardLimit.
	minDiscardLimit    = 128
	maxDiscardLimit    = 1024
	minDiscardInterval = 2 * time.Millisecond
	maxDiscardInterval = 15 * time.Millisecond
)

// backgroundState tracks the leader's expiry and compaction. Each has one step in flight.
type backgroundState struct {
	// expiryCount is the number of unfinished expiries, or one while they are being listed.
	expiryCount      int
	hasMoreExpiries  bool
	isDiscarding     bool
	undiscardedCount int
	// isDiscardQueued is true while the step waits for a round.
	isDiscardQueued bool
}

// startExpiry turns overdue keys into deletes that are conditional on their revision.
func (l *leader) startExpiry() {
	if l.expiryCount > 0 || l.isIngesting() || !l.store.HasDeadlines() {
		return
	}
	if l.loop.GetTime()-l.proposalTime >= clockInterval {
		l.propose(&writesCommand{}, func(*applyResult) {})
	}
	var expired []wire.KeyValue
	owned, elapsed := l.state.ownership, l.getElapsed()
	l.expiryCount = 1
	l.readInBackground(func() (err error) {
		expired, err = l.store.ListExpired(elapsed, expiryBatchSize, func(key string) bool { return owned.canAccessKey(key, anyRoutingVersion) })
		return err
	}, func(isValid bool) {
		if l.expiryCount = 0; !isValid || l.hasResigned {
			return
		}
		l.expiryCount, l.hasMoreExpiries = len(expired), len(expired) == expiryBatchSize
		for _, version := range expired {
			l.enqueueWrite(&attempt{write: &wire.Write{
				Key: version.Key, Mutation: wire.MutationDelete, RoutingVersion: anyRoutingVersion,
				Compares: []wire.Compare{{Field: wire.CompareModRevision, Operand: int64(version.ModRevision)}},
			}})
		}
	})
}

func (l *leader) finishExpiry() {
	if l.expiryCount--; l.expiryCount == 0 && l.hasMoreExpiries {
		l.startExpiry()
	}
}

// findDiscardRevision returns the compaction revision if a step may discard below it now, or zero.
func (l *leader) findDiscardRevision() wire.Revision {
	revision := l.service.view.GetState().GetShardCompactRevision(l.group.Shard)
	switch {
	case l.state.Move.ID != 0 || l.isIngesting():
	case revision <= l.state.DiscardedRevision:
		l.undiscardedCount = 0
	case revision > l.closed:
		// No write below the compaction revision may follow the discard in the log.
		l.demandRound(revision)
	default:
		return revision
	}
	return 0
}

// startDiscard asks the next round for a discard step, which then shares its packets and its fsync.
func (l *leader) startDiscard() {
	if !l.isDiscarding && l.findDiscardRevision() != 0 {
		l.isDiscarding, l.isDiscardQueued = true, true
		l.requestRound()
	}
}

func (l *leader) proposeDiscard() {
	l.isDiscarding, l.isDiscardQueued = false, false
	step := &discardCommand{CompactRevision: l.findDiscardRevision(), Limit: min(minDiscardLimit+2*l.undiscardedCount, maxDiscardLimit)}
	if step.CompactRevision == 0 {
		return
	}
	if l.undiscardedCount == 0 && !l.service.pacer.isBusy() {
		step.Limit = maxDiscardLimit
	}
	// Small steps are spaced further apart, because each rewrites the marks of the scopes that it covers.
	interval := maxDiscardInterval
	if step.Limit == maxDiscardLimit {
		interval = minDiscardInterval
	}
	l.undiscardedCount = 0
	l.isDiscarding = l.propose(step, func(*applyResult) {
		l.loop.RunAfter(interval, func() {
			if l.isDiscarding = false; !l.hasResigned {
				l.startDiscard()
			}
		})
	})
}
