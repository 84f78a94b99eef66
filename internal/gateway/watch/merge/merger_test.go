package merge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const shardCount, lastRevision = 3, 200

// listEvents returns the events of shard in (after, through]. The shards take the revisions in turn.
func listEvents(shard int, after, through domain.Revision) (events []Event) {
	for revision := after + 1; revision <= through; revision++ {
		if int(revision)%shardCount == shard {
			events = append(events, NewEvent(domain.Event{Current: domain.KeyValue{ModRevision: revision}}))
		}
	}
	return events
}

// applyRandomStep delivers or loses a feed update, reads or splits a gap, or discards events.
func applyRandomStep(random *rand.Rand, shard int, input *Input, feedThrough *domain.Revision) {
	width := domain.Revision(1 + random.IntN(10))
	switch step := random.IntN(20); {
	case step < 8:
		through := min(*feedThrough+width, lastRevision)
		if step < 2 {
			input.AddGap(through)
		} else {
			for _, event := range listEvents(shard, *feedThrough, through) {
				input.AddFeedEvent(event)
			}
		}
		*feedThrough = through
	case step < 10:
		if input.LeaveFeed(); step == 8 {
			input.DiscardEvents()
		} else {
			input.DiscardEventsAbove(input.merger.Log.Through + width - 1)
		}
		input.FollowFeed(feedThrough)
	case len(input.gaps) > 0:
		index := random.IntN(len(input.gaps))
		gap := input.gaps[index]
		if through := min(gap.After+width, gap.Through); step < 12 && through < gap.Through {
			input.SplitGap(index, through)
		} else {
			input.FillGap(gap, listEvents(shard, gap.After, through), through)
		}
	}
}

func TestLogIsOrderedAndCompleteAndMemoryDrains(t *testing.T) {
	for seed := range uint64(100) {
		random, budget := rand.New(rand.NewPCG(seed, 0)), flowcontrol.NewBudget(flowcontrol.Unlimited)
		merger := NewPool(budget).NewMerger(0)
		var inputs []*Input
		var feedRevisions [shardCount]domain.Revision
		for shard := range shardCount {
			inputs = append(inputs, new(merger.NewInput()))
			inputs[shard].FollowFeed(&feedRevisions[shard])
		}
		merger.SetInputs(inputs)
		for range 5000 {
			shard := random.IntN(shardCount)
			applyRandomStep(random, shard, inputs[shard], &feedRevisions[shard])
			if merger.ExtendLog() {
				require.Len(t, merger.Log.Events, int(merger.Log.Through), "seed %d", seed)
				require.Equal(t, merger.GetSize(), budget.GetUsed(), "seed %d", seed)
			}
		}
		require.Len(t, merger.Log.Events, lastRevision, "seed %d", seed)
		for index := range lastRevision {
			require.EqualValues(t, index+1, merger.Log.GetRevision(index), "seed %d", seed)
		}
		merger.SetInputs(nil)
		merger.Close()
		require.Zero(t, budget.GetUsed(), "seed %d", seed)
	}
}

func TestManyInputsDoNotRetainTheArraysOfABacklog(t *testing.T) {
	pool := NewPool(flowcontrol.NewBudget(flowcontrol.Unlimited))
	mergers := make([]*Merger, 2000)
	for index := range mergers {
		mergers[index] = pool.NewMerger(0)
	}
	input := mergers[0].NewInput()
	mergers[0].SetInputs([]*Input{&input})
	input.AddGap(lastRevision)
	input.FillGap(input.gaps[0], listEvents(0, 0, lastRevision), lastRevision)
	require.True(t, mergers[0].ExtendLog())
	require.Zero(t, cap(input.unmerged.events))
}

func TestFilterDoesNotVisitDiscardedEvents(t *testing.T) {
	for _, skipsPuts := range []bool{false, true} {
		var log Log
		for index := range 12 {
			log.AppendEvent(NewEvent(domain.Event{Current: domain.KeyValue{ModRevision: domain.Revision(1 + index/2), Version: int64(index % 2)}}))
		}
		log.trimToOffset(1)
		require.Len(t, slices.Concat(log.puts, log.deletes), 10)
		for index, event := range log.Events {
			if index > 2 && index < 7 && event.Current.IsLive() == skipsPuts {
				log.Events[index] = nil // A visit would panic.
			}
		}
		var revisions []domain.Revision
		for _, event := range log.SelectEvents(2, 8, skipsPuts, !skipsPuts) {
			require.NotEqual(t, skipsPuts, event.Current.IsLive())
			revisions = append(revisions, event.Current.ModRevision)
		}
		require.Equal(t, []domain.Revision{3, 4, 5}, revisions)
		require.Empty(t, log.SelectEvents(2, 8, true, true))
	}
}
