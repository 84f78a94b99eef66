package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

const confirmTimeout = 400 * time.Millisecond

// moveEnvironment is all that moveSource and moveDestination see of their leader.
type moveEnvironment struct {
	loop      *eventloop.Loop
	group     *raftgroup.Group
	proposals *proposalQueue
	leader    interface {
		refuse(caller eventloop.Caller, status wire.Status)
		readInBackground(read func() error, done func(isValid bool))
	}
	// state is the replica's applied state, which they only read. stateChanges follows each change of ownership.
	state        *state
	stateChanges *eventloop.Signal
	// getRequestRate returns the node's point requests per second.
	getRequestRate func() float64
	probe          latencyProbe
}

// startMoves creates both sides of a move for the term of l.
func (l *leader) startMoves() {
	environment := &moveEnvironment{
		loop: l.loop, group: l.group, proposals: &l.proposals, leader: l, state: &l.state, stateChanges: &l.stateChanges,
		getRequestRate: func() float64 { return l.service.requests.rate },
	}
	l.source = moveSource{
		moveEnvironment: environment, store: l.store, verifier: l.applier.verifier, chunkBytes: cmp.Or(l.service.options.MoveChunkBytes, maxTailBytes),
	}
	l.destination = moveDestination{moveEnvironment: environment, client: l.service.client}
	l.tasks = append(l.tasks, l.loop.StartTask(l.destination.runCopier))
}

func (l *leader) handleExport(caller eventloop.Caller, request *exportRequest) {
	l.source.handleExport(caller, request)
}

type moveStep struct {
	caller  eventloop.Caller
	request *wire.MoveRequest
}

func (l *leader) handleMove(caller eventloop.Caller, request *wire.MoveRequest) {
	switch {
	case l.state.hasAppliedStep(request):
		l.replyToStep(moveStep{caller, request}, wire.StatusOK)
	case request.Step != wire.StepConfirm:
		l.rounds.enqueueStep(roundStep{caller, func(revision domain.Revision) bool { return l.proposeStep(moveStep{caller, request}, revision) }})
	case l.state.Move.ID != request.Move:
		l.refuse(caller, wire.StatusNotOwner)
	default:
		l.destination.reportFence(request.Move)
		l.loop.StartTask(func(task *eventloop.Task) {
			deadline := l.loop.GetTime() + confirmTimeout
			for !l.state.hasAppliedStep(request) {
				if l.proposals.hasResigned || !l.stateChanges.Wait(task, deadline-l.loop.GetTime()) {
					l.refuse(caller, wire.StatusBusy)
					return
				}
			}
			l.replyToStep(moveStep{caller, request}, wire.StatusOK)
		})
	}
}

func (l *leader) proposeStep(step moveStep, revision domain.Revision) bool {
	done := func(result *applyResult) { l.replyToStep(step, getResultStatus(result)) }
	if !l.isIngesting() && l.proposals.propose(&moveCommand{Revision: revision, Request: *step.request}, done) {
		return true
	}
	l.refuse(step.caller, wire.StatusBusy)
	return false
}

func (l *leader) replyToStep(step moveStep, status wire.Status) {
	if step.request.Step == wire.StepConfirm && l.state.Move.ID == step.request.Move && !failpoint.IsEnabled("altered-move-chunk-is-committed") && l.applier.verifier.hasAlteredRecords() {
		status = wire.StatusBusy
	}
	reply := &wire.MoveReply{Header: l.group.GetHeader(status), IsFinished: l.state.isMoveFinished(step.request.Move)}
	if move := &l.state.Move; move.ID == step.request.Move {
		reply.Fence, reply.CopiedBytes, reply.Lag = move.Fence, move.Progress.ByteCount, l.destination.getLag(move.ID)
		if step.request.Step == wire.StepPrepare {
			reply.Hidden = clipIntervals(move.Span, l.state.deletions.Hidden...)
		}
	}
	l.loop.Reply(step.caller, reply)
}
