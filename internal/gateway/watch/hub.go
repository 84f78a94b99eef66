// Package watch has one job: to turn the live feeds and the stored history of shards into etcd watches.
//
// Events pass through these stages:
//
//   - A feed is one subscription to a replica, for a span of one shard. It may lose updates, and
//     detects that. A feed with many sources reads the lost events once for all of them; see feedBacklog.
//   - A source collects the events of one shard for a topic. What no feed has delivered is a gap, which it reads
//     from stored history. That is the single remedy for old start revisions, slow clients, lost updates, failover
//     and moves.
//   - A topic merges the sources that cover a span, once, into a gapless log. A watcher is a revision in that
//     log. Those below the log share a replay, another topic, until the two meet. Package merge orders the
//     events; topicState, admission, orderReplays and the retention limits decide only where they come from, and when. A resumed
//     watcher with a hint may first get an indexed replay, a topic that has only its own events.
//   - A Stream carries the responses of many watchers to one client, under flow control.
//
// A topic releases an event once all its feeds have reached that revision. A lagging feed reaches it through a demand,
// which costs its shard a round, or through one sequencer read for all feeds. That read returns the current revision R
// and a bound B for the feed's shard and type. If an update of the feed has reported a closed revision C above B, the
// feed advances to R, because its span has no event in (C, R]:
//
//   - No write of the shard. Its round has declared the type, so that round's base is at most B. A replica's closed
//     revision moves from at most the base directly past the round's writes. They are therefore at or below C.
//   - No write of another shard. That follows a fence at some revision F, at most R. A round with a step declares all types,
//     so its base is at most B. That base is at or above the revision P at which the shard prepared the move. So C is above P, and the
//     replica has applied the preparation. But it reports no C from there until the move has ended, nor for a span that it has lost.
//   - No version that bypasses rounds. An import raises all bounds, and a recovery starts an epoch that does.
//
// Otherwise a round is in flight, and the feed keeps R and B until the replica reports it; see wire.Subscribe.IsMerged. A feed
// that does not advance in time sends a demand after all.
//
// Everything belongs to the event loop, except that the responses given to a Sink are immutable
// and may be encoded on any goroutine.
package watch

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// maintenanceInterval is the period of feed timeouts and buffer trimming.
const maintenanceInterval = 250 * time.Millisecond

// maxVisitsPerStep bounds the topics that are merged or closed, and the watchers that are ended, before the loop runs again.
const maxVisitsPerStep = 4096

// ShardClient is the part of shardclient.Client that watches use.
type ShardClient interface {
	ReadChanges(task *eventloop.Task, request wire.ChangesRequest) (*wire.ChangesReply, keyspace.Span)
	SelectReplica(shard domain.ShardID, avoided ...domain.NodeID) domain.NodeID
	Suspect(node domain.NodeID)
}

// RevisionSource reads the sequencer.
type RevisionSource interface {
	// FetchRevision runs done with the result of a sequencer read that starts after the call.
	FetchRevision(done func(domain.Revision))
	// GetKnownRevision returns the highest result so far.
	GetKnownRevision() domain.Revision
	// GetCompactRevision returns the compaction revision that those reads have reported. A stale View has a lower one.
	GetCompactRevision() domain.Revision
}

// Options configure a Hub. A zero field selects its default.
type Options struct {
	// MaxWatches limits the watches of all streams together. One with long keys counts several
	// times, and one of a single key half. The default is 100,000.
	MaxWatches int
	// Memory is charged for the state of watches. It may have other users. By default, only MaxWatches applies.
	Memory *flowcontrol.Budget
	// BufferBytes bounds the decoded size of responses that clients have not read, which many streams may double. The events in topics
	// may take 1.25 times as much, and cached values a quarter. The default is 256 MiB.
	BufferBytes int64
	// CatchUpBytesPerSecond is the least by which a replay may exceed its range's write rate, after
	// a burst of CatchUpBurstBytes; see pace. API servers decode a custom resource at about 10 MiB/s
	// (journal/retention-default.md). The defaults are 8 MiB/s and 32 MiB.
	CatchUpBytesPerSecond, CatchUpBurstBytes int64
	// GetListRate returns the bytes per second at which a client has just consumed a list of span at revision,
	// or zero. By default it returns zero.
	GetListRate func(span keyspace.Span, revision domain.Revision) float64
	// Bounds lets a watch of several shards advance without a demand to each. By default it sends those demands.
	Bounds BoundReader
	// ProgressInterval is the period of progress responses to idle watches that requested
	// progress_notify. The default is 5 seconds.
	ProgressInterval time.Duration
	// BookmarkPrefixes lists key prefixes whose watches get progress responses without requesting
	// them. API servers turn those into BOOKMARK events, which keep selector-filtered watches on
	// busy types from expiring. It is empty by default, because the events also reach clients that
	// did not allow bookmarks (kubectl get -w prints blank rows). Set it for the types whose
	// filtered informers relist after API server restarts. See journal/watch-merge.md.
	BookmarkPrefixes []string
	// BookmarkInterval is the period of those responses, and the age of a watch at the first one. Any
	// watch gets them while it replays changes that are older than itself. The default is 1 minute.
	BookmarkInterval time.Duration
}

