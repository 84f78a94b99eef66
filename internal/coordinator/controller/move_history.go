package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

const (
	// recentMoveLifetime is how long the balancer refrains from reversing a move.
	recentMoveLifetime = 5 * time.Minute
	// settlingRoundCount is the number of monitoring rounds after a move until the measurements show its effect.
	settlingRoundCount = 3
	// stalledMoveAge is the time without progress, besides the throttle's delay, after which a move is a problem.
	stalledMoveAge = 5 * time.Second
)

// recentMove is a move that this controller has copied and confirmed.
type recentMove struct {
	cluster.Move
	copiedBytes int64
	// These are the times at which the controller requested each step.
	prepareTime, fenceTime, confirmTime, commitTime time.Duration
}

// listRecentMoves forgets old moves and returns the others.
func (c *moveController) listRecentMoves() (moves, settlingMoves []balancer.Move) {
	now := c.Loop.GetTime()
	c.recentMoves = slices.DeleteFunc(c.recentMoves, func(move recentMove) bool { return now-move.fenceTime > recentMoveLifetime })
	for _, move := range c.recentMoves {
		moves = append(moves, convertMove(move.Move))
		if now-move.fenceTime < settlingRoundCount*c.Loop.Tuning.Balancer.MonitorInterval {
			settlingMoves = append(settlingMoves, convertMove(move.Move))
		}
	}
	return moves, settlingMoves
}

func convertMove(move cluster.Move) balancer.Move {
	return balancer.Move{Span: move.Span, Source: move.Source, Destination: move.Destination, Reason: move.Reason}
}

// logActivation reports a move. Its pause, from the fence request to the activation's reply, is an
// upper bound on how long the shards refused writes to the span.
func (c *moveController) logActivation(move cluster.Move, activateTime time.Duration) {
	logger := c.Loop.Logger.With("move", move.ID, "span", move.Span.String(), "source", move.Source, "destination", move.Destination, "reason", move.Reason)
	for _, recent := range c.recentMoves {
		if recent.ID == move.ID {
			logger = logger.With("copied_bytes", recent.copiedBytes, "copy", recent.fenceTime-recent.prepareTime,
				"pause", c.Loop.GetTime()-recent.fenceTime, "fence", recent.confirmTime-recent.fenceTime, "confirm", recent.commitTime-recent.confirmTime,
				"commit", activateTime-recent.commitTime, "activate", c.Loop.GetTime()-activateTime)
		}
	}
	c.completedMoveCount++
	logger.Info("moved a span")
}

func (c *moveController) DescribeMove(move cluster.Move) admin.Move {
	phase := string(move.Phase)
	if move.Phase == cluster.MoveCopying && c.isFencing[move.ID] {
		phase = admin.PhaseFencing
	}
	return admin.Move{
		ID: move.ID, Span: move.Span, Source: move.Source, Destination: move.Destination,
		Phase: phase, CopiedBytes: c.moveProgress[move.ID], Reason: move.Reason,
	}
}

// GetStallDuration returns the time since the move's last progress, and whether that is a problem.
func (c *moveController) GetStallDuration(id domain.MoveID) (duration time.Duration, isStalled bool) {
	progressTime, hasStarted := c.moveProgressTimes[id]
	duration = c.Loop.GetTime() - progressTime
	return duration, hasStarted && duration > stalledMoveAge+c.getChunkDelay()
}

func (c *moveController) GetMoveCounts() (completedCount, failedCount uint64) {
	return c.completedMoveCount, c.failedMoveCount
}
