package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// replica is the loop's half of one replica. It implements raftgroup.Machine.
type replica struct {
	service *Service
	loop    *eventloop.Loop
	group   *raftgroup.Group
	db      *engine.DB
	store   *mvcc.Store
	layout  keyspace.Layout
	applier applier
	// state is the applier's state as of the last OnApplied.
	state state
	// elapsedTime is the loop's time at which state.Elapsed has last advanced.
	elapsedTime time.Duration
	isClosed    bool
	// leader is nil unless the group leads.
	leader           *leader
	keys             *keyReader
	repairer         *integrity.RecordRepairer
	unreportedReads  followerReads
	discardLag       measure.LagTracker
	exportCheckCount int

	closingState
	lagState
	feedSet
	loadPriority
}

func openReplica(s *Service, group *raftgroup.Group, db *engine.DB, seed []byte) (raftgroup.Machine, error) {
	r := &replica{service: s, loop: s.loop, group: group, db: db, layout: keyspace.Layout{Prefix: s.options.KeyPrefix}, elapsedTime: s.loop.GetTime()}
	if err := r.applier.loadState(db, seed); err != nil {
		return nil, err
	}
	store, err := mvcc.Open(db, mvcc.Options{Layout: r.layout, Cache: s.options.Cache, BlockKeyCount: s.options.BlockKeyCount})
	if err != nil {
		return nil, err
	}
	r.store, r.applier.store, r.state, r.closed = store, store, r.applier.state, r.applier.state.LastRevision
	r.repairer = group.NewRecordRepairer(func(key, value []byte) error { return mvcc.VerifyRecord(&r.loop.ValueVerifier, key, value) })
	r.applier.verifier = valueVerifier{checksums: &r.loop.ValueVerifier, store: store, repairer: r.repairer}
	if r.state.Move.Progress.ChunkCount > 0 || r.state.hasOnlyIngestedData() {
		r.repairer.RequestScan() // See valueVerifier.hasAlteredRecords.
	}
	r.applier.largeValues, r.applier.layout = r.loop.Tuning.LargeValues, r.layout
	r.scheduleDemand, r.keys = s.loop.NewTrigger(r.forwardDemand), newKeyReader(r)
	r.feedEnvironment = feedEnvironment{
		loop: r.loop, group: group, closed: &r.closed, hasFeeds: &r.applier.hasFeeds, memory: &s.feedMemory, hasStableOwnership: r.hasStableOwnership,
	}
	r.feeds = map[feedKey]*feed{}
	group.SetProgressListener(r.handleProgress)
	return r, nil
}

func (r *replica) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	return r.applier.applyEntry(batch, entry)
}

func (r *replica) OnApplied(entry raftstore.Entry, outcome any) {
	result := outcome.(*applyResult)
	if result.state.Elapsed > r.state.Elapsed {
		r.elapsedTime = r.loop.GetTime()
	}
	r.state = result.state
	// Log order is revision order, so an applied revision is closed.
	r.closed = max(r.closed, r.state.LastRevision)
	if result.hasGarbage {
		r.group.ReportGarbage()
	}
	if result.hasEmptiedImportedLog {
		r.group.RunInBackground(r.store.CompactImportedLog, func(error) {})
	}
	r.endDisputedFeeds()
	r.publishEvents(result)
	if result.hasNewOwnership {
		r.endFeeds(wire.StatusNotOwner, func(f *feed) bool { return !r.canServeFeed(f.span) })
	}
	if r.leader != nil {
		r.leader.finishEntry(entry, result)
	}
}

// getElapsed dates the deadlines in a reply. Without a live key with a TTL, no entries advance state.Elapsed, but past versions may have deadlines.
func (r *replica) getElapsed() time.Duration {
	if r.store.HasDeadlines() {
		return r.state.Elapsed
	}
	return r.state.Elapsed + r.loop.GetTime() - r.elapsedTime
}

func (r *replica) OnLeadership(isLeader bool) {
	// Gateways send the reads of recent changes to the leader.
	r.store.SetHistoryEnabled(isLeader)
	if r.leader != nil {
		r.leader.resign()
		r.leader = nil
	}
	if isLeader {
		r.leader = newLeader(r)
	}
	r.repeatDemand()
}

func (r *replica) Close() {
	r.isClosed = true
	r.store.ReleaseCache()
	r.endFeeds(wire.StatusBusy, func(*feed) bool { return true })
	r.releaseWaiters()
}

// handleProgress runs after the applied index or a confirmation has advanced.
func (r *replica) handleProgress() {
	if r.leader != nil {
		r.leader.rounds.closeRounds()
		r.leader.notifyFollowers()
	}
	if r.group.GetLeader() != r.demandLeader {
		r.repeatDemand()
	}
	r.adoptNotices()
	r.endDisputedFeeds()
	r.flushFeeds()
	r.releaseWaiters()
}

func (r *replica) tick() {
	r.releaseWaiters()
	r.repeatDemand()
	r.closedLag.UpdateLag(r.loop.GetTime(), r.closed, r.demand)
	r.discardLag.UpdateLag(r.loop.GetTime(), r.state.DiscardedRevision, r.getCompactRevision())
	r.endDisputedFeeds()
	r.maintainFeeds()
	r.reportReads()
	r.updateLoadPriority()
	r.repairer.StartRepairs()
	if r.leader != nil {
		r.leader.tick()
	}
}

// endDisputedFeeds sends no last update, since that would cover the applied entry whose events are not published.
func (r *replica) endDisputedFeeds() {
	if !r.group.IsDisputed() {
		return
	}
	for _, f := range r.orderedFeeds {
		if !f.isEnded {
			r.sendFeedEnd(f.subscriber, f.id, wire.StatusBusy)
			r.removeFeed(f)
		}
	}
}

func (r *replica) getLayout() keyspace.Layout { return r.layout }

func (r *replica) refuse(caller eventloop.Caller, status wire.Status) {
	r.loop.Reply(caller, &wire.Refusal{Header: r.group.GetHeader(status)})
}

// readInBackground runs read, for which the caller has just checked ownership. isValid is false if
// read failed or a span was deleted meanwhile.
func (r *replica) readInBackground(read func() error, done func(isValid bool)) {
	releaseCount := r.state.ReleaseCount
	r.group.RunInBackground(read, func(err error) {
		done(err == nil && !r.isClosed && r.applier.releaseCount.Load() == releaseCount)
	})
}

// prefetchPreviousValue loads what the event of a write needs. Apply would read one key at a time, after the commit.
func (r *replica) prefetchPreviousValue(key string) {
	if len(r.feeds) > 0 {
		r.keys.prefetchKey(key)
	}
}
