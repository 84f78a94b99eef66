package shardclient

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// In a view of newView, shard 1 has firstSpan and shard 2 has secondSpan.
var (
	firstSpan  = keyspace.Span{Start: "a", End: "b"}
	secondSpan = keyspace.Span{Start: "x", End: "y"}
)

// newView returns a view of one or two shards. replicaNodes has the nodes of each.
func newView(replicaNodes ...[]domain.NodeID) *cluster.View {
	view, state := cluster.NewView(), &cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}}
	if len(replicaNodes) > 1 {
		state.Routing = state.Routing.Assign(secondSpan, 2)
	}
	for index, nodes := range replicaNodes {
		shard := cluster.Shard{ID: domain.ShardID(1 + index)}
		for _, node := range nodes {
			shard.Replicas = append(shard.Replicas, cluster.Replica{ID: domain.NewReplicaID(1, node)})
		}
		state.Shards = append(state.Shards, shard)
	}
	view.Publish(state)
	return view
}

// answerProbes makes loop answer each LeaderRequest at once, with the current value of header.
func answerProbes(loop *eventloop.Loop, header *wire.Header) {
	eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
		loop.Reply(caller, &wire.Refusal{Header: *header})
	})
}
