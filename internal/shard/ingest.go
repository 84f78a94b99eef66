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

// isIngesting reports whether an ingest may be running. The view of a new leader can be older than
// the log. While it is true the leader proposes no write, so none lands between ingested versions.
func (l *leader) isIngesting() bool {
	state := l.service.view.GetState()
	return state.IsIngesting || state.IngestID < l.state.IngestID
}

func (m *ingestCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	switch {
	case a.state.Move.ID != 0:
		// A move tails its source by revision, and would miss these versions.
		result.status = wire.StatusBusy
		return nil
	case m.ID > a.state.IngestID && len(m.Versions) == 0:
		return a.resetForIngest(m.ID, writer, result)
	case m.ID != a.state.IngestID:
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
