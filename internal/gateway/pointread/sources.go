package pointread

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// probeInterval is the longest time without a latency sample of a replica that is selected, or would be after a better sample.
	probeInterval = time.Second
	// The other replicas of a shard that is being read are probed probeSpacing apart for each known node, which bounds the rate
	// of all those probes. The limit of that interval is below the idle timeout of a connection, since a hedge must not wait for a dial.
	probeSpacing, maxProbeInterval = 40 * time.Millisecond, 12 * time.Second
	// A sample has the weight of the time since the previous one in latencyWindow, and at least minSampleWeight.
	latencyWindow   = 500 * time.Millisecond
	minSampleWeight = 1.0 / 16
	// refusalLifetime is how long a replica is avoided after it has refused a key, and busyLifetime after it was busy.
	refusalLifetime, busyLifetime = time.Second, 100 * time.Millisecond
	// maxHedgeDelay bounds the waits of a batch. The estimate of a silent node is as long as its outage.
	maxHedgeDelay = 200 * time.Millisecond
	// coldLatency is added to the estimate of a cold node. That is idle and answers probes first, so the warm ones would count as slow.
	coldLatency = 25 * time.Millisecond
	// coldLifetime is how long a reply marks its node as cold, unless another one follows.
	coldLifetime = 3 * probeInterval
)

// nodeLatency estimates how long a node takes to return a replica read.
type nodeLatency struct {
	average              time.Duration
	sampleTime, sendTime time.Duration
	// If isAwaited is set, no reply has arrived since the request at awaitedTime.
	isAwaited   bool
	awaitedTime time.Duration
}

// getEstimate counts a silence at once, so that only the first requests to a paused node are late.
func (n *nodeLatency) getEstimate(now time.Duration) time.Duration {
	if n.isAwaited {
		return max(n.average, now-n.awaitedTime)
	}
	return n.average
}

// shardSources are the best two replicas of a shard at selectionTime. A missing one is zero.
type shardSources struct {
	first, second domain.NodeID
	// hedgeDelay is the time after which a reply of first is late.
	hedgeDelay    time.Duration
	selectionTime time.Duration
	// avoidedUntil holds the end of each node's refusalLifetime or busyLifetime.
	avoidedUntil map[domain.NodeID]time.Duration
}

func (s *shardSources) getOtherNode(excluded domain.NodeID) domain.NodeID {
	if s.first == excluded {
		return s.second
	}
	return s.first
}

// candidate is a replica. Its rank orders it among the others, and then its latency.
type candidate struct {
	node    domain.NodeID
	rank    health.Rank
	latency time.Duration
}

// sourceSelector chooses the replicas to read from.
type sourceSelector struct {
	loop       *eventloop.Loop
	view       *cluster.View
	getLeader  func(domain.ShardID) domain.NodeID
	nodes      map[domain.NodeID]*nodeLatency
	shards     map[domain.ShardID]*shardSources
	candidates []candidate
}

func newSourceSelector(loop *eventloop.Loop, view *cluster.View, getLeader func(domain.ShardID) domain.NodeID) *sourceSelector {
	return &sourceSelector{loop: loop, view: view, getLeader: getLeader, nodes: map[domain.NodeID]*nodeLatency{}, shards: map[domain.ShardID]*shardSources{}}
}

func (s *sourceSelector) getNode(id domain.NodeID) *nodeLatency {
	node := s.nodes[id]
	if node == nil {
		node = &nodeLatency{sendTime: -maxProbeInterval, sampleTime: -latencyWindow}
		s.nodes[id] = node
	}
	return node
}

func (s *sourceSelector) sendRequest(id domain.NodeID, request *wire.ReplicaReadRequest) {
	request.SendTime = s.loop.GetTime()
	if request.Revision == 0 {
		node := s.getNode(id)
		node.sendTime = request.SendTime
		if !node.isAwaited {
			node.isAwaited, node.awaitedTime = true, request.SendTime
		}
	}
	s.loop.NotifyOverPath(id, request)
}

func (s *sourceSelector) recordLatency(sender eventloop.Caller, latency time.Duration, reply *wire.ReplicaReadReply) {
	peer, node, now := s.loop.GetPeer(sender.Node), s.getNode(sender.Node), s.loop.GetTime()
	if sender.IsRelayed() == peer.IsRelayed { // Releases up to v0.6.0 answer a relayed request directly.
		peer.GetPath().RecordReply(latency)
	}
	if peer.ColdUntil, peer.WasLoading = 0, reply.IsLoading; reply.IsCold {
		peer.ColdUntil = now + coldLifetime
	}
	weight := min(max(float64(now-node.sampleTime)/float64(latencyWindow), minSampleWeight), 1)
	node.average += time.Duration(weight * float64(latency-node.average))
	node.sampleTime, node.isAwaited = now, false
}

