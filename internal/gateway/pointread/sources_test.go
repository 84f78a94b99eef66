package pointread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const testShardCount = 100

// selectorFixture reads each shard ten times a second. Shard i is on the nodes 3i to 3i+2, of which the first leads it.
type selectorFixture struct {
	*world.World
	selector *sourceSelector
	// slowNode answers after 50 ms, and the others after 1 ms.
	slowNode   domain.NodeID
	probeCount int
	firstNodes [testShardCount + 1]domain.NodeID
}

func startSelector(t *testing.T) *selectorFixture {
	f, state, view := &selectorFixture{World: world.New(1)}, &cluster.State{Version: 1}, cluster.NewView()
	t.Cleanup(f.Close)
	f.MinLatency, f.MaxLatency = time.Millisecond/2, time.Millisecond/2
	f.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
		if from == f.slowNode {
			return 49 * time.Millisecond
		}
		return 0
	}
	for shard := domain.ShardID(1); shard <= testShardCount; shard++ {
		var replicas []cluster.Replica
		for id := domain.NodeID(3 * shard); len(replicas) < 3; id++ {
			replicas = append(replicas, cluster.Replica{ID: domain.NewReplicaID(1, id)})
			loop := f.StartNode(id).Loop
			eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.ReplicaReadRequest) {
				if len(request.Keys) == 0 {
					f.probeCount++
				}
				loop.Notify(caller.Node, &wire.ReplicaReadReply{ReplicaReadHeader: request.ReplicaReadHeader})
			})
		}
		state.Shards = append(state.Shards, cluster.Shard{ID: shard, Replicas: replicas})
	}
	view.Publish(state)
	node := f.StartNode(1)
	f.selector = newSourceSelector(node.Loop, view, func(shard domain.ShardID) domain.NodeID { return domain.NodeID(3 * shard) })
	eventloop.Handle(node.Loop, func(caller eventloop.Caller, reply *wire.ReplicaReadReply) {
		f.selector.recordLatency(caller, f.GetTime()-reply.SendTime, reply)
	})
	node.Run(func() { node.Loop.RunEvery(100*time.Millisecond, f.readShards) })
	f.RunFor(time.Second)
	return f
}

func (f *selectorFixture) readShards() {
	for shard := domain.ShardID(1); shard <= testShardCount; shard++ {
		f.firstNodes[shard] = f.selector.selectSources(shard, f.GetTime()).first
		f.selector.sendRequest(f.firstNodes[shard], &wire.ReplicaReadRequest{Keys: []wire.ReplicaReadKey{{Shard: shard}}})
	}
}

func TestUnusedReplicasOfManyShardsAreProbedRarely(t *testing.T) {
	f := startSelector(t)
	f.probeCount = 0
	f.RunFor(maxProbeInterval)
	require.Equal(t, 2*testShardCount, f.probeCount)
}

func TestReadsReturnToARecoveredReplicaAmongManyShards(t *testing.T) {
	f := startSelector(t)
	f.slowNode = 3
	f.RunFor(time.Second)
	require.NotEqual(t, f.slowNode, f.firstNodes[1])
	f.slowNode = 0
	f.RunFor(2 * probeInterval)
	require.Equal(t, domain.NodeID(3), f.firstNodes[1])
}
