package rangedelete

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

const (
	// No deletion starts while another is younger than exclusiveDuration.
	exclusiveDuration = 500 * time.Millisecond
	// After the end of a deletion, the next waits for its duration over gapDivisor, up to maxGap.
	gapDivisor, maxGap = 8, 500 * time.Millisecond
	// A deletion that has lasted longDuration was no short one, whatever its number of keys.
	longDuration = shardclient.RequestTimeout / 4
	// stallTimeout is the time without a deleted key after which the lists across a deletion have failed anyway.
	stallTimeout = shardclient.RequestTimeout
)

// pacer separates deletions in time. A list across several needs a revision that is inside none of them, and a chain
// of overlapping deletions would leave none. A list therefore waits for at most one long deletion and one short one:
//
//   - A long deletion starts only while no other is active.
//   - A short one may also start beside those that began without another. It prolongs their hidden interval only once, since none starts beside it.
//
// A deletion that is aborted or stalled is not active, so that an unreachable shard blocks no deletion on the others.
// Each gateway decides by its own view. That affects only timing.
type pacer struct {
	deletions map[uint64]*observedDeletion
	gapEnd    time.Duration
	// isShardDown reports whether a shard has not answered for longer than an election takes.
	isShardDown func(domain.ShardID) bool
}

// observedDeletion is an unfinished deletion.
type observedDeletion struct {
	// startTime is when the view first showed it. isOverlapping is set if an earlier deletion was active then, or one
	// of longDuration has ended since.
	startTime     time.Duration
	isOverlapping bool
	// minKeyCount is the lowest count of its span so far, and progressTime the last time at which that fell.
	minKeyCount  int64
	progressTime time.Duration
	// countTime is when the last count ended. Keys are counted only while another deletion waits.
	countTime  time.Duration
	isCounting bool
}

// observeState must be called for each state of the view.
func (p *pacer) observeState(state *cluster.State, now time.Duration) {
	hasLongEnded := false
	maps.DeleteFunc(p.deletions, func(id uint64, observed *observedDeletion) bool {
		isFinished := state.FindDeletion(id) == nil
		if isFinished {
			p.gapEnd = max(p.gapEnd, now+min((now-observed.startTime)/gapDivisor, maxGap))
			hasLongEnded = hasLongEnded || now-observed.startTime >= longDuration
		}
		return isFinished
	})
	for index, deletion := range state.Deletions {
		if observed := p.deletions[deletion.ID]; observed != nil {
			observed.isOverlapping = observed.isOverlapping || hasLongEnded
			continue
		}
		// Two gateways can start theirs at once.
		isOverlapping := slices.ContainsFunc(state.Deletions[:index], func(earlier cluster.Deletion) bool {
			return now-p.deletions[earlier.ID].startTime >= exclusiveDuration/2 && p.isActive(&earlier)
		})
		p.deletions[deletion.ID] = &observedDeletion{startTime: now, isOverlapping: isOverlapping, minKeyCount: math.MaxInt64, progressTime: now, countTime: now}
	}
}

func (p *pacer) isActive(deletion *cluster.Deletion) bool {
	observed := p.deletions[deletion.ID]
	return deletion.Phase != cluster.DeletionAborted && observed.countTime-observed.progressTime < stallTimeout &&
		!slices.ContainsFunc(deletion.PendingShards, p.isShardDown)
}

// recordCount takes the number of keys that remain, or math.MaxInt64 if the count has failed.
func (o *observedDeletion) recordCount(keyCount int64, now time.Duration) {
	if o.isCounting, o.countTime = false, now; keyCount < o.minKeyCount {
		o.minKeyCount, o.progressTime = keyCount, now
	}
}

// canStart reports whether a deletion may start now.
func (p *pacer) canStart(state *cluster.State, isShort bool, now time.Duration) bool {
	return now >= p.gapEnd && !slices.ContainsFunc(state.Deletions, func(other cluster.Deletion) bool {
		observed := p.deletions[other.ID]
		return now-observed.startTime < exclusiveDuration || (!isShort || observed.isOverlapping) && p.isActive(&other)
	})
}
