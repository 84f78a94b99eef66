// Package replica has one job: to serve the spans of a shard from its Raft log, in revision order. The leader's rounds, the
// state machine, scans, feeds, expiry and both sides of a move all act on one replicated state and its closed revision.
//
// There are no leader leases. A round that answers reads, or closes a revision R without a log entry, first confirms
// that no later leader holds a revision at or below R. The allocation usually does so: it carries the leader's term,
// and the coordinators remember the highest term of each shard. They forget the terms when they restart, so the leader
// asks its followers once for each start of a coordinator.
//
// A write applies at most once. Each attempt is bound to one shard, Raft term and routing version, and the leader of
// that term executes it once and repeats its reply to any copy. A gateway starts another attempt only after a refusal,
// a later term or a move of the key. That attempt first searches the key's versions for the request ID. If compaction
// has made the search inconclusive, the outcome is reported as unknown.
//
// The leader verifies each value's checksum before it proposes the value, and every replica does when it applies or
// sends it. A replica refuses to send an altered value, and fetches the intact one from a peer.
//
// Each replica has two halves. The applier runs in the background and owns the store's writer.
// Everything else runs on the node's event loop and sees the state as of the last applied entry.
package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const tickInterval = 100 * time.Millisecond

// KeyPrefixKey names the node-level record of the cluster's key prefix, which replicas need before the catalog answers.
const KeyPrefixKey = "node/key-prefix"

// Options configure a Service.
type Options struct {
	// KeyPrefix is the cluster's key prefix. It must never change for a data directory.
	KeyPrefix string
	Cache     *versioncache.Cache
	// ScanConcurrency bounds the node's concurrent scans and history reads. Zero means one.
	ScanConcurrency int
	// ReadAheadBytes bounds the pages of lists that are read before their requests. Zero selects 16 MiB.
	ReadAheadBytes int64
	// FeedBytes, if positive, lowers tuning.Watches.MaxFeedBytes.
	FeedBytes int64
	// LoadConcurrency bounds the concurrent jobs that load Cache after a start, and LoadStepCount the steps of each. Zero
	// means one.
	LoadConcurrency, LoadStepCount int
	// IsCPUContended, unless nil, reports whether other processes need the node's cores.
	IsCPUContended func() bool
	// BlockKeyCount is passed to the store. Zero selects its default.
	BlockKeyCount int
	// MoveChunkBytes bounds the scan step and the tail of each chunk of a move, and PageBytes each
	// page of a scan or of history. Zero selects the defaults. Small values let a simulation split
	// little data into many parts.
	MoveChunkBytes int
	PageBytes      int64
}

// Service serves the shard protocol for all replicas of a node.
type Service struct {
	loop       *eventloop.Loop
	host       *rafthost.Host
	view       *cluster.View
	sequencer  *sequencer.Client
	client     *shardclient.Client
	options    Options
	requests   requestMeter
	scans      scanQueue
	scanPacer  *scanPacer
	loader     cacheLoader
	reserve    reserveBudget
	feedMemory feedMemory
	roundTimes RoundTimes
	scanTimes  ScanTimes
	// listBufferBytes is the sum of the byteCount of listBuffers.
	listBuffers     []*listBuffer
	listBufferBytes int64
	// entryBuffer is the encoding buffer of all leaders.
	entryBuffer []byte
	// idleResponder, if not nil, serves the next request.
	idleResponder *readResponder
	misses        missQueue
	// batchValueBytes is the size of the large values in the replies of the current batch of events.
	batchValueBytes int
	// isCatchingUp is true if that held for one of the replicas in the last tick.
	isCatchingUp bool
}

