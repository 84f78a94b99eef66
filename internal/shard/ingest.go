package shard

import (
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/mvcc"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func (l *leader) handleIngest(caller eventloop.Caller, request *wire.IngestRequest) {
	state := l.service.view.GetState()
	done := func(result *applyResult) { l.refuse(caller, getResultStatus(result)) }
	switch {
	case request.ID < state.IngestID:
		l.refuse(caller, wire.StatusNotOwner)
	case len(request.Versions) > 0 && l.group.IsNearFull():
		l.refuse(caller, wire.StatusNoSpace)
	case !l.hasClaimedTerm:
		// An ingest allocates nothing, so an earlier leader could answer reads without its versions.
		l.refuse(caller, wire.StatusBusy)
	case !state.IsIngesting || request.ID != state.IngestID || l.unappliedBytes > maxUnappliedBytes ||
		!l.propose(&ingestCommand{ID: request.ID, Versions: request.Versions}, done):
		l.refuse(caller, wire.StatusBusy)
	}
}

// sealIngest records the catalog's finish in the log, as a write without a mutation at the revision
// that the finish allocated. Until then the leader proposes no write, move step or discard.
func (l *leader) sealIngest() {
	catalog := l.service.view.GetState()
	switch {
	case l.state.LastRevision >= catalog.IngestRevision || l.state.mayBeInIngest(catalog) || len(l.proposals) > 0:
	case l.store.GetCompactRevision() < catalog.HistoryFloor && l.state.Move.ID == 0:
		// The reset has deleted request IDs, so a retried write must find its history compacted.
		l.propose(&discardCommand{CompactRevision: catalog.HistoryFloor}, func(*applyResult) { l.sealIngest() })
	default:
		l.propose(&writesCommand{Writes: []orderedWrite{{Revision: catalog.IngestRevision}}}, func(*applyResult) {})
	}
}

func (m *ingestCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	switch {
	case a.state.Move.ID != 0:
		// A move tails its source by revision, and would miss these versions.
		result.status = wire.StatusBusy
		return nil
	case m.ID > a.state.IngestID && len(m.Versions) == 0:
		return a.resetForIngest(m.ID, writer, result)
	case m.ID != a.state.IngestID || a.state.LastRevision != a.state.ResetRevision:
		// After the seal, a duplicate could recreate a key whose deletion has been discarded.
		result.status = wire.StatusNotOwner
		return nil
	}
	for index := range m.Versions {
		if !a.state.canAccessKey(m.Versions[index].Key, anyRoutingVersion) {
			result.status = wire.StatusNotOwner
			return nil
		}
		a.state.IngestedRevision = max(a.state.IngestedRevision, m.Versions[index].ModRevision)
	}
	shiftDeadlines(m.Versions, a.state.Elapsed)
	return writer.Import(&mvcc.Chunk{Versions: m.Versions})
}

// resetForIngest deletes all versions, unless a live key may have come from a client.
func (a *applier) resetForIngest(id uint64, writer *mvcc.Writer, result *applyResult) error {
	s := &a.state
	if s.IngestID == 0 || s.LastRevision != s.ResetRevision {
		reply, err := a.store.Scan(&wire.ScanRequest{Revision: cluster.MaxRevision, WithCount: true})
		if err != nil || reply.Count > 0 {
			result.status = wire.StatusNotEmpty
			return err
		}
	}
	s.IngestID, s.ResetRevision, s.IngestedRevision, s.DiscardedRevision = id, s.LastRevision, 0, 0
	s.ReleaseCount++
	result.hasNewOwnership = true
	return writer.Clear(keyspace.Span{})
}
