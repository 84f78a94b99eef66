package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (l *leader) handleDeletion(caller eventloop.Caller, request *wire.DeletionRequest) {
	step := &deletionCommand{Step: request.Step, ID: request.ID, Span: request.Span, Revision: request.Revision, Inherited: request.Inherited}
	done := func(result *applyResult) { l.replyToDeletion(caller, step, getResultStatus(result)) }
	if step.isApplied(&l.state.deletions) {
		l.replyToDeletion(caller, step, wire.StatusOK)
	} else if l.isIngesting() || !step.isAllowed(&l.state) || !l.proposals.propose(step, done) {
		l.refuse(caller, wire.StatusBusy)
	}
}

func (l *leader) replyToDeletion(caller eventloop.Caller, step *deletionCommand, status wire.Status) {
	s := &l.state.deletions
	reply := &wire.DeletionReply{Header: l.group.GetHeader(status), IsFinished: s.isFinished(step.ID), End: s.findEnd(step.ID)}
	if step.Step == wire.DeletionCommit {
		reply.KeyCount = l.deletedKeyCount
	}
	if status != wire.StatusOK || step.Step != wire.DeletionFence || reply.IsFinished {
		l.loop.Reply(caller, reply)
		return
	}
	l.scanFencedKeys(wire.ScanRequest{Span: step.Span, WithCount: true}, func(counted *wire.ScanReply) {
		if counted == nil {
			reply.Status = wire.StatusBusy
		} else {
			reply.KeyCount = counted.Count
		}
		l.loop.Reply(caller, reply)
	})
}

// scanFencedKeys reads the latest keys of a fenced span. done receives nil if that fails.
func (l *leader) scanFencedKeys(request wire.ScanRequest, done func(*wire.ScanReply)) {
	request.Revision, request.KeysOnly = cluster.MaxRevision, true
	var reply *wire.ScanReply
	l.readInBackground(func() (err error) {
		reply, err = l.store.Scan(&request)
		return err
	}, func(isValid bool) {
		if !isValid || l.group.IsDisputed() {
			reply = nil
		}
		done(reply)
	})
}

// runDeleter completes each committed deletion, including one that an earlier leader began.
func (l *leader) runDeleter(task *eventloop.Task) {
	for {
		active := l.state.deletions.Active
		if !active.IsCommitted {
			l.stateChanges.Wait(task, time.Minute)
			continue
		}
		l.deleteSpan(task, active.Span)
		for l.state.deletions.Active.ID == active.ID {
			l.rounds.enqueueStep(roundStep{propose: func(revision domain.Revision) bool {
				return l.proposals.propose(&deletionCommand{Step: wire.DeletionFinish, ID: active.ID, Revision: revision}, func(*applyResult) {})
			}})
			l.stateChanges.Wait(task, time.Second)
		}
	}
}

// deleteSpan returns once the fenced span has no live key.
func (l *leader) deleteSpan(task *eventloop.Task, span keyspace.Span) {
	for {
		task.WaitUntil(tickInterval, func() bool { return !l.group.ShouldDelayWrites(false) })
		startTime := l.loop.GetTime()
		page := eventloop.Await(task, func(resolve func(*wire.ScanReply)) {
			l.scanFencedKeys(wire.ScanRequest{Span: span, Limit: flowcontrol.DeleteBatchKeyCount}, resolve)
		})
		if page != nil && l.deleteVersions(task, page.KeyValues) {
			if l.deletedKeyCount += int64(len(page.KeyValues)); !page.HasMore {
				return
			}
			span.Start = page.GetNextKey()
		}
		task.Sleep(flowcontrol.GetDeleteBatchDelay(l.loop.GetTime() - startTime))
	}
}

// deleteVersions reports whether it has deleted all of versions.
func (l *leader) deleteVersions(task *eventloop.Task, versions []domain.KeyValue) bool {
	return len(versions) == 0 || eventloop.Await(task, func(resolve func(bool)) {
		openCount, isComplete := len(versions), true
		handleReply := func(reply *wire.WriteReply) {
			isComplete = isComplete && reply.Status == wire.StatusOK && reply.Succeeded
			if openCount--; openCount == 0 {
				resolve(isComplete)
			}
		}
		for _, version := range versions {
			l.rounds.enqueueWrite(newInternalDelete(version, handleReply))
		}
	})
}
