package catalog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestNodeRefusesAStateThatLacksAllocatedIDs(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	forked := *gateway.view.GetState()
	forked.Version += 100
	c.addShards(gateway)
	c.RunFor(time.Second)
	change := &delta{position: position{ClusterID: forked.ClusterID, Version: forked.Version}, Records: catalogstate.DiffStates(&cluster.State{}, &forked)}
	c.nodes[1].Run(func() { c.nodes[1].client.applyDelta(change) })
	require.NotNil(t, c.nodes[1].view.GetState().FindShard(1))
}

func TestNodeServesNoStateFromBeforeItsDiskWasReplaced(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.addShards(gateway)
	for _, id := range c.coordinators {
		c.crashNode(id)
	}
	c.nodes[20].disk.disk++
	var reply wire.Message
	c.runTask(gateway, func(task *eventloop.Task) { reply, _ = task.Call(20, &pollRequest{IsImmediate: true}, time.Second) })
	require.Zero(t, reply.(*pollReply).Delta.Version)
}

// All coordinators return to snapshots while gateway 10 is cut off. The two histories change different records.
func TestNodeHaltsWithTheStateOfADiscardedHistory(t *testing.T) {
	for name, test := range map[string]struct {
		changeCount int
		isForgotten bool
	}{
		"the new history is shorter":                  {changeCount: 0},
		"the new history is longer":                   {changeCount: 20},
		"the coordinators have forgotten the version": {changeCount: 20, isForgotten: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.states = nil
			gateway, snapshots := c.startCluster(), map[domain.NodeID]*vfs.MemFS{}
			c.RunFor(time.Second)
			for _, id := range c.coordinators {
				snapshots[id] = c.nodes[id].fs.CrashClone(vfs.CrashCloneCfg{})
			}
			for index := range 9 {
				c.executeCommand(gateway, catalogstate.SetNodeDraining{Node: 10, IsDraining: index%2 == 0})
			}
			if test.isForgotten {
				c.addShards(gateway)
				c.eraseDisk(20)
			}
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 10 && to != 10 }
			for _, id := range c.coordinators {
				c.crashNode(id)
				c.nodes[id].fs, c.nodes[id].bootRecord = snapshots[id], world.BootRecord{}
			}
			c.RunFor(time.Second)
			for _, id := range c.coordinators {
				c.startNode(id, cluster.RoleCoordinator)
			}
			leader := c.waitForLeader()
			for index := range test.changeCount {
				c.executeCommand(leader, catalogstate.UpdateSettings{ReplicaCount: new(1 + 2*(index%2))})
			}
			if c.RunFor(time.Second); test.isForgotten {
				for _, id := range c.coordinators {
					p := c.nodes[id].client.machine.publisher
					p.changes, p.checksums = nil, p.checksums[len(p.checksums)-1:]
				}
			}
			c.Filter = nil
			c.waitUntil("the gateway halts", func() bool { return gateway.HaltError != nil })
			require.ErrorIs(t, gateway.HaltError, ErrForkedView)
			gateway = c.startNode(10, cluster.RoleGateway)
			c.waitUntil("the gateway is registered", gateway.client.IsRegistered)
			c.RunFor(5 * time.Second)
			require.False(t, gateway.view.GetState().FindNode(10).IsDraining)
		})
	}
}

// A sole coordinator that runs on a snapshot from before the cluster grew must not stop the other nodes.
func TestNodeIgnoresTheHistoryOfAMinority(t *testing.T) {
	c := newTestCluster(t, 1)
	c.coordinators, c.states = []domain.NodeID{1}, nil
	gateway := c.startCluster()
	grown := *gateway.view.GetState()
	grown.Version += 100
	grown.Shards = []cluster.Shard{{Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}, {ID: domain.NewReplicaID(2, 2)}, {ID: domain.NewReplicaID(3, 3)}}}}
	gateway.Run(func() { gateway.client.publishState(&grown, 1) })
	c.RunFor(10 * time.Second)
	require.NoError(t, gateway.HaltError)
}
