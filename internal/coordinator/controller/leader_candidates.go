package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

// The reasons why a node should not lead, by rising weight. Their sum is the node's cost.
const (
	// costUnproven marks a node that is cold, near full or penalized. It receives leaderships last, but keeps those that it has.
	costUnproven = 1 << iota
	costSlow
	// costUnreachableShard counts only for the catalog, once for each group of which the node reaches no majority.
	costUnreachableShard
	costNoSequencer = 1 << 20
	costNoReport    = 1 << 21
)

// leaderCandidate is what leaderController knows about a node with a disk.
type leaderCandidate struct {
	detector health.Detector
	// penalty grows each time that the node stops reporting or loses a leadership to a fault. Until plannedLossEnd, a loss is no fault.
	penalty        backoff.Penalty
	plannedLossEnd time.Duration
}

func (c *leaderController) getCandidate(node domain.NodeID) *leaderCandidate {
	if c.candidates[node] == nil {
		c.candidates[node] = &leaderCandidate{}
		if record := c.View.GetState().FindNode(node); record != nil {
			c.candidates[node].detector.SlowResource = record.SlowResource
		}
	}
	return c.candidates[node]
}

func (c *leaderController) updatePenalty(node domain.NodeID, isFailing bool) {
	penalty := &c.getCandidate(node).penalty
	*penalty = penalty.Update(c.Loop.GetTime(), isFailing, backoff.NewLimits(c.Loop.Tuning.Placement.MinRecoveryDelay, c.Loop.Tuning.Health.MaxPenaltyDelay))
}

// recordLoss penalizes node for a leadership that it has lost to a fault. One fault ends all its leaderships, but
// their losses are observed at different times.
func (c *leaderController) recordLoss(node domain.NodeID) {
	if candidate := c.getCandidate(node); !candidate.penalty.IsActive && c.Loop.GetTime() >= candidate.plannedLossEnd {
		c.updatePenalty(node, true)
	}
}

func (c *leaderController) expectLoss(node domain.NodeID) {
	c.getCandidate(node).plannedLossEnd = c.Loop.GetTime() + 2*c.Loop.Tuning.Balancer.MonitorInterval
}

func (c *leaderController) isReportOverdue(node domain.NodeID) bool {
	return c.Catalog.GetContact(node).Silence > monitor.MaxReportAge+catalog.HeartbeatInterval/2+c.Loop.GetPath(node).RoundTrip
}

// getCost returns the sum of the reasons why node should not lead shard.
func (c *leaderController) getCost(state *cluster.State, shard cluster.Shard, node domain.NodeID) (cost int) {
	contact, record := c.Catalog.GetContact(node), state.FindNode(node)
	if record == nil || c.isReportOverdue(node) {
		return costNoReport
	}
	if contact.Report.LacksSequencer && !contact.IsCeilingLate {
		cost += costNoSequencer
	}
	if shard.ID == domain.CatalogShard {
		for _, other := range state.Shards {
			if lacksMajority(other, contact.Report.UnreachablePeers) {
				cost += costUnreachableShard
			}
		}
	}
	if c.getCandidate(node).detector.SlowResource != "" {
		cost += costSlow
	}
	if c.getCandidate(node).penalty.IsActive || c.Nodes.IsStopped(*record) || c.Nodes.GetFailures(*record).Penalty.GetLevel() > 1 ||
		contact.Report.IsCold || contact.Report.IsNearFull {
		cost += costUnproven
	}
	return cost
}

// sharesSlowDisk reports whether leader's disk is above health.SlowDiskLatency, and so many other voters' disks are similarly
// slow that each election and commit of shard would wait for one.
func (c *leaderController) sharesSlowDisk(shard cluster.Shard, leader domain.NodeID) bool {
	getLatency := func(node domain.NodeID) time.Duration { return c.Catalog.GetContact(node).Report.Latencies.Disk }
	fast := slices.DeleteFunc(shard.ListVoters(), func(id domain.ReplicaID) bool {
		return !c.isReportOverdue(id.GetNode()) && getLatency(id.GetNode()) > max(health.SlowDiskLatency, getLatency(leader)/3)
	})
	return getLatency(leader) > health.SlowDiskLatency && 2*len(fast) <= len(shard.ListVoters())
}

func lacksMajority(shard cluster.Shard, unreachablePeers []domain.NodeID) bool {
	if len(unreachablePeers) == 0 {
		return false
	}
	reachable := slices.DeleteFunc(shard.ListVoters(), func(id domain.ReplicaID) bool { return slices.Contains(unreachablePeers, id.GetNode()) })
	return 2*len(reachable) <= len(shard.ListVoters())
}

// updateCandidates advances the penalties, and compares the latencies in each node's report with those of its Raft peers.
func (c *leaderController) updateCandidates(state *cluster.State) {
	for _, node := range state.Nodes {
		if c.Nodes.IsStopped(node) {
			c.expectLoss(node.ID)
		}
		c.updatePenalty(node.ID, c.isReportOverdue(node.ID) && !c.Nodes.IsStopped(node))
		report, _ := c.Nodes.FindRecentReport(node.ID)
		c.getCandidate(node.ID).detector.AddSample(c.Loop.GetTime(), c.Loop.Tuning.Placement, report.Latencies, func() []health.Sample { return c.Nodes.ListPeerSamples(state, node.ID) })
	}
}

// publishSlowNodes maintains Node.SlowResource, by which gateways avoid a node. No transfer waits for it,
// because a catalog leader with a stalled disk finishes no command.
func (c *leaderController) publishSlowNodes(task *eventloop.Task) {
	for ; ; task.Sleep(leaderInterval) {
		for _, node := range c.View.GetState().Nodes {
			resource := c.getCandidate(node.ID).detector.SlowResource
			if resource != node.SlowResource && c.TryCommand(task, catalogstate.SetSlowResource{Node: node.ID, Resource: resource}) {
				sample := c.Catalog.GetContact(node.ID).Report.Latencies
				c.Loop.Logger.Warn("node speed changed", "measured_node", node.ID, "slow_resource", resource,
					"cpu_latency", sample.CPU, "disk_latency", sample.Disk, "network_latency", sample.Network)
			}
		}
	}
}
