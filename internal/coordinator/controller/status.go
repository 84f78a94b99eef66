package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// statusReporter describes the cluster and its problems. It has no state, and executes no command.
type statusReporter struct {
	observer
	replicas interface {
		describeReplicaProblem(state *cluster.State, shard cluster.Shard, replica cluster.Replica) string
	}
	moves interface {
		describeMove(move cluster.Move) admin.Move
		getStallDuration(id domain.MoveID) (duration time.Duration, isStalled bool)
		getMoveCounts() (completedCount, failedCount uint64)
	}
	keys interface {
		surveyTypes(task *eventloop.Task) []keyspace.Route
		getTypeCounts() []typeCount
	}
	versions versionProber
}

// getStatus asks every group for its leader now. Load figures are a few seconds old.
func (r *statusReporter) getStatus(task *eventloop.Task, request admin.StatusRequest) (admin.Status, error) {
	var minReportTime time.Duration
	if request.AwaitsHeartbeats {
		minReportTime = r.loop.GetTime()
	}
	silentNodes := r.nodes.waitForReports(task, minReportTime)
	versions := r.versions.prepareActivation(task).Nodes
	r.groups.probeGroups(task, r.View.GetState().Shards)
	var uncounted []keyspace.Route
	if request.WithKeyCounts && len(r.View.GetState().Routing) > 0 {
		uncounted = r.keys.surveyTypes(task)
	}
	status := r.describeCluster()
	markUncounted(&status, uncounted)
	for _, node := range silentNodes {
		status.Problems = append(status.Problems, admin.Problem{Description: fmt.Sprintf("node %d has missed a heartbeat", node)})
	}
	for _, node := range status.Nodes {
		if request.AwaitsHeartbeats && r.Catalog.GetContact(node.ID).Report.IsCold {
			status.Problems = append(status.Problems, admin.Problem{Description: fmt.Sprintf("node %d is loading its cache, so it would serve the requests of a stopped node slowly", node.ID)})
		}
	}
	addVersions(&status, r.View.GetState().GetFormatVersion(), versions)
	return status, nil
}

func (r *statusReporter) describeCluster() admin.Status {
	state := r.View.GetState()
	status := admin.Status{
		ClusterID: fmt.Sprintf("%x", state.ClusterID), IsReady: len(state.Routing) > 0,
		IsBalancerEnabled: state.Settings.IsBalancerEnabled, CompactRevision: state.CompactRevision,
		Spans: append([]keyspace.Route{}, state.Routing...), Types: r.describeTypes(state), Rules: describeRules(state),
		Shards: []admin.Shard{}, Moves: []admin.Move{}, Indexes: r.describeIndexes(),
		ContinuousBackups: describeBackups(state, r.loop.GetWallTime()), Standby: describeStandby(state, r.loop.GetWallTime()),
	}
	for _, node := range state.Nodes {
		status.Nodes = append(status.Nodes, r.describeNode(node))
	}
	for _, shard := range state.Shards {
		described := r.describeShard(shard)
		if status.IsReady = status.IsReady && described.Leader != 0; shard.ID == domain.CatalogShard {
			status.Catalog = described
		} else {
			status.Shards = append(status.Shards, described)
		}
	}
	for _, move := range state.Moves {
		status.Moves = append(status.Moves, r.moves.describeMove(move))
	}
	status.Problems = r.listProblems(state, status.Types)
	return status
}

func (r *statusReporter) describeNode(node cluster.Node) admin.Node {
	report, penalty := r.Catalog.GetContact(node.ID).Report, r.nodes.getFailures(node).Penalty
	described := admin.Node{
		ID: node.ID, PID: report.ProcessID, DataDirectory: report.DataDirectory, Command: report.Command, Zone: node.Zone,
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, IsLive: r.nodes.isLive(node.ID), IsDraining: node.IsDraining,
		SlowResource: string(node.SlowResource), Alarms: report.Alarms, FailureCount: penalty.FailureCount, IsPenalized: penalty.IsActive,
		RemovedShardDirectories: report.RemovedShardDirectories,
	}
	described.Utilization = r.groups.usage.nodeUsages[node.ID].ListUtilizations()
	for _, role := range node.Roles {
		described.Roles = append(described.Roles, string(role))
	}
	return described
}

func (r *statusReporter) describeShard(shard cluster.Shard) admin.Shard {
	observation := r.groups.observeShard(shard.ID)
	described := admin.Shard{
		ID: shard.ID, Leader: observation.group.Leader, Load: observation.getLoad(), DiskBytes: observation.usage.DiskBytes, IsDraining: shard.IsDraining,
		CompactRevision: r.View.GetState().GetShardCompactRevision(shard.ID), LogUtilization: observation.logUsage.Utilization,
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
func (r *statusReporter) describeTypes(state *cluster.State) []admin.Type {
	described := []admin.Type{}
	if len(state.Routing) == 0 {
		return described
	}
	layout := state.GetLayout()
	loads := map[string]admin.Load{}
	for _, prefix := range r.groups.usage.profile.ListTypes(layout) {
		if len(prefix) <= maxTypePrefixBytes {
			loads[prefix] = admin.Load{}
		}
	}
	for _, route := range state.Routing {
		loads[layout.FindSpanScope(route.Span).Type] = admin.Load{}
	}
	delete(loads, "")
	other := admin.Type{Name: otherTypeName, Prefix: layout.Prefix + "/"}
	for _, count := range r.keys.getTypeCounts() {
		if count.isOther {
			other.KeyCount += count.keyCount
			other.Shards = append(other.Shards, state.Routing.FindRoute(count.span.Start).Shard)
			continue
		}
		prefix := layout.ParseScope(count.span.Start).Type
		blocks := clipBlocks(r.groups.observeShard(state.Routing.FindRoute(count.span.Start).Shard).usage.Blocks, count.span)
		loads[prefix] = admin.Load{
			KeyCount:  loads[prefix].KeyCount + count.keyCount,
			ByteCount: loads[prefix].ByteCount + int64(float64(count.keyCount)*getMeanSize(blocks)),
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(loads)) {
		span, load := keyspace.NewPrefixSpan(prefix), loads[prefix]
		traffic := r.groups.usage.profile.GetLoad(span)
		load.ReadsPerSecond = max(traffic[balancer.Requests]-traffic[balancer.Writes], 0)
		load.WritesPerSecond, load.FeedBytesPerSecond = traffic[balancer.Writes], traffic[balancer.FeedBytes]
		described = append(described, admin.Type{
			Name: admin.GetResourceName(layout.GetTypeName(prefix)), Prefix: prefix, Shards: balancer.ListOwners(state.Routing, span), Load: load,
		})
	}
	if other.KeyCount > 0 {
		other.Shards = slices.Compact(slices.Sorted(slices.Values(other.Shards)))
		described = append(described, other)
	}
	return described
}
