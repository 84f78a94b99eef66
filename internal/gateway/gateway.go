// Package gateway is the deterministic core of a gateway: point operations, lists with scan
// admission, compaction and watches. It has no sockets and holds only disposable state.
//
// A list takes a fresh revision from the sequencer, and each shard answers once it has closed that revision. Inside
// one namespace or type, a replica that has closed a revision above the sequencer's bound of that scope answers at
// once. A list may read several segments in parallel, from different replicas. A segment is addressed by the number
// of keys to skip, which is constant at one revision.
//
// Each scan needs a concurrency slot and a memory reservation, and a scan that waits holds neither. A partial
// response that lacks memory releases what it holds, so responses never wait for each other in a cycle. A gRPC
// message starts with its length, so such a response is read twice: once to measure it, and once to send it.
//
// Values stay in their stored form (package payload). Every method belongs to the event loop, and
// every callback runs on it, possibly before the method returns. What a callback receives is
// immutable and may be handed to another goroutine.
package gateway

import (
	"cmp"
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// The errors of a Gateway. They may be wrapped, so test for them with errors.Is.
var (
	// ErrUnavailable means that the request may be retried, and that a write's outcome is unknown.
	ErrUnavailable = errors.New("kshard: unavailable")
	// ErrCompacted means that the requested revision is below the compaction revision.
	ErrCompacted = errors.New("kshard: the revision has been compacted")
	// ErrFutureRevision means that the requested revision is above a fresh sequencer read.
	ErrFutureRevision = errors.New("kshard: the revision is in the future")
	// ErrNoSpace means that the key's shard is near full and refuses growth.
	ErrNoSpace = errors.New("kshard: the shard's disk is near full")
	// ErrReservedKey refuses a write to a key that only names a resource type.
	ErrReservedKey = errors.New("kshard: the key names a resource type and cannot hold a value")
	// ErrResponseTooLarge refuses a list that does not fit in one gRPC message.
	ErrResponseTooLarge = errors.New("kshard: the list is too large for one response")
)

// Options configure a Gateway. A zero field selects its default.
type Options struct {
	// ListMemoryBytes bounds the decoded size of all list data in the gateway, including responses
	// that clients have not read. The default is 1 GiB.
	ListMemoryBytes int64
	// ScanConcurrency is the number of full-size scans in flight for the longest lists, and separately for the others.
	// The default is 8.
	ScanConcurrency int
	// StallTimeout is how long a client may read nothing of a list while other lists wait for
	// memory. The default is 5 seconds.
	StallTimeout time.Duration
	Watch        watch.Options
}

func (o Options) applyDefaults() Options {
	o.ListMemoryBytes = cmp.Or(o.ListMemoryBytes, 1<<30)
	o.ScanConcurrency = cmp.Or(o.ScanConcurrency, 8)
	o.StallTimeout = cmp.Or(o.StallTimeout, 5*time.Second)
	return o
}

// Statistics are the gauges and counters of a Gateway.
type Statistics struct {
	// ListBytes is the memory that lists hold or have reserved, and PeakListBytes its maximum.
	ListBytes, PeakListBytes  int64
	QueuedScans, RunningScans int
	// AbortedLists counts the lists that were ended after Options.StallTimeout.
	AbortedLists uint64
	Watch        watch.Statistics
	// These are the waits of long lists: for their start, for the admission of a scan, and of a response for its header and for its first chunk.
	StartTimes, AdmissionTimes, HeaderTimes, FirstChunkTimes measure.Histogram
}

// Gateway routes the requests of etcd clients to shards.
type Gateway struct {
	loop         *eventloop.Loop
	dependencies Dependencies
	options      Options
	admission    *admission
	starts       startQueue
	counts       countCache
	cursors      *cursorTable
	scopeBounds  *scopeBoundReader
	// The fetchers make the sequencer reads that a closed list cancels. openAwaitCount is the number of the others.
	fetcher, promptFetcher *sequencer.RevisionFetcher
	openAwaitCount         int
	watches                *watch.Hub
	freeCalls              flowcontrol.FreeList[pointCall]
	viewChanges            eventloop.Signal

	// startupQueue holds the requests that arrived before the gateway could route them.
	startupQueue []queuedRequest
	// lastKnownRevision is the known revision at the last refresh check.
	lastKnownRevision domain.Revision
	isRefreshing      bool
	// overdueFetchCount is the number of sequencer reads that have timed out and are still open.
	overdueFetchCount int
	// migrationList is the open list of checkMigrations, or nil.
	migrationList *List
}

// New returns the gateway of a node. It may be called before the first routing table exists.
func New(loop *eventloop.Loop, dependencies Dependencies, options Options) *Gateway {
	options = options.applyDefaults()
	cursors := &cursorTable{loop: loop, cursors: map[cursorKey][]*cursor{}, activeUntil: map[*cursor]time.Duration{}}
	options.Watch.GetListRate, options.Watch.Bounds = cursors.getListRate, dependencies.Bounds
	g := &Gateway{
		loop: loop, dependencies: dependencies, options: options, admission: newAdmission(loop, options, dependencies.Shards),
		cursors: cursors, scopeBounds: newScopeBoundReader(loop, dependencies.Bounds), fetcher: sequencer.NewRevisionFetcher(dependencies.Revisions.FetchRevision),
		watches: watch.NewHub(loop, dependencies.View, dependencies.Shards, dependencies.Revisions, options.Watch),
	}
	g.starts.admission, g.starts.cursors, g.promptFetcher = g.admission, cursors, g.fetcher
	if dependencies.FetchRevisionPromptly != nil {
		g.promptFetcher = sequencer.NewRevisionFetcher(dependencies.FetchRevisionPromptly)
	}
	dependencies.View.AddListener(func(*cluster.State) {
		g.drainStartupQueue()
		g.viewChanges.Broadcast()
	})
	loop.Defer(g.refreshRevision)
	loop.RunEvery(g.watches.GetBookmarkInterval(), g.checkMigrations)
	loop.RunEvery(refreshInterval, func() {
		g.admission.restartExcessLists()
		g.refreshRevision()
		g.drainStartupQueue()
	})
	return g
}

// OpenWatchStream returns the server side of an etcd Watch call. While the gateway cannot serve,
// its watches are acknowledged and stall.
func (g *Gateway) OpenWatchStream(sink watch.Sink) *watch.Stream { return g.watches.OpenStream(sink) }

// GetKnownRevision returns a recent revision without waiting, for headers that promise nothing.
func (g *Gateway) GetKnownRevision() domain.Revision {
	return g.dependencies.Revisions.GetKnownRevision()
}

// GetStatistics returns the current gauges and counters.
func (g *Gateway) GetStatistics() Statistics {
	statistics := g.admission.getStatistics()
	statistics.QueuedScans += g.starts.waiting.GetLength()
	statistics.Watch = g.watches.GetStatistics()
	return statistics
}

// MeasureWatchLag returns the lag of the watches that trail the most. It visits every watch.
func (g *Gateway) MeasureWatchLag() watch.Lag { return g.watches.MeasureLag() }

// CheckWatchWakeups returns an error if a watch waits for something that will not happen. It visits every watch.
func (g *Gateway) CheckWatchWakeups() error { return g.watches.CheckWakeups() }

func (g *Gateway) getState() *cluster.State { return g.dependencies.View.GetState() }
