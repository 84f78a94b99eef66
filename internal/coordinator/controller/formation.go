package controller

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const formationPollInterval = 20 * time.Millisecond

// formationController creates the first shards of a cluster.
type formationController struct {
	monitor.Observer
	timeout time.Duration
}

// formCluster creates the first shards once the configured storage nodes have registered, or once
// enough have and no other has followed for Options.FormationTimeout.
func (c *formationController) formCluster(task *eventloop.Task) {
	lastCount, lastChangeTime := 0, c.Loop.GetTime()
	for ; len(c.View.GetState().Routing) == 0; task.Sleep(formationPollInterval) {
		state := c.View.GetState()
		settings, hosts := state.Settings, c.Nodes.ListHosts(state, cluster.RoleStorage)
		if len(hosts) != lastCount {
			lastCount, lastChangeTime = len(hosts), c.Loop.GetTime()
		}
		isComplete := len(hosts) >= settings.InitialStorageNodeCount || c.Loop.GetTime()-lastChangeTime >= c.timeout
		if state.Version == 0 || len(hosts) < settings.ReplicaCount || !isComplete {
			continue
		}
		command := catalogstate.AddShards{FirstID: state.LastShardID + 1}
		for range max(settings.InitialShardCount, 1) {
			command.Nodes = append(command.Nodes, placement.SelectNodes(hosts, nil, settings.ReplicaCount))
		}
		command.Routing = buildInitialRouting(state.GetLayout(), command.FirstID, len(command.Nodes))
		if c.TryCommand(task, command) {
			c.Loop.Logger.Info("formed the cluster", "shard_count", len(command.Nodes), "storage_node_count", len(hosts))
		}
	}
}

// buildInitialRouting separates the types that are busiest in every large cluster. The first shard
// owns all other keys, those outside the layout's prefix included.
func buildInitialRouting(layout keyspace.Layout, first domain.ShardID, shardCount int) keyspace.Table {
	table := keyspace.Table{{Shard: first}}
	assignType := func(name string, shardIndex int) {
		table = table.Assign(keyspace.NewPrefixSpan(layout.Prefix+"/"+name+"/"), first+domain.ShardID(shardIndex))
	}
	if shardCount >= 2 {
		assignType("events", 1)
		assignType("leases", min(2, shardCount-1))
	}
	if shardCount >= 4 {
		assignType("pods", 3)
	}
	return table
}
