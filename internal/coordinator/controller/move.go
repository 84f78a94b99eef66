package controller

import (
	"fmt"
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// A move runs as up to three tasks, each derived from the move's record in the catalog:
//
//	copying:   prepare the source, let the destination catch up, fence, confirm, then decide
//	committed: activate the destination | release the source
//	aborted:   clear the destination    | unfence the source
//
// The decision is a compare-and-swap in the catalog. Its publication cancels the copying task and
// starts the other two, so no activate or unfence can precede it, whichever controller decided.

const (
	// unreachableTimeout is how long a move that has not fenced waits for a shard's leader.
	unreachableTimeout = 10 * time.Second
	// fenceTimeout bounds the fence step. It allows for an election on the source.
	fenceTimeout = 3 * time.Second
	// fenceCheckInterval is the period in which a copy looks for a late fence of a deposed controller.
	fenceCheckInterval = time.Second
	// confirmTimeout bounds how long a fenced source waits for a destination that makes no progress.
	confirmTimeout = 500 * time.Millisecond
	// maxConfirmDuration is when the wait ends regardless. An abort discards the whole copy.
	maxConfirmDuration = 2 * time.Second
	// stallTimeout is how long a copy may stand still, besides the throttle's delay for
	// maxChunkBytes.
	stallTimeout  = 30 * time.Second
	maxChunkBytes = 4 << 20
	// oversizedCopyLifetime is how long the size of a copy that did not fit is remembered.
	oversizedCopyLifetime = 10 * time.Minute
	// releaseDelay is how long the source keeps its copy while the destination has not activated.
	releaseDelay = 10 * time.Second

	// The source is fenced once the destination's lag, which adds to the pause, is at most
	// minAllowedLag. The limit rises by allowedLagStep with each poll, so that slow shards finish too.
	minAllowedLag   = 15 * time.Millisecond
	allowedLagStep  = 500 * time.Microsecond
	maxAllowedLag   = time.Second
	lagPollInterval = 10 * time.Millisecond
	// On slow links the limits follow the measured latency. A poll also raises the allowed lag by its
	// duration over slowPollDivisor, and the fence and the confirmation may each take a further latencyFactor times an earlier step.
	slowPollDivisor = 4
	latencyFactor   = 4
	// The confirmation needs a commit of the destination, so it may also take commitFactor times that of wire.StepReceive.
	commitFactor = 2

	minCopyPollInterval = 2 * time.Millisecond
	maxCopyPollInterval = 200 * time.Millisecond
)

// moveController drives the moves that the catalog has recorded, and owns their progress.
type moveController struct {
	monitor.Observer
	outages        *moveOutageMonitor
	bytesPerSecond int64
	moveSteps      eventloop.TaskSet[moveStepKey]
	moveProgress   map[domain.MoveID]int64
	// moveProgressTimes holds when each move last changed its phase or copied data.
	moveProgressTimes map[domain.MoveID]time.Duration
	// isFencing holds the undecided moves whose source this controller has asked to fence.
	isFencing   map[domain.MoveID]bool
	recentMoves []recentMove

	completedMoveCount, failedMoveCount uint64
}

func newMoveController(o monitor.Observer, outages *moveOutageMonitor, bytesPerSecond int64) *moveController {
	return &moveController{
		Observer: o, outages: outages, bytesPerSecond: bytesPerSecond,
		moveProgress: map[domain.MoveID]int64{}, moveProgressTimes: map[domain.MoveID]time.Duration{}, isFencing: map[domain.MoveID]bool{},
	}
}

// synchronizeTasks runs one task for each step that the moves of state need.
func (c *moveController) synchronizeTasks(state *cluster.State) {
	maps.DeleteFunc(c.moveProgressTimes, func(id domain.MoveID, _ time.Duration) bool { return state.FindMove(id) == nil })
	c.moveSteps.Synchronize(c.Loop, listMoveSteps(state), c.runMoveStep)
}

// moveStepKey identifies a task of a move. shard is zero while the move is copying.
type moveStepKey struct {
	move  domain.MoveID
	shard domain.ShardID
}

func listMoveSteps(state *cluster.State) []moveStepKey {
	var keys []moveStepKey
	for _, move := range state.Moves {
		if move.Phase == cluster.MoveCopying {
			keys = append(keys, moveStepKey{move: move.ID})
			continue
		}
		for _, shard := range []domain.ShardID{move.Destination, move.Source} {
			if move.IsActiveOn(shard) {
				keys = append(keys, moveStepKey{move.ID, shard})
			}
		}
	}
	return keys
}

func (c *moveController) runMoveStep(task *eventloop.Task, key moveStepKey) {
	move := *c.View.GetState().FindMove(key.move)
	c.moveProgressTimes[move.ID] = c.Loop.GetTime()
	if key.shard != 0 {
		c.finishMove(task, move, key.shard)
		return
	}
	defer delete(c.isFencing, move.ID)
	decision := catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveCommitted}
	if failure := c.copySpan(task, move); failure != nil {
		c.Loop.Logger.Warn("aborting a move", "move", move.ID, "span", move.Span.String(), "error", failure)
		c.Groups.ObserveShard(failure.shard).RecordMoveFailure(c.Loop.GetTime(), failure)
		decision.Phase = cluster.MoveAborted
		c.failedMoveCount++
	}
	c.CommitCommand(task, decision)
}

