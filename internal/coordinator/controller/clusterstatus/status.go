// Package clusterstatus describes a cluster and its problems, for `kshard status` and the metrics. It reads the catalog
// and the measurements of package monitor on the controller's event loop, and changes neither the catalog nor a shard.
package clusterstatus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// VersionProber is the part of versionController that status and the admin API use.
type VersionProber interface {
	PrepareActivation(task *eventloop.Task) catalogstate.ActivateVersion
}

// Reporter describes the cluster and its problems. It has no state, and executes no command.
type Reporter struct {
	monitor.Observer
	Replicas interface {
		DescribeReplicaProblem(state *cluster.State, shard cluster.Shard, replica cluster.Replica) string
		IsCatalogChangePending(state *cluster.State) bool
	}
	Moves interface {
		DescribeMove(move cluster.Move) admin.Move
		GetStallDuration(id domain.MoveID) (duration time.Duration, isStalled bool)
		GetMoveCounts() (completedCount, failedCount uint64)
	}
	Keys interface {
		SurveyTypes(task *eventloop.Task) []keyspace.Route
		GetTypeCounts() []monitor.TypeCount
	}
	Versions VersionProber
}

// GetStatus asks every group for its leader now. Load figures are a few seconds old.
func (r *Reporter) GetStatus(task *eventloop.Task, request admin.StatusRequest) (admin.Status, error) {
	var minReportTime time.Duration
	if request.AwaitsHeartbeats {
		minReportTime = r.Loop.GetTime()
	}
	silentNodes := r.Nodes.WaitForReports(task, minReportTime)
	versions := r.Versions.PrepareActivation(task).Nodes
	r.Groups.ProbeGroups(task, r.View.GetState().Shards)
	var uncounted []keyspace.Route
	if request.WithKeyCounts && len(r.View.GetState().Routing) > 0 {
		uncounted = r.Keys.SurveyTypes(task)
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
	if status.CheckSafeToStop() == nil {
		status.Problems = append(status.Problems, r.probeWitnessProblems(task)...)
	}
	if request.AwaitsHeartbeats {
		status.Problems = append(status.Problems, listClientProblems(r.View.GetState().Nodes, r.Catalog.GetContact)...)
	}
	addVersions(&status, r.View.GetState().GetFormatVersion(), versions)
	return status, nil
}

func (r *Reporter) describeCluster() admin.Status {
	state := r.View.GetState()
	status := admin.Status{
		ClusterID: fmt.Sprintf("%x", state.ClusterID), IsReady: len(state.Routing) > 0,
		IsBalancerEnabled: state.Settings.IsBalancerEnabled, CompactRevision: state.CompactRevision,
		Spans: append([]keyspace.Route{}, state.Routing...), Types: r.describeTypes(state), Rules: DescribeRules(state),
		Shards: []admin.Shard{}, Moves: []admin.Move{}, Indexes: r.DescribeIndexes(),
		ContinuousBackups: describeBackups(state, r.Loop.GetWallTime()), Standby: describeStandby(state, r.Loop.GetWallTime()),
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
		status.Moves = append(status.Moves, r.Moves.DescribeMove(move))
	}
	status.Problems = r.listProblems(state, status.Types)
	return status
}

func (r *Reporter) describeNode(node cluster.Node) admin.Node {
	report, penalty := r.Catalog.GetContact(node.ID).Report, r.Nodes.GetFailures(node).Penalty
	described := admin.Node{
		ID: node.ID, PID: report.ProcessID, DataDirectory: report.DataDirectory, Command: report.Command, Zone: node.Zone,
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, IsLive: r.Nodes.IsLive(node.ID), IsDraining: node.IsDraining,
		SlowResource: string(node.SlowResource), Alarms: report.Alarms, FailureCount: penalty.FailureCount, IsPenalized: penalty.IsActive,
		RemovedShardDirectories: report.RemovedShardDirectories,
	}
	described.Utilization = r.Groups.Usage.NodeUsages[node.ID].ListUtilizations()
	for _, role := range node.Roles {
		described.Roles = append(described.Roles, string(role))
	}
	return described
}

func (r *Reporter) describeShard(shard cluster.Shard) admin.Shard {
	observation := r.Groups.ObserveShard(shard.ID)
	described := admin.Shard{
		ID: shard.ID, Leader: observation.Group.Leader, Load: observation.GetLoad(), DiskBytes: observation.Usage.DiskBytes, IsDraining: shard.IsDraining,
		CompactRevision: r.View.GetState().GetShardCompactRevision(shard.ID), LogUtilization: observation.LogUsage.Utilization,
	}
	for _, replica := range shard.Replicas {
		if node := replica.ID.GetNode(); !slices.Contains(described.Replicas, node) {
			described.Replicas = append(described.Replicas, node)
		}
	}
	return described
}

// describeTypes returns the types that have keys, traffic or a route of their own, in key order.
func (r *Reporter) describeTypes(state *cluster.State) []admin.Type {
	described := []admin.Type{}
	if len(state.Routing) == 0 {
		return described
	}
	layout := state.GetLayout()
	loads := map[string]admin.Load{}
	for _, prefix := range r.Groups.Usage.Profile.ListTypes(layout) {
		if len(prefix) <= monitor.MaxTypePrefixBytes {
			loads[prefix] = admin.Load{}
		}
	}
	for _, route := range state.Routing {
		loads[layout.FindSpanScope(route.Span).Type] = admin.Load{}
	}
	delete(loads, "")
	other := admin.Type{Name: monitor.OtherTypeName, Prefix: layout.Prefix + "/"}
	for _, count := range r.Keys.GetTypeCounts() {
		if count.IsOther {
			other.KeyCount += count.KeyCount
			other.Shards = append(other.Shards, state.Routing.FindRoute(count.Span.Start).Shard)
			continue
		}
		prefix := layout.ParseScope(count.Span.Start).Type
		blocks := monitor.ClipBlocks(r.Groups.ObserveShard(state.Routing.FindRoute(count.Span.Start).Shard).Usage.Blocks, count.Span)
		loads[prefix] = admin.Load{
			KeyCount:  loads[prefix].KeyCount + count.KeyCount,
			ByteCount: loads[prefix].ByteCount + int64(float64(count.KeyCount)*monitor.GetMeanSize(blocks)),
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(loads)) {
		span, load := keyspace.NewPrefixSpan(prefix), loads[prefix]
		traffic := r.Groups.Usage.Profile.GetLoad(span)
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

// addVersions sets the format versions of status and of its nodes.
func addVersions(status *admin.Status, active codec.Version, stated []catalogstate.NodeVersion) {
	status.FormatVersion = active
	for index := range status.Nodes {
		node := &status.Nodes[index]
		node.MaxFormatVersion = active
		if found := slices.IndexFunc(stated, func(version catalogstate.NodeVersion) bool { return version.Node == node.ID }); found >= 0 {
			node.MaxFormatVersion = stated[found].MaxVersion
		}
	}
}

// markUncounted marks the parts of status that depend on the key counts of routes.
func markUncounted(status *admin.Status, routes []keyspace.Route) {
	status.UncountedSpans = routes
	for index := range status.Types {
		span := keyspace.NewPrefixSpan(status.Types[index].Prefix)
		status.Types[index].IsKeyCountStale = slices.ContainsFunc(routes, func(route keyspace.Route) bool { return route.Overlaps(span) })
	}
}
