package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// getStatus asks every group for its leader now. Load figures are a few seconds old.
func (c *controller) getStatus(task *eventloop.Task, request admin.StatusRequest) (admin.Status, error) {
	var minReportTime time.Duration
	if request.AwaitsHeartbeats {
		minReportTime = c.loop.GetTime()
	}
	silentNodes := c.waitForReports(task, minReportTime)
	versions := c.prepareActivation(task).Nodes
	c.probeGroups(task, c.View.GetState().Shards)
	var uncounted []keyspace.Route
	if request.WithKeyCounts && len(c.View.GetState().Routing) > 0 {
		uncounted = c.surveyTypes(task)
	}
	status := c.describeCluster()
	markUncounted(&status, uncounted)
	for _, node := range silentNodes {
		status.Problems = append(status.Problems, admin.Problem{Description: fmt.Sprintf("node %d has missed a heartbeat", node)})
	}
	addVersions(&status, c.View.GetState().GetFormatVersion(), versions)
	return status, nil
}

func (c *controller) describeCluster() admin.Status {
	state := c.View.GetState()
	status := admin.Status{
		ClusterID: fmt.Sprintf("%x", state.ClusterID), IsReady: len(state.Routing) > 0,
		IsBalancerEnabled: state.Settings.IsBalancerEnabled, CompactRevision: state.CompactRevision,
		Spans: append([]keyspace.Route{}, state.Routing...), Types: c.describeTypes(state), Rules: describeRules(state),
		Shards: []admin.Shard{}, Moves: []admin.Move{},
	}
	for _, node := range state.Nodes {
		status.Nodes = append(status.Nodes, c.describeNode(node))
	}
	for _, shard := range state.Shards {
		described := c.describeShard(shard)
		if status.IsReady = status.IsReady && described.Leader != 0; shard.ID == wire.CatalogShard {
			status.Catalog = described
		} else {
			status.Shards = append(status.Shards, described)
		}
	}
	for _, move := range state.Moves {
		status.Moves = append(status.Moves, c.describeMove(move))
	}
	status.Problems = c.listProblems(state, status.Types)
	return status
}

// waitForReports waits for a heartbeat of each live node that arrives in this term and not before minTime.
// Heartbeats carry the process IDs. It returns the nodes that have sent none when it is overdue.
func (c *controller) waitForReports(task *eventloop.Task, minTime time.Duration) []wire.NodeID {
	for ; ; task.Sleep(retryInterval) {
		var silentNodes []wire.NodeID
		isOverdue, maxSilence := true, c.loop.GetTime()-minTime
		for _, node := range c.View.GetState().Nodes {
			if contact := c.Catalog.GetContact(node.ID); c.isLive(node.ID) && (!contact.HasReport || contact.Silence > maxSilence) {
				silentNodes = append(silentNodes, node.ID)
				isOverdue = isOverdue && contact.Silence >= catalog.HeartbeatInterval*3/2
			}
		}
		if isOverdue {
			return silentNodes
		}
	}
}

func (c *controller) describeNode(node cluster.Node) admin.Node {
	report, penalty := c.Catalog.GetContact(node.ID).Report, c.getFailures(node).Penalty
	described := admin.Node{
		ID: node.ID, PID: report.ProcessID, DataDirectory: report.DataDirectory, Command: report.Command, Zone: node.Zone,
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, IsLive: c.isLive(node.ID), IsDraining: node.IsDraining,
		SlowResource: string(node.SlowResource), Alarms: report.Alarms, FailureCount: penalty.FailureCount, IsPenalized: penalty.IsActive,
	}
	for _, role := range node.Roles {
		described.Roles = append(described.Roles, string(role))
	}
	return described
}

func (c *controller) describeShard(shard cluster.Shard) admin.Shard {
	observation := c.observeShard(shard.ID)
	described := admin.Shard{
		ID: shard.ID, Leader: observation.group.Leader, Load: observation.getLoad(), DiskBytes: observation.usage.DiskBytes, IsDraining: shard.IsDraining,
		CompactRevision: c.View.GetState().GetShardCompactRevision(shard.ID),
	}
	for _, replica := range shard.Replicas {
		if node := replica.ID.GetNode(); !slices.Contains(described.Replicas, node) {
			described.Replicas = append(described.Replicas, node)
		}
	}
	return described
}

// getLoad returns the shard's load in its last sampling window.
func (o *shardObservation) getLoad() admin.Load {
	load := admin.Load{KeyCount: o.usage.KeyCount}
	for _, block := range o.usage.Blocks {
		load.ByteCount += block.ByteCount
	}
	if seconds := o.usage.Window.Seconds(); seconds > 0 {
		load.ReadsPerSecond, load.WritesPerSecond = float64(o.usage.ReadCount)/seconds, float64(o.usage.WriteCount)/seconds
		for _, sample := range o.usage.Samples {
			load.FeedBytesPerSecond += float64(sample.FeedBytes) * (load.ReadsPerSecond + load.WritesPerSecond) / float64(len(o.usage.Samples))
		}
	}
	return load
}

// describeTypes returns the types that have keys, traffic or a route of their own, in key order.
func (c *controller) describeTypes(state *cluster.State) []admin.Type {
	described := []admin.Type{}
	if len(state.Routing) == 0 {
		return described
	}
	layout := state.GetLayout()
	loads := map[string]admin.Load{}
	for _, prefix := range c.usage.profile.ListTypes(layout) {
		loads[prefix] = admin.Load{}
	}
	for _, route := range state.Routing {
		loads[layout.FindSpanScope(route.Span).Type] = admin.Load{}
	}
	delete(loads, "")
	for _, count := range c.survey.counts {
		prefix := layout.ParseScope(count.span.Start).Type
		blocks := clipBlocks(c.observeShard(state.Routing.FindRoute(count.span.Start).Shard).usage.Blocks, count.span)
		loads[prefix] = admin.Load{
			KeyCount:  loads[prefix].KeyCount + count.keyCount,
			ByteCount: loads[prefix].ByteCount + int64(float64(count.keyCount)*getMeanSize(blocks)),
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(loads)) {
		span, load := keyspace.NewPrefixSpan(prefix), loads[prefix]
		traffic := c.usage.profile.GetLoad(span)
		load.ReadsPerSecond = max(traffic[balancer.Requests]-traffic[balancer.Writes], 0)
		load.WritesPerSecond, load.FeedBytesPerSecond = traffic[balancer.Writes], traffic[balancer.FeedBytes]
		described = append(described, admin.Type{
			Name: admin.GetResourceName(layout.GetTypeName(prefix)), Prefix: prefix, Shards: balancer.ListOwners(state.Routing, span), Load: load,
		})
	}
	return described
}
