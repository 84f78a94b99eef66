package node

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/progress"
)

// A group takes no writes during a handover, so the attempts of a node that keeps failing become rarer.
const (
	minHandoverInterval = 500 * time.Millisecond
	maxHandoverInterval = 4 * time.Second
)

// startMonitor makes the node give up each kind of work that a peer can finish and it cannot.
func (n *Node) startMonitor() {
	n.monitor = progress.NewMonitor(n.Loop, n.View, n.Sequencer, n.Shards)
	if n.Host != nil {
		n.addLeadershipDuty(false)
		n.addLeadershipDuty(true)
	}
	if n.Gateway != nil {
		n.Withdrawal.AddListener(n.Shards.SetWithdrawn)
		n.Withdrawal.AddListener(n.monitor.SetWithdrawn)
		n.monitor.AddDuty(progress.Duty{
			NeedsShards: true, IsActive: func() bool { return true }, ListPeers: n.listGateways, IsBusy: n.Gateway.IsBusy,
			Apply: func(verdict progress.Verdict) { n.Withdrawal.applyVerdict(n.Loop, verdict) },
		})
	}
}

// addLeadershipDuty covers either the data shards or the catalog, whose controller needs all shards.
func (n *Node) addLeadershipDuty(isCatalog bool) {
	var nextTime time.Duration
	interval := minHandoverInterval
	n.monitor.AddDuty(progress.Duty{
		NeedsShards: isCatalog, NeedsDirectLink: true,
		IsActive: func() bool { return len(n.listLedShards(isCatalog)) > 0 },
		ListPeers: func() (peers []domain.NodeID) {
			for _, shard := range n.listLedShards(isCatalog) {
				peers = append(peers, listReplicaNodes(shard)...)
			}
			return peers
		},
		Apply: func(verdict progress.Verdict) {
			if !verdict.HasFailure {
				interval = minHandoverInterval
			} else if now := n.Loop.GetTime(); len(verdict.BetterPeers) > 0 && now >= nextTime {
				nextTime, interval = now+interval, min(2*interval, maxHandoverInterval)
				n.transferLeaderships(n.listLedShards(isCatalog), verdict.BetterPeers)
			}
		},
	})
}

func (n *Node) listLedShards(isCatalog bool) (shards []*cluster.Shard) {
	for _, group := range n.Host.ListGroups() {
		if shard := n.View.GetState().FindShard(group.Shard); shard != nil && n.Host.GetDisk() != 0 && group.IsLeader() && (shard.ID == domain.CatalogShard) == isCatalog {
			shards = append(shards, shard)
		}
	}
	return shards
}

func listReplicaNodes(shard *cluster.Shard) (nodes []domain.NodeID) {
	for _, replica := range shard.Replicas {
		nodes = append(nodes, replica.ID.GetNode())
	}
	return nodes
}

// transferLeaderships selects each successor at random, because one that lags cannot win.
func (n *Node) transferLeaderships(shards []*cluster.Shard, betterPeers []domain.NodeID) {
	for _, shard := range shards {
		successors := slices.DeleteFunc(listReplicaNodes(shard), func(id domain.NodeID) bool { return !slices.Contains(betterPeers, id) })
		if len(successors) > 0 {
			successor := successors[n.Loop.Random.IntN(len(successors))]
			n.Loop.Logger.Warn("handing over a leadership that makes no progress", "shard", shard.ID, "new_leader", successor)
			n.Host.FindGroup(shard.ID).ForceHandover(successor)
		}
	}
}

// listGateways returns the registered gateways or, before the catalog is known, the configured ones.
func (n *Node) listGateways() (gateways []domain.NodeID) {
	nodes := n.View.GetState().Nodes
	if len(nodes) == 0 {
		nodes = n.options.Nodes
	}
	for _, node := range nodes {
		if node.HasRole(cluster.RoleGateway) {
			gateways = append(gateways, node.ID)
		}
	}
	return gateways
}