// NewService registers the shard protocol's handlers on loop.
func NewService(loop *eventloop.Loop, host *rafthost.Host, view *cluster.View, sequencerClient *sequencer.Client, client *shardclient.Client, options Options) *Service {
	s := &Service{loop: loop, host: host, view: view, sequencer: sequencerClient, client: client, options: options}
	s.reserve = reserveBudget{service: s, buckets: map[updateClass]flowcontrol.TokenBucket{}}
	s.misses.triggerJobs, s.misses.isWarm = loop.NewTrigger(s.misses.startJobs), s.IsWarm
	s.feedMemory = feedMemory{limit: min(cmp.Or(options.FeedBytes, flowcontrol.Unlimited), loop.Tuning.Watches.MaxFeedBytes), gatewayBytes: map[domain.NodeID]int64{}}
	s.loader = cacheLoader{service: s}
	s.scans = scanQueue{service: s, freeSlots: cmp.Or(options.ScanConcurrency, 1)}
	s.scanPacer = newScanPacer(loop, sequencerClient)

	handleOnLeader(s, refuseIfDisputed((*leader).handleWrite))
	handleOnLeader(s, refuseIfDisputed((*leader).handleRead))
	handleOnLeader(s, (*leader).handleDemand)
	handleOnLeader(s, (*leader).handleMove)
	handleOnLeader(s, (*leader).handleDeletion)
	handleOnLeader(s, (*leader).handleExport)
	handleOnLeader(s, (*leader).handleIngest)
	handleOnLeader(s, (*leader).handleSealFill)
	handleOnLeader(s, (*leader).handleAmendIngest)
	handleOnLeader(s, (*leader).handleUsage)
	handleOnLeader(s, (*leader).handleFollowerReads)
	eventloop.Handle(loop, s.handleReplicaReadRequest)
	handleOnReplica(s, refuseIfDisputed((*replica).handleScan))
	handleOnReplica(s, refuseIfDisputed((*replica).handleChanges))
	handleOnReplica(s, (*replica).handleClosedNotice)
	handleOnReplica(s, (*replica).handleLoadNotice)
	handleOnReplica(s, (*replica).handleExportChecksum)
	handleOnReplica(s, (*replica).handleSurvivorRequest)
	handleOnReplica(s, (*replica).handleUnsubscribe)
	eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.Subscribe) {
		if r := s.findServingReplica(request.Shard); r != nil {
			r.handleSubscribe(caller, request)
		} else {
			loop.NotifyCaller(caller, &wire.FeedUpdate{Header: wire.Header{Status: wire.StatusBusy}, Feed: request.Feed})
		}
	})
	loop.RunEvery(tickInterval, func() {
		s.loader.startSteps()
		if s.requests.updateRate(); s.requests.isBusy() {
			sequencerClient.RefreshTickInterval()
		}
		s.isCatchingUp = false
		for _, group := range host.ListGroups() {
			if r := s.findReplica(group.Shard); r != nil {
				r.tick()
				s.isCatchingUp = s.isCatchingUp || group.IsCatchingUp()
			}
		}
	})
	return s
}

func (s *Service) findReplica(shard domain.ShardID) *replica {
	if group := s.host.FindGroup(shard); group != nil {
		if r, ok := group.GetMachine().(*replica); ok && !r.isClosed {
			return r
		}
	}
	return nil
}

// findServingReplica is findReplica for a request whose answer depends on the stored keys. A replica that is known
// to differ from another one answers none, until a majority has confirmed it.
func (s *Service) findServingReplica(shard domain.ShardID) *replica {
	if r := s.findReplica(shard); r != nil && !r.group.IsDisputed() {
		return r
	}
	return nil
}

// refuseIfDisputed is findServingReplica for a handler. A write's earlier copy may have applied, so its outcome is unknown.
func refuseIfDisputed[R interface{ getReplica() *replica }, M any](handler func(R, eventloop.Caller, M)) func(R, eventloop.Caller, M) {
	return func(receiver R, caller eventloop.Caller, request M) {
		if r := receiver.getReplica(); r.group.IsDisputed() {
			r.refuse(caller, wire.StatusUnavailable)
		} else {
			handler(receiver, caller, request)
		}
	}
}

func (r *replica) getReplica() *replica { return r }

func handleOnLeader[M wire.ShardRequest](s *Service, handler func(*leader, eventloop.Caller, M)) {
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request M) {
		if group := s.host.FindLeadingGroup(caller, request.GetTarget().Shard); group != nil {
			if r, ok := group.GetMachine().(*replica); ok {
				handler(r.leader, caller, request)
			}
		}
	})
}

func handleOnReplica[M wire.ShardRequest](s *Service, handler func(*replica, eventloop.Caller, M)) {
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request M) {
		if r := s.findReplica(request.GetTarget().Shard); r != nil {
			handler(r, caller, request)
		} else {
			s.loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusNotLeader}})
		}
	})
}

// NewMachine opens the state machine of one replica. It suits rafthost.Options.NewMachine.
func (s *Service) NewMachine(group *raftgroup.Group, db *engine.DB, seed []byte) (raftgroup.Machine, error) {
	return openReplica(s, group, db, seed)
}