func (o Options) applyDefaults() Options {
	o.MaxWatches = cmp.Or(o.MaxWatches, 100_000)
	o.Memory = cmp.Or(o.Memory, flowcontrol.NewBudget(flowcontrol.Unlimited))
	if o.GetListRate == nil {
		o.GetListRate = func(keyspace.Span, domain.Revision) float64 { return 0 }
	}
	o.BufferBytes = cmp.Or(o.BufferBytes, 256<<20)
	o.CatchUpBytesPerSecond = cmp.Or(o.CatchUpBytesPerSecond, 8<<20)
	o.CatchUpBurstBytes = cmp.Or(o.CatchUpBurstBytes, 32<<20)
	o.ProgressInterval = cmp.Or(o.ProgressInterval, 5*time.Second)
	o.BookmarkInterval = cmp.Or(o.BookmarkInterval, time.Minute)
	return o
}

// Statistics are the gauges and counters of a Hub.
type Statistics struct {
	Streams, Watches, MaxWatches int
	// Feeds is the number of feeds that have a subscription. A source switch does not add to it.
	Feeds int
	// BufferedBytes is the size of the events in the logs of topics.
	BufferedBytes int64
	// UnmergedBytes is the size of events that wait for a gap, or for another shard to close their revision.
	UnmergedBytes int64
	// CachedBytes is the size of the values that replicas omit from later events, and of the cache of attributes.
	CachedBytes int64
	// UnreadBytes is the size of responses that clients have not read.
	UnreadBytes int64

	DeliveredEvents, ExpiredWatches, HistoryReads, HistoryEvents, FeedGaps, Suspensions, Demands, ReplayDelays uint64
}

// Hub serves all watches of one gateway.
type Hub struct {
	loop      *eventloop.Loop
	shards    ShardClient
	revisions RevisionSource
	options   Options
	// state is the catalog version that the feeds follow.
	state *cluster.State

	// topics and feeds are in creation order, which keeps iteration deterministic.
	topics       []*topic
	topicsBySpan map[keyspace.Span][]*topic
	// openedTopicCount is the number of topics that have opened since the last maintenance run.
	openedTopicCount int
	admission        *admission
	feeds            []*feed
	// feedsByID holds each feed under the ID of its subscription, and under that of its source switch.
	feedsByID     map[uint64]*feed
	feedIndex     keyspace.SpanIndex[*feed]
	lastFeedID    uint64
	demands       *demandQueue
	bounds        *boundQueue
	failoverTimer *eventloop.Timer
	// combinationTimer belongs to scheduleCombination.
	combinationTimer *eventloop.Timer
	// uncreditedReadBytes belongs to creditPostponedReplays.
	uncreditedReadBytes int64
	// contactTimes has the time of the last update or suspicion of each node with a feed.
	contactTimes map[domain.NodeID]time.Duration

	changedTopics []*topic
	scheduleMerge func()
	mergeTimer    *eventloop.Timer
	// extraCopyCount is the part of maxExtraCopyCount that the feeds have used since the last merge.
	extraCopyCount         int
	urgentReads, bulkReads *readScheduler
	// overlapReads serves the topics with hasExcessOverlap, which would otherwise delay the reads of all others.
	overlapReads *readScheduler
	statistics   Statistics
	// buffers is the parent of the budgets of events, cached values and sources. It has no limit of its own.
	buffers *flowcontrol.Budget
	// eventMemory is charged by events, and cachedValues by the valuecache.Cache of each feed and by the cache of attributes.
	eventMemory, cachedValues *flowcontrol.Budget
	events                    *merge.Pool
	// unread is the parent of each stream's window. It counts each of sharedEvents once.
	unread               *flowcontrol.Budget
	memoryQueues         [responseClassCount]memoryQueue
	sharedEvents         map[sharedEventKey]*sharedEvent
	lastGrantedClass     int
	scheduleMemoryGrants func()
	// windowBytes is the sum of all windows, which count each response in full.
	windowBytes int64
	// streams holds the open streams.
	streams        list.List
	fetcher        *sequencer.RevisionFetcher
	watchMemory    *watchMemory
	timeline       revisionTimeline
	attributes     attributeReader
	attributeQueue attributeQueue
	// indexedReplays has a token for each indexed replay that may open.
	indexedReplays flowcontrol.TokenBucket
}

