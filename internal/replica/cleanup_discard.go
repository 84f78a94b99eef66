package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// A periodic step covers minDiscardLimit versions plus one per credit. On an idle node it
	// covers maxDiscardLimit. Every maxDiscardLimit credits that accumulate sooner start an additional step.
	minDiscardLimit = 128
	maxDiscardLimit = 1024
	// Small steps are spaced further apart, because each rewrites the watermarks of the scopes that it covers.
	idleDiscardInterval = 2 * time.Millisecond
	busyDiscardInterval = 15 * time.Millisecond
)

// discarder proposes the steps that delete a shard's compacted history. They follow the entries of a
// round, and share its packets and its fsync.
type discarder struct {
	*cleanupEnvironment
	// hasPeriodicStep is true from the request of a periodic step until the interval after it has passed.
	// isStepDue is true while that step waits for a round.
	hasPeriodicStep, isStepDue bool
	// creditCount is the number of credits that no step has used.
	creditCount int
}

// findRevision returns the compaction revision if a step may discard below it now, or zero.
func (d *discarder) findRevision() domain.Revision {
	revision := d.replica.getCompactRevision()
	switch {
	case d.state.Move.ID != 0 || revision <= d.state.DiscardedRevision:
		return 0
	case revision > *d.closed:
		// No write below the compaction revision may follow the discard in the log.
		d.rounds.demandRound(revision)
		return 0
	default:
		return revision
	}
}

// getCompactRevision returns zero between the finish of an ingest and its seal, which needs a log without unapplied entries.
func (r *replica) getCompactRevision() domain.Revision {
	switch catalog := r.service.view.GetState(); {
	case !r.isIngesting():
		return catalog.GetShardCompactRevision(r.group.Shard)
	case catalog.IsIngesting && r.state.hasOnlyIngestedData():
		return r.state.CompleteRevision
	}
	return 0
}

func (d *discarder) requestPeriodicStep() {
	if !d.hasPeriodicStep && !d.proposals.hasResigned && d.findRevision() != 0 {
		d.hasPeriodicStep, d.isStepDue = true, true
		d.rounds.requestRound()
	}
}

// proposeSteps proposes the steps of a round whose writes grant creditCount credits.
func (d *discarder) proposeSteps(creditCount int) {
	if !d.hasPeriodicStep {
		return
	}
	revision := d.findRevision()
	if revision == 0 {
		d.hasPeriodicStep, d.isStepDue, d.creditCount = !d.isStepDue, false, 0
		return
	}
	d.creditCount += creditCount
	isIdle := d.creditCount == 0 && !d.requests.isBusy()
	for ; d.creditCount >= maxDiscardLimit; d.creditCount -= maxDiscardLimit {
		d.proposals.propose(d.newStep(revision, maxDiscardLimit), func(*applyResult) {})
	}
	switch {
	case !d.isStepDue:
	case isIdle:
		d.proposePeriodicStep(d.newStep(revision, maxDiscardLimit), idleDiscardInterval)
	default:
		d.proposePeriodicStep(d.newStep(revision, minDiscardLimit+d.creditCount), busyDiscardInterval)
	}
}

func (d *discarder) newStep(revision domain.Revision, limit int) *discardCommand {
	return &discardCommand{CompactRevision: revision, Limit: limit, TracksUntypedKeys: true}
}

func (d *discarder) proposePeriodicStep(step *discardCommand, interval time.Duration) {
	d.isStepDue, d.creditCount = false, 0
	d.hasPeriodicStep = d.proposals.propose(step, func(*applyResult) {
		d.loop.RunAfter(interval, func() {
			d.hasPeriodicStep = false
			d.requestPeriodicStep()
		})
	})
}
