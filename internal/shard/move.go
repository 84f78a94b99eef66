package shard

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/mvcc"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// exportBytes keeps each import entry short, since it delays the destination's own writes.
	exportBytes    = 256 << 10
	exportTimeout  = 2 * time.Second
	confirmTimeout = 400 * time.Millisecond
	// tailInterval is the wait after the tail has found nothing new.
	tailInterval     = 10 * time.Millisecond
	caughtUpLifetime = 500 * time.Millisecond
)

// exportRequest asks the source's leader for the chunk that follows Progress.
type exportRequest struct {
	wire.Target
	Move     wire.MoveID
	Progress copyProgress
}

// Code implements wire.Coder.
func (m *exportRequest) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Shard)
	wire.CodeInt(c, &m.Move)
	m.Progress.Code(c)
}

// GetKind implements wire.Message.
func (*exportRequest) GetKind() wire.Kind { return 32 }

// exportReply holds a chunk whose deadlines are remaining TTLs.
type exportReply struct {
	wire.Header
	Chunk    mvcc.Chunk
	Progress copyProgress
	// IsLast reports that the chunk reaches the source's last revision.
	IsLast   bool
	IsFenced bool
}

// Code implements wire.Coder.
func (m *exportReply) Code(c *wire.Codec) {
	m.Header.Code(c)
	m.Chunk.Code(c)
	m.Progress.Code(c)
	c.CodeBool(&m.IsLast)
	c.CodeBool(&m.IsFenced)
}

// GetKind implements wire.Message.
func (*exportReply) GetKind() wire.Kind { return 33 }

// MarkBulk implements wire.BulkMessage.
func (*exportReply) MarkBulk() {}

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
		l.copyWakes.Broadcast()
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

func (l *leader) proposeStep(step moveStep, revision wire.Revision) {
	done := func(result *applyResult) { l.replyToStep(step, getResultStatus(result)) }
	if l.propose(&moveCommand{Revision: revision, Request: *step.request}, done) {
		l.stepIndex = l.group.GetLastIndex()
	} else {
		l.refuse(step.caller, wire.StatusBusy)
	}
}

func (l *leader) replyToStep(step moveStep, status wire.Status) {
	reply := &wire.MoveReply{Header: l.group.GetHeader(status), IsFinished: l.state.isMoveFinished(step.request.Move)}
	if move := &l.state.Move; move.ID == step.request.Move {
		reply.Fence, reply.CopiedBytes = move.Fence, move.Progress.ByteCount
		reply.IsCaughtUp = l.caughtUpMove == move.ID && l.loop.GetTime()-l.caughtUpTime < caughtUpLifetime
	}
	l.loop.Reply(step.caller, reply)
}

// handleExport needs no check after its read: once the move ends, nothing uses the reply.
func (l *leader) handleExport(caller eventloop.Caller, request *exportRequest) {
	source, progress := l.state, request.Progress
	if source.Move.ID != request.Move || !source.Move.IsSource || source.LastRevision < max(progress.Base, progress.Through) {
		l.refuse(caller, wire.StatusNotOwner)
		return
	}
	if progress.Base == 0 {
		progress.Base = source.LastRevision
	}
	var chunk *mvcc.Chunk
	var isCompacted bool
	l.readInBackground(func() (err error) {
		if progress.Through != 0 {
			chunk, progress.Through, err = l.store.ExportChanges(source.Move.Span, progress.Through, source.LastRevision, exportBytes)
		} else if chunk, progress.Cursor, err = l.store.Export(source.Move.Span, progress.Cursor, progress.Base, exportBytes); progress.Cursor == nil {
			progress.Through = progress.Base
		}
		// Discarding resumes if the move ends while this read waits. That is no storage error.
		if isCompacted = errors.Is(err, mvcc.ErrCompacted); isCompacted {
			return nil
		}
		return err
	}, func(isValid bool) {
		if !isValid || isCompacted {
			l.refuse(caller, wire.StatusBusy)
			return
		}
		for index := range chunk.Versions {
			progress.ByteCount += int64(len(chunk.Versions[index].Key) + len(chunk.Versions[index].Value))
		}
		shiftDeadlines(chunk.Versions, -source.Elapsed)
		l.loop.Reply(caller, &exportReply{
			Header: l.group.GetHeader(wire.StatusOK), Chunk: *chunk, Progress: progress,
			IsLast: progress.Through == source.LastRevision, IsFenced: source.Move.Fence != 0,
		})
	})
}

// runCopier pulls each incoming move from its source, resuming from the replicated progress.
func (l *leader) runCopier(task *eventloop.Task) {
	for {
		if move := l.state.Move; move.ID == 0 || move.IsSource {
			l.stateChanges.Wait(task, time.Hour)
		} else if l.copySpan(task, move); l.state.Move.ID == move.ID {
			task.Sleep(tailInterval)
		}
	}
}

// copySpan returns when the move ends or a chunk fails.
func (l *leader) copySpan(task *eventloop.Task, move activeMove) {
	request := &exportRequest{Target: wire.Target{Shard: move.Source}, Move: move.ID, Progress: move.Progress}
	for l.state.Move.ID == move.ID && !l.group.IsNearFull() {
		startTime, previous := l.loop.GetTime(), request.Progress
		reply, ok := l.service.client.CallLeader(task, request, exportTimeout).(*exportReply)
		if !ok {
			return
		}
		request.Progress = reply.Progress
		isTailing := previous.Through != 0
		// An empty tail needs an entry only to confirm the fence.
		isLogged := !isTailing || len(reply.Chunk.Versions) > 0 || (reply.IsFenced && l.state.Move.Progress.Through < reply.Progress.Through)
		if isLogged && !l.importChunk(task, move.ID, &request.Progress, reply) {
			return
		}
		if reply.IsLast {
			l.caughtUpMove, l.caughtUpTime = move.ID, l.loop.GetTime()
		}
		if !isLogged && reply.IsLast {
			l.copyWakes.Wait(task, tailInterval)
		} else if reply.Progress.Through == 0 && move.BytesPerSecond > 0 {
			budget := time.Duration(reply.Progress.ByteCount-previous.ByteCount) * time.Second / time.Duration(move.BytesPerSecond)
			task.Sleep(startTime + budget - l.loop.GetTime())
		}
	}
}

func (l *leader) importChunk(task *eventloop.Task, id wire.MoveID, progress *copyProgress, reply *exportReply) bool {
	progress.ChunkCount++
	result := eventloop.Await(task, func(resolve func(*applyResult)) {
		if !l.propose(&importCommand{Move: id, Progress: *progress, Chunk: reply.Chunk}, resolve) {
			resolve(nil)
		}
	})
	return getResultStatus(result) == wire.StatusOK
}

func init() {
	wire.Register[exportRequest]()
	wire.Register[exportReply]()
}
