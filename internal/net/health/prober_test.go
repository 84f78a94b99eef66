package health

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// startProbedPath returns the path between the two nodes of a shard, with a one-way delay.
func startProbedPath(t *testing.T, delay time.Duration) (*world.World, *eventloop.Path) {
	w, view := world.New(1), cluster.NewView()
	t.Cleanup(w.Close)
	w.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return delay }
	replicas := []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}, {ID: domain.NewReplicaID(2, 2)}}
	view.Publish(&cluster.State{Version: 1, Shards: []cluster.Shard{{ID: 1, Replicas: replicas}}})
	node := w.StartNode(1)
	w.StartNode(2)
	node.Run(func() { StartProber(node.Loop, view) })
	return w, node.Loop.GetPath(2)
}

func TestLongPollsDoNotRaiseTheLatencyOfADistantPeer(t *testing.T) {
	w, path := startProbedPath(t, 220*time.Millisecond)
	w.RunFor(5 * time.Second)
	for range 200 {
		path.ExpectReply()
		require.False(t, w.RunUntil(w.DrawDuration(0, 2*time.Second), func() bool { return path.GetLatency() > 450*time.Millisecond }))
	}
}

func TestReplyToAnEarlierRequestDoesNotHideARisingDelay(t *testing.T) {
	path := eventloop.Path{RoundTrip: 2 * time.Second, Age: 4 * time.Second}
	path.RecordReply(2900 * time.Millisecond)
	path.Age += 400 * time.Millisecond
	path.RecordPing(0, 3200*time.Millisecond)
	require.Greater(t, path.GetLatency(), 3*time.Second)
}

func TestOldPingDoesNotBoundARisingDelay(t *testing.T) {
	path := eventloop.Path{Age: 2 * time.Second}
	path.RecordPing(0, 330*time.Millisecond)
	path.RecordPing(400*time.Millisecond, 1600*time.Millisecond)
	require.Greater(t, path.GetLatency(), time.Second)
}

func TestStorageNodePingsOnlyCoordinatorsRaftPeersAndCalledNodes(t *testing.T) {
	w, state := world.New(1), &cluster.State{Version: 1}
	t.Cleanup(w.Close)
	// Nodes 1 to 3 hold the catalog, and each further three one shard.
	for shard := range domain.ShardID(10) {
		state.Shards = append(state.Shards, cluster.Shard{ID: shard})
		for id := domain.NodeID(3*shard + 1); id <= domain.NodeID(3*shard+3); id++ {
			state.Shards[shard].Replicas = append(state.Shards[shard].Replicas, cluster.Replica{ID: domain.NewReplicaID(1, id)})
			w.StartNode(id)
		}
	}
	node, view, recipients := w.StartNode(4), cluster.NewView(), map[domain.NodeID]bool{}
	view.Publish(state)
	w.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		if from == 4 {
			recipients[to] = true
		}
		return to != 5
	}
	node.Run(func() { StartMonitor(StartProber(node.Loop, view), idleSequencer{}, false, false) })
	w.RunFor(10 * time.Second)
	require.ElementsMatch(t, []domain.NodeID{1, 2, 3, 5, 6}, slices.Collect(maps.Keys(recipients)), "the silent node 5 must start no survey")

	node.Run(node.Loop.GetPath(20).ExpectReply)
	w.RunFor(time.Second)
	require.True(t, recipients[20])
	require.Zero(t, node.Loop.GetPath(20).Silence)
}

// countingSequencer counts the checks of a Monitor.
type countingSequencer struct {
	idleSequencer
	checkCount *int
}

func (s countingSequencer) Advance(domain.Revision, func()) { *s.checkCount++ }

func TestIdleStorageNodeOfALargeClusterRarelyContactsTheCoordinators(t *testing.T) {
	const seconds = 20
	for nodeCount, expectedInterval := range map[int]int{200: 1, 1000: 5} {
		w, view, checkCount, pingCount := world.New(1), cluster.NewView(), 0, 0
		t.Cleanup(w.Close)
		catalog := cluster.Shard{ID: domain.CatalogShard, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}}}
		view.Publish(&cluster.State{Version: 1, Nodes: make([]cluster.Node, nodeCount), Shards: []cluster.Shard{catalog}})
		w.StartNode(1)
		w.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
			if to == 1 {
				pingCount++
			}
			return true
		}
		node := w.StartNode(2)
		node.Run(func() {
			StartMonitor(StartProber(node.Loop, view), countingSequencer{checkCount: &checkCount}, false, false).Meter = StartMeter(node.Loop, view, &countingLog{})
		})
		w.RunFor(seconds*time.Second + tickInterval)
		require.Equal(t, seconds/expectedInterval, checkCount, "%d nodes", nodeCount)
		require.InDelta(t, seconds/expectedInterval, pingCount, 3, "%d nodes", nodeCount)
	}
}

