package replica

import (
	"encoding/json"
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const detachedCacheBytes = 1 << 20

// listStoredSpans returns the spans of which the replica has all keys: the owned ones, and a complete incoming copy.
func (o *ownership) listStoredSpans() (spans []keyspace.Span) {
	for _, owned := range o.Spans {
		spans = append(spans, owned.Span)
	}
	if o.Move.Progress.Through != 0 {
		spans = append(spans, o.Move.Span)
	}
	return spans
}

func (r *replica) handleSurvivorRequest(caller eventloop.Caller, _ *wire.SurvivorRequest) {
	reply := &wire.SurvivorReply{Log: r.group.DescribeLog(), LastRevision: r.state.LastRevision, Spans: r.state.listStoredSpans()}
	r.readInBackground(func() error {
		reply.DiskBytes = r.db.GetDiskUsage()
		live, err := r.store.Scan(&wire.ScanRequest{Revision: cluster.MaxRevision, WithCount: true})
		if err == nil {
			reply.KeyCount = live.Count
		}
		return err
	}, func(isValid bool) {
		if isValid {
			r.loop.Reply(caller, reply)
		}
	})
}

// DetachedMachine implements raftstore.DetachedMachine for a data shard.
type DetachedMachine struct {
	db      *engine.DB
	applier applier
}

// OpenDetachedMachine opens the state in db, whose group was founded with seed.
func OpenDetachedMachine(db *engine.DB, seed []byte, options Options) (machine *DetachedMachine, err error) {
	machine = &DetachedMachine{db: db}
	machine.applier.store, err = mvcc.Open(db, mvcc.Options{
		Layout: keyspace.Layout{Prefix: options.KeyPrefix}, Cache: versioncache.NewCache(detachedCacheBytes, 0), BlockKeyCount: options.BlockKeyCount,
	})
	return machine, errors.Join(err, machine.applier.loadState(db, seed))
}

// Apply implements raftstore.Applier.
func (m *DetachedMachine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	return m.applier.applyEntry(batch, entry)
}

// AdoptSeed makes the shard own exactly the spans of seed, without a move. The replica may have missed moves, so
// it deletes all other keys, and those of a span that it has copied only in part.
func (m *DetachedMachine) AdoptSeed(seed []byte) (hasDeletedKeys bool, err error) {
	var spans []keyspace.Span
	if err := json.Unmarshal(seed, &spans); err != nil {
		return false, err
	}
	s := &m.applier.state
	kept := keyspace.IntersectSpans(spans, s.listStoredSpans())
	for _, span := range keyspace.SubtractSpans([]keyspace.Span{{}}, kept) {
		live, err := m.applier.store.Scan(&wire.ScanRequest{Span: span, Revision: cluster.MaxRevision, Limit: 1, KeysOnly: true})
		if err != nil {
			return false, err
		}
		hasDeletedKeys = hasDeletedKeys || len(live.KeyValues) > 0 || live.HasMore
		batch := m.db.NewBatch()
		writer := m.applier.store.NewWriter(batch)
		if err := errors.Join(writer.Clear(span), writer.Commit(), batch.Close()); err != nil {
			return false, err
		}
	}
	if active := s.deletions.Active; active.ID != 0 && !active.IsCommitted {
		// The catalog may have forgotten the deletion. If it is committed and pending, the controller repeats that step.
		s.deletions.LastID, s.deletions.Active = active.ID-1, activeDeletion{}
		if err := m.db.Set(deletionsKey, codec.Append(nil, &s.deletions)); err != nil {
			return false, err
		}
	}
	s.LastRevision = max(s.LastRevision, s.Move.Progress.getRevision())
	s.Spans, s.Move, s.DiscardedRevision = nil, activeMove{}, 0
	for _, span := range spans {
		s.addSpan(ownedSpan{Span: span})
	}
	return hasDeletedKeys, errors.Join(m.db.Set(ownershipKey, codec.Append(nil, &s.ownership)), m.db.Set(clockKey, codec.Append(nil, &s.clock)))
}

// HasStoredSpans implements raftstore.DetachedMachine.
func (m *DetachedMachine) HasStoredSpans() bool { return len(m.applier.state.listStoredSpans()) > 0 }
