package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const confirmTimeout = 400 * time.Millisecond

type moveStep struct {
	caller  eventloop.Caller
	request *wire.MoveRequest
}

func (l *leader) handleMove(caller eventloop.Caller, request *wire.MoveRequest) {
	switch {
	case l.state.hasAppliedStep(request):
		l.replyToStep(moveStep{caller, request}, wire.StatusOK)
	case request.Step != wire.StepConfirm:
		l.queued.steps = append(l.queued.steps, moveStep{caller, request})
		l.requestRound()
	case l.state.Move.ID != request.Move:
		l.refuse(caller, wire.StatusNotOwner)
	default:
		l.copier.fencedMove = request.Move
		l.copier.wakes.Broadcast()
		l.loop.StartTask(func(task *eventloop.Task) {
			deadline := l.loop.GetTime() + confirmTimeout
			for !l.state.hasAppliedStep(request) {
				if l.hasResigned || !l.stateChanges.Wait(task, deadline-l.loop.GetTime()) {
					l.refuse(caller, wire.StatusBusy)
					return
				}
			}
			l.replyToStep(moveStep{caller, request}, wire.StatusOK)
		})
	}
}

func (l *leader) proposeStep(step moveStep, revision domain.Revision) {
	done := func(result *applyResult) { l.replyToStep(step, getResultStatus(result)) }
	if !l.isIngesting() && l.propose(&moveCommand{Revision: revision, Request: *step.request}, done) {
		l.stepIndex = l.group.GetLastIndex()
	} else {
		l.refuse(step.caller, wire.StatusBusy)
	}
}

func (l *leader) replyToStep(step moveStep, status wire.Status) {
	if step.request.Step == wire.StepConfirm && l.state.Move.ID == step.request.Move && l.applier.verifier.hasAlteredRecords() {
		status = wire.StatusBusy
	}
	reply := &wire.MoveReply{Header: l.group.GetHeader(status), IsFinished: l.state.isMoveFinished(step.request.Move)}
	if move := &l.state.Move; move.ID == step.request.Move {
		reply.Fence, reply.CopiedBytes = move.Fence, move.Progress.ByteCount
		if l.copier.caughtUpMove == move.ID {
			reply.Lag = max(l.loop.GetTime()-l.copier.caughtUpTime, 1)
		}
	}
	l.loop.Reply(step.caller, reply)
}
