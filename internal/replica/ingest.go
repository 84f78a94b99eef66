package replica

import (
	"errors"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

func (l *leader) handleIngest(caller eventloop.Caller, request *wire.IngestRequest) {
	body := &ingestCommand{ID: request.ID, Versions: request.Versions, IsChecked: true, HistoryFloor: l.service.view.GetState().HistoryFloor}
	body.ResetsCompaction = len(request.Versions) == 0 && l.loop.IsVersionActive(codec.Version7)
	l.proposeIngestEntry(caller, request.ID, body, len(request.Versions) > 0)
}

func (l *leader) proposeIngestEntry(caller eventloop.Caller, id uint64, body command, needsSpace bool) {
	state := l.service.view.GetState()
	done := func(result *applyResult) { l.refuse(caller, getResultStatus(result)) }
	switch {
	case id < state.IngestID:
		l.refuse(caller, wire.StatusNotOwner)
	case needsSpace && l.group.IsNearFull():
		l.refuse(caller, wire.StatusNoSpace)
	case needsSpace && l.group.ShouldDelayWrites(false):
		l.refuse(caller, wire.StatusBusy)
	case !l.rounds.hasClaimedTerm:
		// An ingest allocates nothing, so an earlier leader could answer reads without its versions.
		l.refuse(caller, wire.StatusBusy)
	case !state.IsIngesting || id != state.IngestID || state.LastMoveID < l.state.LastMove:
		// No move starts during an ingest, so one that the view lacks shows that the ingest has finished.
		l.refuse(caller, wire.StatusBusy)
	case l.proposals.unappliedBytes > maxUnappliedBytes || !l.proposals.propose(body, done):
		l.refuse(caller, wire.StatusBusy)
	}
}

// sealIngest records the catalog's finish in the log, as a write without a mutation at the revision
// that the finish allocated. Until then the leader proposes no write, move step or discard.
func (l *leader) sealIngest() {
	catalog := l.service.view.GetState()
	switch {
	case l.state.LastRevision >= catalog.IngestRevision || l.state.mayBeInIngest(catalog) || len(l.proposals.unapplied) > 0:
	case l.store.GetCompactRevision() < catalog.HistoryFloor && l.state.Move.ID == 0:
		// The reset has deleted request IDs, so a retried write must find its history compacted.
		l.proposals.propose(&discardCommand{CompactRevision: catalog.HistoryFloor}, func(*applyResult) { l.sealIngest() })
	default:
		l.proposals.propose(&writesCommand{Writes: []orderedWrite{{Revision: catalog.IngestRevision}}}, func(*applyResult) {})
	}
}

// hasOnlyIngestedData reports whether the shard has taken no revision since its last reset.
func (s *state) hasOnlyIngestedData() bool {
	return s.IngestID != 0 && s.LastRevision == s.ResetRevision
}

func (m *ingestCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	switch {
	case a.state.Move.ID != 0, a.state.deletions.Active.ID != 0:
		// A move tails its source by revision, and would miss these versions. A range deletion would delete them.
		result.status = wire.StatusBusy
		return nil
	case m.ID > a.state.IngestID && len(m.Versions) == 0:
		return m.resetShard(a, writer, result)
	case m.ID != a.state.IngestID:
		result.status = wire.StatusNotOwner
		return nil
	case m.IsChecked && !a.state.hasOnlyIngestedData():
		// The reset was refused, or the ingest is sealed. A duplicate could recreate a key whose
		// deletion has been discarded.
		result.status = wire.StatusNotEmpty
		return nil
	}
	for index := range m.Versions {
		if !a.state.canAccessKey(m.Versions[index].Key, anyRoutingVersion) {
			result.status = wire.StatusNotOwner
			return nil
		}
		a.state.IngestedRevision = max(a.state.IngestedRevision, m.Versions[index].ModRevision)
	}
	// A delayed copy of a batch could recreate a key whose deletion has been discarded, or change one that a revert has checked.
	skippedRevision := max(a.state.CompleteRevision, a.state.FencedRevision)
	m.Versions = slices.DeleteFunc(m.Versions, func(version domain.StoredVersion) bool { return version.ModRevision <= skippedRevision })
	shiftDeadlines(m.Versions, a.state.Elapsed)
	if !a.verifier.verifyStoredVersions(m.Versions) || a.verifier.hasAlteredRecords() {
		result.status = wire.StatusBusy
	}
	return writer.Import(&mvcc.Chunk{Versions: m.Versions})
}

// resetShard deletes all versions, unless clients may need any of them. A refusal also records the ID,
// so that every copy of the request gets the same answer.
func (m *ingestCommand) resetShard(a *applier, writer *mvcc.Writer, result *applyResult) error {
	s := &a.state
	hasClientData, err := m.findClientData(a)
	if err != nil || hasClientData {
		result.status = wire.StatusNotEmpty
		if m.IsChecked {
			s.IngestID, result.hasNewOwnership = m.ID, true
		}
		return err
	}
	s.IngestID, s.ResetRevision, s.IngestedRevision, s.DiscardedRevision, s.CompleteRevision, s.FencedRevision = m.ID, s.LastRevision, 0, 0, 0, 0
	s.ReleaseCount++
	result.hasNewDeletions = s.deletions.discardIntervals(cluster.MaxRevision)
	result.hasNewOwnership, result.hasGarbage = true, true
	if m.ResetsCompaction {
		return writer.Reset()
	}
	return writer.Clear(keyspace.Span{})
}

// findClientData reports whether clients can have seen a live key, or a change above HistoryFloor.
func (m *ingestCommand) findClientData(a *applier) (isFound bool, err error) {
	if a.state.hasOnlyIngestedData() {
		return false, nil
	}
	live, err := a.store.Scan(&wire.ScanRequest{Revision: cluster.MaxRevision, WithCount: true})
	if err != nil || live.Count > 0 {
		return true, err
	}
	if !m.IsChecked {
		return false, nil
	}
	for after := m.HistoryFloor; ; {
		changes, err := a.store.ReadChanges(&wire.ChangesRequest{After: after, MaxBytes: 1}, a.state.LastRevision)
		if errors.Is(err, mvcc.ErrRevisionTooLarge) {
			return true, nil
		}
		if err != nil || len(changes.Events) > 0 {
			return true, err
		}
		if !changes.HasMore {
			return false, nil
		}
		after = changes.Through
	}
}