// MoveFailure is the reason to abort a move, attributed to one of its shards.
type moveFailure struct {
	shard  domain.ShardID
	move   domain.MoveID
	reason string
}

func (f *moveFailure) Error() string {
	return fmt.Sprintf("move %d was aborted because shard %d %s", f.move, f.shard, f.reason)
}

var stepNames = map[wire.MoveStep]string{
	wire.StepPrepare: "prepare", wire.StepReceive: "receive", wire.StepFence: "fence", wire.StepConfirm: "confirm",
	wire.StepActivate: "activate", wire.StepRelease: "release", wire.StepAbort: "abort",
}

// callMoveStep sends one step to the leader of shard. fence is zero except for wire.StepConfirm.
func (c *moveController) callMoveStep(task *eventloop.Task, move cluster.Move, shard domain.ShardID, step wire.MoveStep, fence domain.Revision,
	timeout time.Duration) (*wire.MoveReply, *moveFailure) {
	reply := c.Shards.CallLeader(task, &wire.MoveRequest{
		Target: wire.Target{Shard: shard}, Step: step, Move: move.ID, Span: move.Span, Source: move.Source,
		BytesPerSecond: c.bytesPerSecond, Fence: fence, RoutingVersion: move.RoutingVersion,
	}, timeout)
	moveReply, ok := reply.(*wire.MoveReply)
	switch {
	case !ok || moveReply.Status != wire.StatusOK:
		return nil, &moveFailure{shard, move.ID, fmt.Sprintf("answered step %q with %q", stepNames[step], reply.GetHeader().Status)}
	case moveReply.IsFinished && move.Phase == cluster.MoveCopying:
		return nil, &moveFailure{shard, move.ID, "had already finished it"}
	}
	return moveReply, nil
}

