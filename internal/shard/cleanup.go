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
	minDiscardLimit = 64
	maxDiscardLimit = 1024
	discardInterval = 5 * time.Millisecond
)

// backgroundState tracks the leader's expiry and compaction. Each has one step in flight.
type backgroundState struct {
	// expiryCount is the number of unfinished expiries, or one while they are being listed.
	expiryCount      int
	hasMoreExpiries  bool
	isDiscarding     bool
	undiscardedCount int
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

func (l *leader) startDiscard() {
	revision := l.service.view.GetState().CompactRevision
	if l.isDiscarding || l.state.Move.ID != 0 {
		return
	}
	if revision <= l.state.DiscardedRevision {
		l.undiscardedCount = 0
		return
	}
	// No write below the compaction revision may follow the discard in the log.
	if revision > l.closed {
		l.demandRound(revision)
		return
	}
	step := &discardCommand{CompactRevision: revision, Limit: min(minDiscardLimit+2*l.undiscardedCount, maxDiscardLimit)}
	if l.undiscardedCount == 0 && !l.service.pacer.isBusy() {
		step.Limit = maxDiscardLimit
	}
	l.undiscardedCount = 0
	l.isDiscarding = l.propose(step, func(*applyResult) {
		l.loop.RunAfter(discardInterval, func() {
			if l.isDiscarding = false; !l.hasResigned {
				l.startDiscard()
			}
		})
	})
}