// NewHub returns a hub that handles the feed updates of loop.
func NewHub(loop *eventloop.Loop, view *cluster.View, shards ShardClient, revisions RevisionSource, options Options) *Hub {
	h := &Hub{
		loop: loop, shards: shards, revisions: revisions, options: options.applyDefaults(), state: view.GetState(),
		topicsBySpan: map[keyspace.Span][]*topic{}, feedsByID: map[uint64]*feed{}, demands: newDemandQueue(loop),
		contactTimes: map[domain.NodeID]time.Duration{},
		sharedEvents: map[sharedEventKey]*sharedEvent{}, indexedReplays: flowcontrol.TokenBucket{Capacity: maxIndexedReplayRate},
		// A random origin keeps updates for an earlier process from matching new feeds.
		lastFeedID: loop.Random.Uint64() >> 16,
	}
	h.buffers = flowcontrol.NewBudget(flowcontrol.Unlimited)
	h.eventMemory, h.cachedValues = h.buffers.NewChild(h.options.BufferBytes*5/4, 1), h.buffers.NewChild(h.options.BufferBytes/cacheBufferShare, 1)
	h.events, h.admission = merge.NewPool(h.eventMemory), newAdmission(h)
	h.unread, h.watchMemory = flowcontrol.NewBudget(h.options.BufferBytes), h.options.newWatchMemory()
	h.urgentReads, h.bulkReads = newReadScheduler(loop, true), newReadScheduler(loop, false)
	h.overlapReads = newReadScheduler(loop, false)
	h.scheduleMerge, h.scheduleMemoryGrants = loop.NewTrigger(h.mergeChangedTopics), loop.NewTrigger(h.grantMemory)
	h.fetcher, h.bounds = sequencer.NewRevisionFetcher(revisions.FetchRevision), newBoundQueue(h)
	eventloop.Handle(loop, func(caller eventloop.Caller, update *wire.FeedUpdate) {
		shardclient.RefuseAlteredReply(loop, caller.Node, update)
		switch f := h.feedsByID[update.Feed]; {
		case f == nil:
		case f.id == update.Feed && f.node == caller.Node:
			f.handleUpdate(update)
		case f.id != update.Feed && f.sourceSwitch.node == caller.Node:
			f.handleSourceSwitchUpdate(update)
		}
	})
	loop.AddDisconnectListener(h.handleDisconnect)
	view.AddListener(h.handleState)
	loop.RunEvery(maintenanceInterval, h.runMaintenance)
	return h
}

// GetStatistics returns the current gauges and counters.
func (h *Hub) GetStatistics() Statistics {
	statistics := h.statistics
	statistics.Streams, statistics.MaxWatches, statistics.UnreadBytes = h.streams.Len(), h.getWatchLimit(), h.unread.GetUsed()
	statistics.BufferedBytes, statistics.UnmergedBytes, statistics.CachedBytes = h.events.Logs.GetUsed(), h.events.Unmerged.GetUsed(), h.cachedValues.GetUsed()
	for _, f := range h.feeds {
		if f.id != 0 {
			statistics.Feeds++
		}
	}
	return statistics
}

// GetBookmarkInterval returns Options.BookmarkInterval or its default.
func (h *Hub) GetBookmarkInterval() time.Duration { return h.options.BookmarkInterval }