// recordRefusal requires an earlier selectSources of shard.
func (s *sourceSelector) recordRefusal(shard domain.ShardID, node domain.NodeID, lifetime time.Duration) {
	avoidedUntil := s.shards[shard].avoidedUntil
	avoidedUntil[node] = max(avoidedUntil[node], s.loop.GetTime()+lifetime)
}

// selectSources computes its result once for all calls with the same now.
func (s *sourceSelector) selectSources(shard domain.ShardID, now time.Duration) *shardSources {
	sources := s.shards[shard]
	if sources == nil {
		sources = &shardSources{avoidedUntil: map[domain.NodeID]time.Duration{}}
		s.shards[shard] = sources
	} else if sources.selectionTime == now {
		return sources
	}
	s.rankCandidates(shard, sources, now)
	s.probeCandidates(now)
	s.candidates = append(s.candidates, candidate{}, candidate{})
	first, second := s.candidates[0], s.candidates[1]
	if second.rank&health.RankRefusal != 0 {
		second = candidate{} // Its next refusal would pass the read to the leader, although first may be about to answer.
	}
	sources.first, sources.second, sources.hedgeDelay, sources.selectionTime = first.node, second.node, min(s.getSlowLatency(first.latency), maxHedgeDelay), now
	return sources
}

// isFirstSourceLoading reports whether the replica that was last selected for shard is loading its cache.
func (s *sourceSelector) isFirstSourceLoading(shard domain.ShardID) bool {
	sources := s.shards[shard]
	return sources != nil && s.loop.IsLoadingCache(sources.first)
}

// getSlowLatency returns the latency that is clearly worse than usual.
func (s *sourceSelector) getSlowLatency(usual time.Duration) time.Duration {
	return 2*usual + s.loop.Tuning.PointReads.LatencyMargin
}

// rankCandidates fills candidates with the replicas of id, best first.
func (s *sourceSelector) rankCandidates(id domain.ShardID, sources *shardSources, now time.Duration) {
	s.candidates = s.candidates[:0]
	state := s.view.GetState()
	shard := state.FindShard(id)
	if shard == nil {
		return
	}
	for _, replica := range shard.Replicas {
		node := s.getNode(replica.ID.GetNode())
		added := candidate{node: replica.ID.GetNode(), rank: health.RankNode(s.loop, state, replica.ID.GetNode()), latency: node.getEstimate(now)}
		if added.rank&health.RankCold != 0 {
			added.latency += coldLatency
		}
		s.candidates = append(s.candidates, added)
	}
	slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.latency, b.latency) })
	leader, zone := s.getLeader(id), getZone(state, s.loop.ID)
	isRandom := s.loop.Random.Float64() < s.loop.Tuning.PointReads.RandomSourceShare
	for index := range s.candidates {
		ranked := &s.candidates[index]
		if ranked.node != leader {
			ranked.rank |= health.RankFollower
		}
		if getZone(state, ranked.node) != zone {
			ranked.rank |= health.RankOtherZone
		}
		if ranked.latency > s.getSlowLatency(s.candidates[0].latency) {
			ranked.rank |= health.RankSlow
		}
		if now < sources.avoidedUntil[ranked.node] {
			ranked.rank |= health.RankRefusal
		}
		if isRandom {
			ranked.rank = health.Rank(s.loop.Random.Int())
		}
	}
	slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
}

// probeCandidates probes those without a recent request.
func (s *sourceSelector) probeCandidates(now time.Duration) {
	for _, ranked := range s.candidates {
		interval := min(max(time.Duration(len(s.nodes))*probeSpacing, probeInterval), maxProbeInterval)
		if ranked.rank&^(health.RankSlow|health.RankCold) <= s.candidates[0].rank {
			interval = probeInterval
		}
		if now-s.getNode(ranked.node).sendTime >= interval {
			s.sendRequest(ranked.node, &wire.ReplicaReadRequest{})
		}
	}
}

func getZone(state *cluster.State, id domain.NodeID) string {
	if node := state.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}
