package rangedelete

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// No deletion starts while another is younger than exclusiveDuration, or than typeExclusiveDuration if one list of
	// a type can cover both. The limits keep a large deletion, or an unreachable shard, from blocking all others.
	exclusiveDuration, typeExclusiveDuration = 500 * time.Millisecond, 10 * time.Second
	// After the end of a deletion, the next waits for its duration over gapDivisor, up to maxGap.
	gapDivisor, maxGap = 8, 500 * time.Millisecond
)

// pacer separates deletions in time. Overlapping or adjacent ones would leave no revision that is inside none of them,
// which a list of all their keys needs.
type pacer struct {
	// startTimes holds when the view first showed each unfinished deletion.
	startTimes map[uint64]time.Duration
	gapEnd     time.Duration
}

// observeState must be called for each state of the view.
func (p *pacer) observeState(state *cluster.State, now time.Duration) {
	maps.DeleteFunc(p.startTimes, func(id uint64, startTime time.Duration) bool {
		isFinished := state.FindDeletion(id) == nil
		if isFinished {
			p.gapEnd = max(p.gapEnd, now+min((now-startTime)/gapDivisor, maxGap))
		}
		return isFinished
	})
	for _, deletion := range state.Deletions {
		if _, isKnown := p.startTimes[deletion.ID]; !isKnown {
			p.startTimes[deletion.ID] = now
		}
	}
}

// canStart reports whether a deletion of span may start now.
func (p *pacer) canStart(state *cluster.State, span keyspace.Span, now time.Duration) bool {
	layout := state.GetLayout()
	typeSpan := keyspace.NewPrefixSpan(layout.FindSpanScope(span).Type)
	return now >= p.gapEnd && !slices.ContainsFunc(state.Deletions, func(other cluster.Deletion) bool {
		age := now - p.startTimes[other.ID]
		return age < exclusiveDuration || age < typeExclusiveDuration && other.Phase != cluster.DeletionAborted && other.Span.Overlaps(typeSpan)
	})
}
