package replica

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// moveSource is a leader's side of the moves from its shard.
type moveSource struct {
	*moveEnvironment
	store    *mvcc.Store
	verifier valueVerifier
	// chunkBytes bounds the scan step and the tail of a chunk, each.
	chunkBytes int

	// exports is the queue of the latest pipeline, or nil.
	exports  *exportQueue
	outgoing outgoingMove
}

// admitWrite reports false if write must wait for the destination to catch up.
func (s *moveSource) admitWrite(write *wire.Write) bool {
	return s.outgoing.move == 0 || !s.state.Move.Span.ContainsKey(write.Key) || s.outgoing.admitWrite(s.loop.GetTime(), getWriteSize(write))
}

// recordEntry must be called for every applied entry.
func (s *moveSource) recordEntry(result *applyResult, entryBytes int) {
	s.outgoing.recordEntry(result, entryBytes)
}

// exportQueue is the source's side of one pipeline. It builds one chunk at a time, while the earlier ones wait for confirmExport.
type exportQueue struct {
	// calls are unanswered, and the chunk of calls[builtCount] is being built.
	calls      []*exportCall
	builtCount int
	// progress is the end of the last chunk, which belongs to move.
	move     domain.MoveID
	progress copyProgress
}

type exportCall struct {
	caller  eventloop.Caller
	request *exportRequest
	// export is nil until the chunk is built. status is valid once isFinished is set.
	export     *chunkExport
	status     wire.Status
	isFinished bool
}

func (s *moveSource) handleExport(caller eventloop.Caller, request *exportRequest) {
	// A request with its own progress starts a new pipeline. If it waited for the calls that its
	// sender has abandoned, a slow source would answer every request after its timeout.
	if !request.IsContinuation || s.exports == nil {
		s.exports = &exportQueue{}
	}
	queue := s.exports
	if len(queue.calls) >= 2*maxOpenExportCount {
		s.leader.refuse(caller, wire.StatusBusy)
	} else if queue.calls = append(queue.calls, &exportCall{caller: caller, request: request}); len(queue.calls) == queue.builtCount+1 {
		s.serveNextExport(queue)
	}
}

// sendFinishedExports answers the calls in order of arrival, which the destination relies on.
func (s *moveSource) sendFinishedExports(queue *exportQueue) {
	for len(queue.calls) > 0 && queue.calls[0].isFinished {
		call := queue.calls[0]
		queue.calls[0], queue.calls = nil, queue.calls[1:]
		if queue.builtCount--; call.status != wire.StatusOK {
			s.leader.refuse(call.caller, call.status)
			continue
		}
		s.outgoing.roundTrip = s.loop.GetPath(call.caller.Node).RoundTrip
		s.loop.GetPeer(call.caller.Node).Direct.ExpectReply() // The destination may be no Raft peer, and is then pinged only on demand.
		s.loop.Reply(call.caller, &call.export.exportReply)
	}
}

func (s *moveSource) serveNextExport(queue *exportQueue) {
	call := queue.calls[queue.builtCount]
	answerCall := func(status wire.Status) {
		call.status, call.isFinished = status, true
		s.sendFinishedExports(queue)
	}
	finish := func(export *chunkExport, status wire.Status) {
		if queue.builtCount++; status == wire.StatusOK {
			call.export, queue.move, queue.progress = export, call.request.Move, export.Progress
			s.confirmExport(call.request.Move, export, answerCall)
		} else {
			answerCall(status)
		}
		if len(queue.calls) > queue.builtCount {
			s.serveNextExport(queue)
		}
	}
	switch {
	case s.proposals.hasResigned:
		finish(nil, wire.StatusNotLeader)
	case !call.request.IsContinuation:
		s.exportChunk(call.request, finish)
	case queue == s.exports && queue.move == call.request.Move:
		call.request.Progress = queue.progress
		s.exportChunk(call.request, finish)
	default:
		finish(nil, wire.StatusNotOwner)
	}
}

// exportChunk passes done an unconfirmed chunk with StatusOK, or a refusal's status. It needs no check after its
// read: once the move ends, nothing uses the reply.
func (s *moveSource) exportChunk(request *exportRequest, done func(*chunkExport, wire.Status)) {
	source := *s.state
	if source.Move.ID != request.Move || !source.Move.IsSource || source.LastRevision < request.Progress.getRevision() {
		done(nil, wire.StatusNotOwner)
		return
	} else if s.group.IsDisputed() {
		done(nil, wire.StatusBusy) // The release would delete the span on the replicas that differ from this one.
		return
	}
	export := newChunkExport(&source, request.Progress)
	export.maxBytes = s.chunkBytes
	if s.outgoing.move != request.Move {
		s.outgoing = outgoingMove{move: request.Move, after: source.LastRevision, caughtUpTime: s.loop.GetTime()}
	}
	if request.Progress.Through == 0 {
		export.CommitLatency = s.probeCommitLatency()
	}
	isBuffered := export.readBufferedTail(&s.outgoing)
	reply := func() {
		if !s.verifier.verifyReply(&export.exportReply) {
			s.outgoing = outgoingMove{} // The value may have been altered in its buffer.
			done(nil, wire.StatusBusy)
			return
		}
		s.outgoing.recordExport(s.loop.GetTime(), export.reached == source.LastRevision, export.maxBytes)
		export.Header = s.group.GetHeader(wire.StatusOK)
		export.finishReply()
		export.Chunk.IsCompactionScoped = true
		shiftDeadlines(export.Chunk.Versions, -source.Elapsed)
		done(export, wire.StatusOK)
	}
	if isBuffered && request.Progress.Through != 0 {
		reply()
		return
	}
	var isCompacted bool
	s.leader.readInBackground(func() (err error) {
		if !isBuffered {
			err = export.readStoredTail(s.store)
		}
		if err == nil && export.Progress.Through == 0 {
			err = export.continueScan(s.store, request.ScanBytes)
		}
		// Discarding resumes if the move ends while this read waits. That is no storage error.
		if isCompacted = errors.Is(err, mvcc.ErrCompacted) && !failpoint.IsEnabled("late-export-replaces-disk"); isCompacted {
			return nil
		}
		return err
	}, func(isValid bool) {
		if isValid && !isCompacted {
			reply()
		} else {
			done(nil, wire.StatusBusy)
		}
	})
}