// copySpan returns nil once the source is fenced and the destination durably holds all its data.
func (c *moveController) copySpan(task *eventloop.Task, move cluster.Move) *moveFailure {
	defer delete(c.moveProgress, move.ID)
	for ; c.View.GetState().IsMoveBlockedByDeletion(&move); c.Changed.Wait(task, monitor.ReconcileInterval) {
		for _, shard := range []domain.ShardID{move.Source, move.Destination} {
			if c.outages.getOutage(shard) > unreachableTimeout {
				return &moveFailure{shard, move.ID, "had no leader"}
			}
		}
		c.moveProgressTimes[move.ID] = c.Loop.GetTime()
	}
	startTime := c.Loop.GetTime()
	source, failure := c.callMoveStep(task, move, move.Source, wire.StepPrepare, 0, c.outages.getRemainingTimeout(move.Source))
	if failure != nil {
		return failure
	}
	prepareDuration := c.getStepDuration(startTime)
	if len(source.Hidden) > 0 && !failpoint.IsEnabled("move-drops-hidden-intervals") {
		request := &wire.DeletionRequest{Target: wire.Target{Shard: move.Destination}, Step: wire.DeletionInherit, Inherited: source.Hidden}
		if status := c.Shards.CallLeader(task, request, c.outages.getRemainingTimeout(move.Destination)).GetHeader().Status; status != wire.StatusOK {
			return &moveFailure{move.Destination, move.ID, fmt.Sprintf("answered the source's range deletions with %q", status)}
		}
	}
	// A predecessor may have fenced the source. It did so only after the destination caught up.
	var latency, receiveDuration time.Duration
	if source.Fence == 0 {
		receiveTime := c.Loop.GetTime()
		if _, failure = c.callMoveStep(task, move, move.Destination, wire.StepReceive, 0, c.outages.getRemainingTimeout(move.Destination)); failure != nil {
			return failure
		}
		receiveDuration = c.getStepDuration(receiveTime)
		latency, failure = c.waitUntilCaughtUp(task, move)
		if failure != nil {
			return failure
		}
	}
	fenceTime := c.Loop.GetTime()
	c.isFencing[move.ID] = true
	if source, failure = c.callMoveStep(task, move, move.Source, wire.StepFence, 0, fenceTimeout+latencyFactor*max(latency, prepareDuration)); failure != nil {
		return failure
	}
	confirmTime := c.Loop.GetTime()
	if failure = c.confirmCopy(task, move, source.Fence, max(latencyFactor*max(latency, c.getStepDuration(fenceTime)), commitFactor*receiveDuration)); failure != nil {
		return failure
	}
	c.recentMoves = append(c.recentMoves, recentMove{move, c.moveProgress[move.ID], startTime, fenceTime, confirmTime, c.Loop.GetTime()})
	return nil
}

// getStepDuration returns the time since startTime, up to fenceTimeout, because the step may have waited for an election.
func (c *moveController) getStepDuration(startTime time.Duration) time.Duration {
	return min(c.Loop.GetTime()-startTime, fenceTimeout)
}

// waitUntilCaughtUp returns the destination's lag plus the duration of one call to it. A fence ends the wait.
func (c *moveController) waitUntilCaughtUp(task *eventloop.Task, move cluster.Move) (time.Duration, *moveFailure) {
	timeout, allowedLag, fenceCheckTime := stallTimeout+c.getChunkDelay(), minAllowedLag, c.Loop.GetTime()
	// minLag is at least the round trip between the shards, which no wait can remove.
	minLag := fenceTimeout
	for interval := minCopyPollInterval; ; interval = min(interval*3/2, maxCopyPollInterval) {
		callTime := c.Loop.GetTime()
		destination, failure := c.callMoveStep(task, move, move.Destination, wire.StepReceive, 0, c.outages.getRemainingTimeout(move.Destination))
		if failure != nil {
			return 0, failure
		}
		callDuration := c.Loop.GetTime() - callTime
		c.recordProgress(move, destination)
		if destination.Lag > 0 {
			if destination.Lag <= allowedLag {
				return destination.Lag + callDuration, nil
			}
			interval, minLag = lagPollInterval, min(minLag, destination.Lag)
			allowedLag = min(allowedLag+allowedLagStep+callDuration/slowPollDivisor, max(maxAllowedLag, minLag+minLag/slowPollDivisor)+latencyFactor*callDuration)
		}
		if c.Loop.GetTime()-c.moveProgressTimes[move.ID] > timeout {
			return 0, &moveFailure{move.Destination, move.ID, fmt.Sprintf("copied nothing for %v", timeout.Round(time.Second))}
		}
		if c.outages.getOutage(move.Source) > unreachableTimeout {
			return 0, &moveFailure{move.Source, move.ID, "had no leader"}
		}
		if c.Groups.ObserveShard(move.Destination).Usage.IsNearFull {
			// The size was underestimated. Without a lower bound, the next attempt would fill the destination again.
			source := c.Groups.ObserveShard(move.Source)
			source.OversizedCopy = balancer.CopySize{Span: move.Span, ByteCount: 1.5 * float64(destination.CopiedBytes)}
			source.OversizedCopyEnd = c.Loop.GetTime() + oversizedCopyLifetime
			return 0, &moveFailure{move.Destination, move.ID, "was nearly full"}
		}
		if c.Loop.GetTime()-fenceCheckTime >= fenceCheckInterval {
			checkTime := c.Loop.GetTime()
			if source, _ := c.callMoveStep(task, move, move.Source, wire.StepPrepare, 0, monitor.ProbeTimeout); source != nil && source.Fence != 0 {
				return callDuration, nil
			} else if source != nil && destination.Lag > 0 {
				allowedLag += (c.Loop.GetTime() - checkTime) / slowPollDivisor
			}
			fenceCheckTime = c.Loop.GetTime()
		}
		task.Sleep(interval)
	}
}