func TestFailedDialsDoNotMakeAStorageNodeDialAllOthers(t *testing.T) {
	const nodeCount = 90
	w, view, state := world.New(1), cluster.NewView(), &cluster.State{Version: 1}
	t.Cleanup(w.Close)
	// Each node shares a shard with the next two. All but the first refuse connections.
	for id := domain.NodeID(1); id <= nodeCount; id++ {
		replicas := []cluster.Replica{{ID: domain.NewReplicaID(1, id)}, {ID: domain.NewReplicaID(2, id+1)}, {ID: domain.NewReplicaID(3, id+2)}}
		state.Shards = append(state.Shards, cluster.Shard{ID: domain.ShardID(id), Replicas: replicas})
	}
	view.Publish(state)
	recipients := map[domain.NodeID]bool{}
	w.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
		recipients[to] = true
		return true
	}
	node := w.StartNode(1)
	node.Run(func() {
		StartMonitor(StartProber(node.Loop, view), idleSequencer{}, false, false)
		node.Loop.Call(nodeCount/2, &query{}, time.Second, func(wire.Message, error) {})
	})
	w.RunFor(time.Minute)
	require.LessOrEqual(t, len(recipients), 10, "the Raft peers, the called node and their relays")
}

func TestCoordinatorOfALargeClusterSoonConfirmsAllLinksAfterADisconnect(t *testing.T) {
	const nodeCount = 900
	w, view := world.New(1), cluster.NewView()
	t.Cleanup(w.Close)
	state := &cluster.State{Version: 1, Nodes: []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleCoordinator}}}}
	node := w.StartNode(1)
	for id := domain.NodeID(2); id <= nodeCount; id++ {
		state.Shards = append(state.Shards, cluster.Shard{ID: domain.ShardID(id), Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, id)}}})
		w.StartNode(id)
	}
	view.Publish(state)
	var prober *Prober
	node.Run(func() {
		prober = StartProber(node.Loop, view)
		for id := domain.NodeID(2); id <= nodeCount; id++ {
			node.Loop.DeliverDisconnect(id)
		}
	})
	w.RunFor(5 * time.Second)
	require.Empty(t, prober.ListUnreachablePeers())
}

func TestGatewayDoesNotSuspectLivePeersWithManySlowCalls(t *testing.T) {
	const nodeCount, callsPerTick = 900, 30
	for name, deadCount := range map[string]domain.NodeID{"all live": 0, "a zone is dead": nodeCount / 3} {
		t.Run(name, func(t *testing.T) {
			w, view := world.New(1), cluster.NewView()
			t.Cleanup(w.Close)
			state := &cluster.State{Version: 1, Nodes: []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleGateway}}}}
			node, lastLiveID, pingCount := w.StartNode(1), nodeCount-deadCount, 0
			for id := domain.NodeID(2); id <= nodeCount; id++ {
				state.Shards = append(state.Shards, cluster.Shard{ID: domain.ShardID(id), Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, id)}}})
				w.StartNode(id)
			}
			w.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
				if from == 1 {
					pingCount++
				}
				return to <= lastLiveID
			}
			view.Publish(state)
			node.Run(func() { StartProber(node.Loop, view) })
			const tickCount = 100
			for tick := range tickCount {
				for index := range callsPerTick {
					node.Loop.GetPath(domain.NodeID(2 + (tick*callsPerTick+index)%(nodeCount-1))).ExpectReply()
				}
				w.RunFor(tickInterval)
				for id := domain.NodeID(2); id <= lastLiveID; id++ {
					require.False(t, node.Loop.GetPath(id).IsSilent(), "node %d in tick %d", id, tick)
				}
			}
			require.LessOrEqual(t, pingCount, tickCount*(callsPerTick+maxPingedCount+1))
		})
	}
}
