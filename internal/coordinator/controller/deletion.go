package controller

import (
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// deletionDecisionTimeout is how long a range deletion stays fenced if its gateway does not decide it.
	// decisionRoundTripCount allows for slow links.
	deletionDecisionTimeout, decisionRoundTripCount = 5 * time.Second, 16
	// Links that are slow only for the gateway add at most maxGatewayAllowance, since all other gateways hold the range meanwhile.
	// The gateway needs minDecisionRoundTripCount for its decision.
	maxGatewayAllowance, minDecisionRoundTripCount = 2 * time.Second, 3
	// inheritedDecisionTimeout replaces it for a deletion of an earlier term, which may have waited for long already.
	inheritedDecisionTimeout = time.Second
	// deletionProgressTimeout is how long the finished shards of a deletion wait for one that deletes no key. It allows
	// for an election, and progressRoundTripCount for slow links.
	deletionProgressTimeout, progressRoundTripCount = 3 * time.Second, 8
	// noProgressDeadline is the deadline of a shard that has finished.
	noProgressDeadline = time.Duration(math.MaxInt64)
)

// deletionController ends the range deletions that gateways have started.
type deletionController struct {
	*monitor.Term
	// startVersion is the catalog version at the start of the term.
	startVersion uint64
	steps        eventloop.TaskSet[deletionStepKey]
	// progressDeadlines holds when the shard of each running step counts as stalled.
	progressDeadlines map[deletionStepKey]time.Duration
	shardFinished     eventloop.Signal
}

// deletionStepKey identifies a task of a deletion. shard is zero while the deletion is undecided.
type deletionStepKey struct {
	id    uint64
	shard domain.ShardID
}

func listDeletionSteps(state *cluster.State) (keys []deletionStepKey) {
	for _, deletion := range state.Deletions {
		if deletion.Phase == cluster.DeletionFencing {
			keys = append(keys, deletionStepKey{id: deletion.ID})
			continue
		}
		for _, shard := range deletion.PendingShards {
			// The deletion also covers the keys that a recovery writes from a backup.
			// A catalog recovery can leave a shard several deletions, and the shard ignores an ID below its last one.
			if state.FindShardFill(shard) == nil && !slices.ContainsFunc(keys, func(key deletionStepKey) bool { return key.shard == shard }) {
				keys = append(keys, deletionStepKey{deletion.ID, shard})
			}
		}
	}
	return keys
}

func (c *deletionController) synchronizeTasks(state *cluster.State) {
	c.steps.Synchronize(c.Loop, listDeletionSteps(state), func(task *eventloop.Task, key deletionStepKey) {
		var command catalogstate.Command = catalogstate.DecideDeletion{ID: key.id}
		if key.shard == 0 {
			task.Sleep(c.getDecisionTimeout(state.FindDeletion(key.id)))
		} else {
			defer delete(c.progressDeadlines, key)
			c.finishDeletion(task, state.FindDeletion(key.id), key.shard)
			c.waitForOtherShards(task, key.id)
			command = catalogstate.FinishDeletion{ID: key.id, Shard: key.shard}
		}
		c.CommitCommand(task, command)
	})
}

// getRoundTrip is Deletion.RoundTrip as the controller measures it.
func (c *deletionController) getRoundTrip(deletion *cluster.Deletion) time.Duration {
	return health.GetSpanRoundTrip(c.Loop, c.View.GetState(), deletion.Span.Span, c.Shards.GetKnownLeader)
}

// getDecisionTimeout returns zero if the gateway is too distant to decide in time.
func (c *deletionController) getDecisionTimeout(deletion *cluster.Deletion) time.Duration {
	allowance := min(decisionRoundTripCount*deletion.RoundTrip, max(maxGatewayAllowance, decisionRoundTripCount*c.getRoundTrip(deletion)))
	switch {
	case minDecisionRoundTripCount*deletion.RoundTrip > deletionDecisionTimeout+allowance:
		return 0
	case deletion.ID <= c.startVersion:
		return inheritedDecisionTimeout + allowance
	}
	return deletionDecisionTimeout + allowance
}

// finishDeletion repeats the decision to shard until that has lifted its fence.
func (c *deletionController) finishDeletion(task *eventloop.Task, deletion *cluster.Deletion, shard domain.ShardID) {
	request := &wire.DeletionRequest{Target: wire.Target{Shard: shard}, Step: wire.DeletionAbort, ID: deletion.ID}
	if deletion.Phase == cluster.DeletionCommitted {
		request.Step, request.Span, request.Revision = wire.DeletionCommit, deletion.Span.Span, deletion.Revision
	}
	timeout := deletionProgressTimeout + progressRoundTripCount*c.getRoundTrip(deletion)
	key, keyCount := deletionStepKey{deletion.ID, shard}, int64(0)
	c.progressDeadlines[key] = c.Loop.GetTime() + timeout
	task.RunWithRetry(func() bool {
		reply, ok := c.Shards.CallLeader(task, request, unreachableTimeout).(*wire.DeletionReply)
		if ok && reply.KeyCount != keyCount {
			keyCount, c.progressDeadlines[key] = reply.KeyCount, c.Loop.GetTime()+timeout
		}
		return ok && reply.IsFinished
	})
	c.progressDeadlines[key] = noProgressDeadline
	c.shardFinished.Broadcast()
}

// waitForOtherShards returns once all shards of a committed deletion have finished, or one has stalled or has no running step.
// Gateways hold the span's writes meanwhile, so that those follow the revision of the response. The deleting gateway verifies that.
func (c *deletionController) waitForOtherShards(task *eventloop.Task, id uint64) {
	for {
		deletion, deadline := c.View.GetState().FindDeletion(id), noProgressDeadline
		if deletion == nil || deletion.Phase != cluster.DeletionCommitted {
			return
		}
		for _, shard := range deletion.PendingShards {
			deadline = min(deadline, c.progressDeadlines[deletionStepKey{id, shard}])
		}
		now := c.Loop.GetTime()
		if deadline == noProgressDeadline || deadline <= now {
			return
		}
		c.shardFinished.Wait(task, deadline-now)
	}
}