// recordProgress reports whether the destination has copied more since its previous reply.
func (c *moveController) recordProgress(move cluster.Move, destination *wire.MoveReply) bool {
	previous := c.moveProgress[move.ID]
	c.moveProgress[move.ID] = destination.CopiedBytes
	if destination.CopiedBytes > previous {
		c.moveProgressTimes[move.ID] = c.Loop.GetTime()
	}
	return destination.CopiedBytes > previous
}

// getChunkDelay returns the longest time for which the throttle suspends a copy.
func (c *moveController) getChunkDelay() time.Duration {
	return maxChunkBytes * time.Second / time.Duration(c.bytesPerSecond)
}

// confirmCopy waits until the destination holds everything through fence, while it makes progress.
func (c *moveController) confirmCopy(task *eventloop.Task, move cluster.Move, fence domain.Revision, extraTimeout time.Duration) *moveFailure {
	for deadline := c.Loop.GetTime() + maxConfirmDuration + extraTimeout; ; {
		_, failure := c.callMoveStep(task, move, move.Destination, wire.StepConfirm, fence, max(confirmTimeout, extraTimeout))
		if failure == nil || c.Loop.GetTime() >= deadline {
			return failure
		}
		if destination, _ := c.callMoveStep(task, move, move.Destination, wire.StepReceive, 0, max(monitor.RetryInterval, extraTimeout)); destination == nil || !c.recordProgress(move, destination) {
			return failure
		}
	}
}

// finishMove repeats the last step of a decided move on one shard until it is recorded as done.
func (c *moveController) finishMove(task *eventloop.Task, move cluster.Move, shard domain.ShardID) {
	step := wire.StepAbort
	if move.Phase == cluster.MoveCommitted && shard == move.Destination {
		step = wire.StepActivate
	} else if move.Phase == cluster.MoveCommitted {
		// Deleting the copy would compete with the activation that writers are waiting for.
		step = wire.StepRelease
		for deadline := c.Loop.GetTime() + releaseDelay; !c.View.GetState().FindMove(move.ID).IsDestinationFinished; {
			if !c.Changed.Wait(task, deadline-c.Loop.GetTime()) {
				break
			}
		}
	}
	startTime := c.Loop.GetTime()
	task.WaitUntil(monitor.RetryInterval, func() bool {
		_, failure := c.callMoveStep(task, move, shard, step, 0, unreachableTimeout)
		return failure == nil
	})
	if step == wire.StepActivate {
		c.logActivation(move, startTime)
	}
	c.CommitCommand(task, catalogstate.FinishMove{Move: move.ID, Shard: shard})
}
