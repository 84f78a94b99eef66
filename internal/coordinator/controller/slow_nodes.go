package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const slowNodeInterval = 250 * time.Millisecond

// markSlowNodes maintains Node.SlowResource, by which gateways and evacuateLeaders avoid a node.
func (c *leaderController) markSlowNodes(task *eventloop.Task) {
	detectors := map[domain.NodeID]health.Detector{}
	for ; ; task.Sleep(slowNodeInterval) {
		state := c.View.GetState()
		for _, node := range state.Nodes {
			detector := detectors[node.ID]
			resource := c.detectSlowResource(state, node, &detector)
			detectors[node.ID] = detector
			if resource != node.SlowResource && c.tryCommand(task, catalog.SetSlowResource{Node: node.ID, Resource: resource}) {
				sample := c.Catalog.GetContact(node.ID).Report.Latencies
				c.loop.Logger.Warn("node speed changed", "measured_node", node.ID, "slow_resource", resource,
					"cpu_latency", sample.CPU, "disk_latency", sample.Disk, "network_latency", sample.Network)
			}
		}
	}
}

func (c *leaderController) detectSlowResource(state *cluster.State, node cluster.Node, detector *health.Detector) cluster.Resource {
	report, isFound := c.nodes.findRecentReport(node.ID)
	own, limits := report.Latencies, c.loop.Tuning.Placement
	// The second condition saves the search for the peers of nearly every node.
	if !isFound || (node.SlowResource == "" && max(own.CPU, own.Disk, own.Network) <= limits.MinExcessLatency) {
		detector.DiscardEvidence()
		return node.SlowResource
	}
	var peers []health.Sample
	for _, peer := range health.ListPeers(state, node.ID) {
		if report, isFound := c.nodes.findRecentReport(peer); isFound {
			peers = append(peers, report.Latencies)
		}
	}
	return detector.AddSample(c.loop.GetTime(), limits, node.SlowResource, own, peers)
}

// evacuateLeaders keeps leaderships off slow nodes, and returns each one when its node has recovered.
// It does both with the balancer off too.
func (c *leaderController) evacuateLeaders(task *eventloop.Task) {
	// formerLeaders holds the slow node that each shard's leadership was taken from.
	formerLeaders := map[domain.ShardID]domain.NodeID{}
	for ; ; task.Sleep(slowNodeInterval) {
		state := c.View.GetState()
		affected := slices.DeleteFunc(slices.Clone(state.Shards), func(shard cluster.Shard) bool {
			return formerLeaders[shard.ID] == 0 && !slices.ContainsFunc(shard.Replicas, func(r cluster.Replica) bool { return state.IsSlowNode(r.ID.GetNode()) })
		})
		if len(affected) == 0 {
			continue
		}
		c.groups.probeGroups(task, affected)
		groups := c.listLeaderGroups(state, state.Shards)
		transfers := placement.PlanEvacuation(groups, state.IsSlowNode)
		for _, group := range groups {
			if former := formerLeaders[group.Shard]; slices.Contains(group.Successors, former) {
				transfers = append(transfers, placement.Transfer{Shard: group.Shard, Node: former})
			} else if former == 0 && state.IsSlowNode(group.Leader) && group.Shard != domain.CatalogShard {
				formerLeaders[group.Shard] = group.Leader
			}
		}
		maps.DeleteFunc(formerLeaders, func(id domain.ShardID, former domain.NodeID) bool {
			shard := state.FindShard(id)
			return shard == nil || !shard.HasReplicaOn(former) || slices.Contains(transfers, placement.Transfer{Shard: id, Node: former})
		})
		c.transferLeaderships(task, transfers)
	}
}
