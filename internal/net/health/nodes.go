package health

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// ListPeers returns, in order, the other nodes that share a Raft group with node.
func ListPeers(state *cluster.State, node domain.NodeID) []domain.NodeID {
	nodes := listNodes(state, func(shard cluster.Shard) bool { return shard.HasReplicaOn(node) })
	return slices.DeleteFunc(nodes, func(peer domain.NodeID) bool { return peer == node })
}

// listNodes returns, in order, the nodes with a replica of a selected shard.
func listNodes(state *cluster.State, isSelected func(cluster.Shard) bool) (nodes []domain.NodeID) {
	for _, shard := range state.Shards {
		if isSelected(shard) {
			for _, replica := range shard.Replicas {
				nodes = append(nodes, replica.ID.GetNode())
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func listVoterNodes(shard cluster.Shard) (nodes []domain.NodeID) {
	for _, voter := range shard.ListVoters() {
		nodes = append(nodes, voter.GetNode())
	}
	return nodes
}

func listSequencerNodes(state *cluster.State) (nodes []domain.NodeID) {
	for _, member := range state.Sequencer.Members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// drawNodes shuffles nodes and returns the first count of them.
func drawNodes(loop *eventloop.Loop, nodes []domain.NodeID, count int) []domain.NodeID {
	loop.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), count)]
}

// PathMetric derives a latency from a path.
type PathMetric func(*eventloop.Path) time.Duration

// GetMajorityLatency returns the latency within which a majority of nodes answers directly, or zero without nodes.
func GetMajorityLatency(loop *eventloop.Loop, nodes []domain.NodeID, getLatency PathMetric) time.Duration {
	latencies := make([]time.Duration, max(len(nodes), 1))
	for index, node := range nodes {
		if node != loop.ID {
			latencies[index] = getLatency(&loop.GetPeer(node).Direct)
		}
	}
	slices.Sort(latencies)
	return latencies[len(nodes)/2]
}

// GetQuorumRoundTrip returns the round trip within which a majority of shard's voters answers, or all that answer at all.
func GetQuorumRoundTrip(loop *eventloop.Loop, shard *cluster.Shard) time.Duration {
	voters := listVoterNodes(*shard)
	return FindRoundTrip(loop, voters, len(voters)/2+1)
}

// GetSpanRoundTrip returns the longest round trip to a majority of the catalog, and to the leaders and majorities of the
// owners of span. getLeader returns zero if the leader is unknown.
func GetSpanRoundTrip(loop *eventloop.Loop, state *cluster.State, span keyspace.Span, getLeader func(domain.ShardID) domain.NodeID) time.Duration {
	roundTrip := GetQuorumRoundTrip(loop, state.FindShard(domain.CatalogShard))
	for _, route := range state.Routing.Partition(span) {
		roundTrip = max(roundTrip, GetQuorumRoundTrip(loop, state.FindShard(route.Shard)))
		if leader := getLeader(route.Shard); leader != 0 {
			roundTrip = max(roundTrip, loop.GetPath(leader).RoundTrip)
		}
	}
	return roundTrip
}

// GetNearestRoundTrip returns the round trip to the nearest replica of shard that answers, or zero.
func GetNearestRoundTrip(loop *eventloop.Loop, shard *cluster.Shard) time.Duration {
	nodes := make([]domain.NodeID, 0, 8)
	for _, replica := range shard.Replicas {
		nodes = append(nodes, replica.ID.GetNode())
	}
	return FindRoundTrip(loop, nodes, 1)
}

// FindRoundTrip returns the round trip within which answerCount of nodes answer, or all that answer at all.
func FindRoundTrip(loop *eventloop.Loop, nodes []domain.NodeID, answerCount int) time.Duration {
	roundTrips := make([]time.Duration, 1, 8)
	for _, node := range nodes {
		if path := loop.GetPath(node); !path.IsSilent() {
			roundTrips = append(roundTrips, path.RoundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(answerCount, len(roundTrips)-1)]
}
