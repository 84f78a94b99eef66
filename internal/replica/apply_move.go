package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

func (o *ownership) isMoveFinished(id domain.MoveID) bool { return id <= o.LastMove && id != o.Move.ID }

// hasAppliedStep reports whether request would change nothing, now and in any later state.
func (o *ownership) hasAppliedStep(request *wire.MoveRequest) bool {
	if failpoint.IsEnabled("stale-unfence") && request.Step == wire.StepAbort && o.Move.Fence != 0 {
		return false
	}
	if o.isMoveFinished(request.Move) {
		return true
	}
	switch request.Step {
	case wire.StepPrepare, wire.StepReceive:
		return o.Move.ID == request.Move
	case wire.StepFence:
		return o.Move.ID == request.Move && o.Move.Fence != 0
	case wire.StepConfirm:
		return o.Move.ID == request.Move && request.Fence != 0 && (o.Move.Progress.Through >= request.Fence || failpoint.IsEnabled("activation-before-confirmed-copy"))
	default:
		return false
	}
}

// isStepAllowed reports whether request is a valid next step for an unfinished move.
func (s *state) isStepAllowed(request *wire.MoveRequest, revision domain.Revision) bool {
	isIdle, isActive := s.Move.ID == 0, s.Move.ID == request.Move
	if isIdle && request.Step != wire.StepAbort && s.deletions.isFenced(request.Span) {
		return false
	}
	switch request.Step {
	case wire.StepPrepare:
		// The copy covers revisions up to the sequencer's only.
		return isIdle && !request.Span.IsEmpty() && s.ownsSpan(request.Span) && s.IngestedRevision < revision
	case wire.StepReceive:
		return isIdle && !request.Span.IsEmpty() &&
			!slices.ContainsFunc(s.Spans, func(owned ownedSpan) bool { return owned.Overlaps(request.Span) })
	case wire.StepFence:
		return isActive && s.Move.IsSource
	case wire.StepActivate:
		return isActive && s.Move.Progress.Through != 0
	case wire.StepRelease:
		return isActive && s.Move.Fence != 0
	case wire.StepAbort:
		return isIdle || isActive || (failpoint.IsEnabled("stale-unfence") && s.Move.Fence != 0)
	default:
		return false
	}
}

func (m *moveCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	s, request := &a.state, &m.Request
	if !a.takeRevision(m.Revision) {
		result.status = wire.StatusBusy
		return nil
	}
	if s.hasAppliedStep(request) {
		return nil
	}
	if !s.isStepAllowed(request, m.Revision) {
		result.status = wire.StatusNotOwner
		return nil
	}
	move := s.Move
	s.LastMove, s.Move, result.hasNewOwnership = request.Move, activeMove{}, true
	switch request.Step {
	case wire.StepPrepare:
		s.Move = activeMove{ID: request.Move, Span: request.Span, IsSource: true}
	case wire.StepReceive:
		s.Move = activeMove{ID: request.Move, Span: request.Span, Source: request.Source, BytesPerSecond: request.BytesPerSecond}
		return writer.Clear(request.Span)
	case wire.StepFence:
		s.Move, s.Move.Fence = move, m.Revision
	case wire.StepActivate:
		s.addSpan(ownedSpan{Span: move.Span, RoutingVersion: request.RoutingVersion})
		// The copy may hold history that this shard has already discarded for its other spans.
		s.DiscardedRevision = 0
		if writer.AddsKeyChecksums { // The entry has codec.Version5.
			s.UndoFloor = m.Revision // This is above each floor that the source had before its fence.
		}
	case wire.StepRelease:
		s.removeSpan(move.Span)
		s.ReleaseCount++
		result.hasGarbage = true
		return writer.Clear(move.Span)
	case wire.StepAbort:
		if move.ID != 0 && !move.IsSource {
			result.hasGarbage = true
			return writer.Clear(move.Span)
		}
	}
	return nil
}

func (m *importCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	move := &a.state.Move
	if move.ID != m.Move || move.IsSource || m.Progress.ChunkCount != move.Progress.ChunkCount+1 {
		result.status = wire.StatusNotOwner
		return nil
	}
	recentAfter := move.Progress.getRevision()
	move.Progress, result.hasNewOwnership = m.Progress, true
	move.Progress.Cursor = bytes.Clone(m.Progress.Cursor)
	shiftDeadlines(m.Chunk.Versions, a.state.Elapsed)
	a.verifier.verifyStoredVersions(m.Chunk.Versions)
	return writer.ImportWithRecent(&m.Chunk, recentAfter)
}

// shiftDeadlines converts between deadlines and remaining TTLs. An overdue version stays due.
func shiftDeadlines(versions []domain.StoredVersion, offset time.Duration) {
	for index := range versions {
		if version := &versions[index]; version.Deadline != 0 {
			version.Deadline = domain.ShiftDeadline(version.Deadline, offset)
		}
	}
}
