package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// clockInterval bounds the elapsed time that an election can lose while keys have a TTL.
	clockInterval = 500 * time.Millisecond
	// The window doubles on each tick at which keys are overdue by more than toleratedExpiryLag and the
	// leader has spent less than maxExpiryUtilization of the time applying entries. Otherwise it halves.
	minExpiryWindow      = 256
	maxExpiryWindow      = 8192
	toleratedExpiryLag   = 3 * tickInterval / 2
	maxExpiryUtilization = 0.7
	// expiryRoundCount is the number of rounds over which a window is spread, so that writes pass in between.
	expiryRoundCount = 2
	// A listing holds listingWindowCount windows plus one key per credit, up to maxListingLength keys.
	listingWindowCount = 4
	maxListingLength   = 1 << 16
	// The bytes by which its keys exceed shortKeyBytes may add up to minListingBytes plus those of the writes that
	// granted the credits, up to maxListingBytes.
	shortKeyBytes                    = 128
	minListingBytes, maxListingBytes = 1 << 20, 8 << 20
)

// expirer turns a leader's overdue keys into deletes that are conditional on their revision. It lists
// the next keys only after all deletes of the last listing have finished, so it lists no key twice.
type expirer struct {
	*cleanupEnvironment
	isListing bool
	// listed are the keys of the last listing that have no delete yet.
	listed []domain.KeyValue
	// listingTime is when the last listing began. isTruncated reports that it omitted overdue keys.
	listingTime time.Duration
	isTruncated bool
	// creditCount is the number of credits granted since the last listing, and creditBytes their excess key bytes.
	creditCount, creditBytes int
	// pendingCount is the number of unfinished deletes. Only credits take it above window.
	pendingCount, window int
	// Every key that was overdue at caughtUpTime has been deleted.
	caughtUpTime time.Duration
	// applyDuration is the group's at the last tick.
	applyDuration time.Duration
}

func (a *attempt) isInternal() bool { return a.done != nil }

// newInternalDelete returns the leader's own delete of version, which fails if the key has changed.
func newInternalDelete(version domain.KeyValue, done func(*wire.WriteReply)) *attempt {
	return &attempt{done: done, write: &wire.Write{
		Key: version.Key, Mutation: wire.MutationDelete, RoutingVersion: anyRoutingVersion,
		Compares: []wire.Compare{{Field: wire.CompareModRevision, Operand: int64(version.ModRevision)}},
	}}
}

func getExcessKeyBytes(key string) int { return max(len(key)-shortKeyBytes, 0) }

// getLag returns an upper bound on how long a key has been overdue in this term.
func (e *expirer) getLag() time.Duration { return e.loop.GetTime() - e.caughtUpTime }

func (e *expirer) isIdle() bool { return !e.isListing && len(e.listed) == 0 && e.pendingCount == 0 }

func (e *expirer) tick() {
	e.adjustWindow()
	// The seal of an ingest waits for a log without unapplied entries.
	mayDelaySeal := e.replica.isIngesting() && len(e.proposals.unapplied) > 0
	if e.store.HasDeadlines() && e.loop.GetTime()-e.proposals.proposalTime >= clockInterval && !mayDelaySeal {
		e.proposals.propose(&writesCommand{}, func(*applyResult) {})
	}
	if e.replica.isIngesting() || !e.store.HasDeadlines() {
		e.caughtUpTime, e.creditCount, e.creditBytes = e.loop.GetTime(), 0, 0
		return
	}
	if e.isIdle() {
		e.listOverdueKeys()
	}
}

func (e *expirer) adjustWindow() {
	applyDuration := e.group.GetApplyDuration()
	utilization := float64(applyDuration-e.applyDuration) / float64(tickInterval)
	e.applyDuration = applyDuration
	if e.getLag() > toleratedExpiryLag && utilization < maxExpiryUtilization {
		e.window = min(2*e.window, maxExpiryWindow)
	} else {
		e.window = max(e.window/2, minExpiryWindow)
	}
}

func (e *expirer) listOverdueKeys() {
	owned, elapsed, limit := *e.state, e.proposals.getElapsed(), min(listingWindowCount*e.window+e.creditCount, maxListingLength)
	remainingBytes := min(minListingBytes+e.creditBytes, maxListingBytes)
	e.isListing, e.listingTime, e.creditCount, e.creditBytes = true, e.loop.GetTime(), 0, 0
	var overdue []domain.KeyValue
	isFull := func() bool { return len(overdue) >= limit || remainingBytes <= 0 }
	e.replica.readInBackground(func() error {
		return e.store.VisitExpired(elapsed, func(version domain.KeyValue) bool {
			if owned.canAccessKey(version.Key, anyRoutingVersion) {
				overdue, remainingBytes = append(overdue, version), remainingBytes-getExcessKeyBytes(version.Key)
			}
			return !isFull()
		})
	}, func(isValid bool) {
		e.isListing = false
		if isValid && !e.proposals.hasResigned {
			e.listed, e.isTruncated = overdue, isFull()
			e.advance()
		}
	})
}

// enqueueDeletes passes the next round creditCount deletes, and those that the window allows.
func (e *expirer) enqueueDeletes(creditCount int) {
	e.creditCount += creditCount
	allowedCount := min(max(e.window-e.pendingCount, 0), e.window/expiryRoundCount)
	count := min(creditCount+allowedCount, len(e.listed))
	for _, version := range e.listed[:count] {
		e.rounds.enqueueWrite(newInternalDelete(version, e.finishDelete))
	}
	e.listed, e.pendingCount = e.listed[count:], e.pendingCount+count
}

func (e *expirer) finishDelete(*wire.WriteReply) {
	e.pendingCount--
	e.advance()
}

func (e *expirer) advance() {
	switch {
	case len(e.listed) > 0:
		if e.window-e.pendingCount >= e.window/expiryRoundCount {
			e.enqueueDeletes(0)
		}
	case e.pendingCount > 0:
	case e.isTruncated && !e.replica.isIngesting():
		e.listOverdueKeys()
	default:
		e.listed, e.caughtUpTime = nil, e.listingTime
	}
}