// getRoutes returns the parts of span by owner. There are none before the first routing table,
// nor during a restore or an import, whose data does not pass through feeds.
func (h *Hub) getRoutes(span keyspace.Span) []keyspace.Route {
	if h.state.IsIngesting {
		return nil
	}
	return h.state.Routing.Partition(span)
}

func (h *Hub) handleState(state *cluster.State) {
	previous := h.state
	h.state = state
	if state.HistoryFloor > previous.HistoryFloor {
		for _, t := range h.topics {
			t.visitWatchers((*watcher).handleIngest)
		}
	}
	if cluster.AreRecoveriesNewer(state.Recoveries, previous.Recoveries) && !failpoint.IsEnabled("watch-survives-recovery") {
		for _, t := range h.topics {
			t.visitWatchers((*watcher).checkHistoryFloor)
		}
	}
	if state.HistoryFloor > previous.HistoryFloor || state.IngestRevision > previous.IngestRevision {
		// An import has added events at revisions that logs and sources may already cover.
		h.replaceTopics()
	}
	if state.CompactRevision > previous.CompactRevision {
		// A feed that lost its replica below that revision would leave a gap that no history covers.
		for _, f := range h.feeds {
			f.raiseDemand(state.CompactRevision - 1)
		}
	}
	if state.IsIngesting == previous.IsIngesting && slices.Equal(state.Routing, previous.Routing) {
		return
	}
	for _, f := range h.feeds {
		if routes := h.getRoutes(f.route.Span); len(routes) != 1 || routes[0] != f.route {
			f.splitFeed(routes)
		}
	}
	h.reattachTopics()
}

func (h *Hub) markChanged(t *topic) {
	if t.isIdle && (!t.isCurrent() || t.GetSize() > 0) {
		t.endIdleState()
	}
	if !t.isChanged {
		t.isChanged = true
		h.changedTopics = append(h.changedTopics, t)
		h.scheduleMerge()
	}
}

func (h *Hub) mergeChangedTopics() {
	index := 0
	for ; index < min(len(h.changedTopics), maxVisitsPerStep); index++ {
		t := h.changedTopics[index]
		t.isChanged = false
		if t.mergeEvents(); t.isIndexedReplay() {
			t.finishIndexedReplay()
		}
		t.limitSize()
		t.awaitSources()
		t.prefetchBounds()
		if t.replay.hasReservation && t.hasStoppedReading() {
			h.orderReplays()
		}
	}
	if h.changedTopics = slices.Delete(h.changedTopics, 0, index); len(h.changedTopics) == 0 {
		h.extraCopyCount = 0
	} else if !h.mergeTimer.IsPending() {
		h.mergeTimer = h.loop.RunAfter(time.Microsecond, h.scheduleMerge)
	}
	h.evictLargestTopics()
}

func (h *Hub) runMaintenance() {
	// Each replaced feed costs its topics a history read.
	const maxReplacementsPerRun = 64
	now := h.loop.GetTime()
	h.endStalledStreams(now)
	h.activateUnusedTopics()
	h.closeUnusedTopics()
	h.admission.deferStalledTopics(now)
	h.admission.admitDeferredTopics()
	for _, t := range h.listActiveTopics() {
		if t.isCurrent() {
			t.lastCurrentTime, t.hasExcessOverlap, t.replay = now, false, newReplayState(0)
		}
		t.trimBuffers(now)
		t.sampleWrites(now)
	}
	h.evictStalledTopics(now)
	h.orderReplays()
	replacementCount := 0
	for _, f := range h.feeds {
		switch {
		case f.isClosed:
		case f.sourceIndex.IsEmpty():
			f.close()
		case replacementCount < maxReplacementsPerRun && f.shouldBeReplaced(now):
			f.close()
			replacementCount++
		default:
			f.values.RunMaintenance()
			f.checkSubscription(now)
			f.checkActivity(now)
		}
	}
	if replacementCount > 0 {
		h.reattachTopics()
	}
	h.feeds = slices.DeleteFunc(h.feeds, func(f *feed) bool { return f.isClosed })
	h.monitorNodes()
	h.sampleLag(now)
	for _, t := range h.listActiveTopics() {
		t.updateIdleState(now)
	}
}
