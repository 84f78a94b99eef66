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
	// probeInterval is the longest time without a latency sample of a replica whose shard is being read.
	probeInterval = time.Second
	// A sample has the weight of the time since the previous one in latencyWindow, and at least minSampleWeight.
	latencyWindow   = 500 * time.Millisecond
	minSampleWeight = 1.0 / 16
	// refusalLifetime is how long a replica is avoided after it has refused a key, and busyLifetime after it was busy.
	refusalLifetime, busyLifetime = time.Second, 100 * time.Millisecond
	// maxHedgeDelay bounds the waits of a batch. The estimate of a silent node is as long as its outage.
	maxHedgeDelay = 200 * time.Millisecond
)

// nodeLatency estimates how long a node takes to return a replica read.
type nodeLatency struct {
	average              time.Duration
	sampleTime, sendTime time.Duration
	// If isAwaited is set, no reply has arrived since the request at awaitedTime.
	isAwaited   bool
	awaitedTime time.Duration
	isCold      bool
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
		node = &nodeLatency{sendTime: -probeInterval, sampleTime: -latencyWindow}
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
	s.loop.Notify(id, request)
}

func (s *sourceSelector) recordLatency(id domain.NodeID, latency time.Duration, isCold bool) {
	s.loop.GetPeer(id).Direct.RecordReply(latency)
	node, now := s.getNode(id), s.loop.GetTime()
	weight := min(max(float64(now-node.sampleTime)/float64(latencyWindow), minSampleWeight), 1)
	node.average += time.Duration(weight * float64(latency-node.average))
	node.sampleTime, node.isAwaited, node.isCold = now, false, isCold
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
	s.candidates = append(s.candidates, candidate{}, candidate{})
	first, second := s.candidates[0], s.candidates[1]
	if second.rank&health.RankRefusal != 0 {
		second = candidate{} // Its next refusal would pass the read to the leader, although first may be about to answer.
	}
	sources.first, sources.second, sources.hedgeDelay, sources.selectionTime = first.node, second.node, min(s.getSlowLatency(first.latency), maxHedgeDelay), now
	return sources
}

// getSlowLatency returns the latency that is clearly worse than usual.
func (s *sourceSelector) getSlowLatency(usual time.Duration) time.Duration {
	return 2*usual + s.loop.Tuning.PointReads.LatencyMargin
}

// rankCandidates fills candidates with the replicas of id, best first, and probes those without a recent request.
func (s *sourceSelector) rankCandidates(id domain.ShardID, sources *shardSources, now time.Duration) {
	s.candidates = s.candidates[:0]
	state := s.view.GetState()
	shard := state.FindShard(id)
	if shard == nil {
		return
	}
	for _, replica := range shard.Replicas {
		node := s.getNode(replica.ID.GetNode())
		s.candidates = append(s.candidates, candidate{node: replica.ID.GetNode(), latency: node.getEstimate(now)})
		if now-node.sendTime >= probeInterval {
			s.sendRequest(replica.ID.GetNode(), &wire.ReplicaReadRequest{})
		}
	}
	slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.latency, b.latency) })
	leader, zone := s.getLeader(id), getZone(state, s.loop.ID)
	isRandom := s.loop.Random.Float64() < s.loop.Tuning.PointReads.RandomSourceShare
	for index := range s.candidates {
		ranked := &s.candidates[index]
		ranked.rank = health.RankNode(s.loop, state, ranked.node)
		if ranked.node != leader {
			ranked.rank |= health.RankFollower
		}
		if getZone(state, ranked.node) != zone {
			ranked.rank |= health.RankOtherZone
		}
		if s.getNode(ranked.node).isCold {
			ranked.rank |= health.RankCold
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

func getZone(state *cluster.State, id domain.NodeID) string {
	if node := state.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}
