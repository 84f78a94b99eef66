package replica

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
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

// exportQueue is the source's side of one pipeline. It builds one chunk at a time.
type exportQueue struct {
	// calls[0] is being served.
	calls []exportCall
	// progress is the end of the last chunk, which belongs to move.
	move     domain.MoveID
	progress copyProgress
}

type exportCall struct {
	caller  eventloop.Caller
	request *exportRequest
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
	} else if queue.calls = append(queue.calls, exportCall{caller, request}); len(queue.calls) == 1 {
		s.serveNextExport(queue)
	}
}

func (s *moveSource) serveNextExport(queue *exportQueue) {
	call := queue.calls[0]
	finish := func(reply *exportReply, status wire.Status) {
		if status == wire.StatusOK {
			queue.move, queue.progress = call.request.Move, reply.Progress
			s.outgoing.roundTrip = s.loop.GetPath(call.caller.Node).RoundTrip
			s.loop.GetPeer(call.caller.Node).Direct.ExpectReply() // The destination may be no Raft peer, and is then pinged only on demand.
			s.loop.Reply(call.caller, reply)
		} else {
			s.leader.refuse(call.caller, status)
		}
		if queue.calls = queue.calls[1:]; len(queue.calls) > 0 {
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

// exportChunk passes done a reply with StatusOK, or a refusal's status. It needs no check after its
// read: once the move ends, nothing uses the reply.
func (s *moveSource) exportChunk(request *exportRequest, done func(*exportReply, wire.Status)) {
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
	reply := func(isConfirmed bool) {
		if !isConfirmed {
			done(nil, wire.StatusBusy)
			return
		}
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
		done(&export.exportReply, wire.StatusOK)
	}
	if isBuffered && request.Progress.Through != 0 {
		reply(true)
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
		if isCompacted = errors.Is(err, mvcc.ErrCompacted); isCompacted {
			return nil
		}
		return err
	}, func(isValid bool) {
		if isValid && !isCompacted {
			s.confirmExport(request.Move, export, reply)
		} else {
			done(nil, wire.StatusBusy)
		}
	})
}
