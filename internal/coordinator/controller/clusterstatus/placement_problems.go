package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// listPlacementProblems describes the groups that depend on one node or one zone, and the slow nodes.
func (r *Reporter) listPlacementProblems(state *cluster.State, types []admin.Type) (problems []admin.Problem) {
	for _, shard := range state.Shards {
		if node, zones := r.findWaitingDrain(state, shard); len(zones) > 0 {
			problems = append(problems, admin.Problem{IsAdvisory: true, UnsafeZones: zones, Description: fmt.Sprintf(
				"%s can come to depend on any of the zones %q when its replica leaves the draining node %d; finish that drain, or run `kshard cancel --node %[3]d`",
				monitor.NameGroup(shard.ID), zones, node)})
		}
		voterCount, problem := len(shard.ListVoters()), admin.Problem{}
		switch zone, count := r.findZoneViolation(state, shard); {
		case voterCount < cluster.MinRedundantCount:
			problem.Description = fmt.Sprintf("%s has %d of the %d replicas that it needs to survive the loss of a node", monitor.NameGroup(shard.ID), voterCount, cluster.MinRedundantCount)
		case zone != "":
			problem.IsAdvisory = true
			problem.Description = fmt.Sprintf("%s has %d of its %d replicas in zone %q and would stop without that zone; one moves once another zone has a spare %s node",
				monitor.NameGroup(shard.ID), count, voterCount, zone, monitor.GetHostRole(shard.ID))
		default:
			continue
		}
		problem.AffectedTypes = listAffectedTypes(state, types, shard.ID)
		problems = append(problems, problem)
	}
	for _, node := range state.Nodes {
		sample, description := r.Catalog.GetContact(node.ID).Report.Latencies, ""
		if r.Nodes.IsStillSlow(state, node) {
			description = fmt.Sprintf("node %d has a slow %s (latency now %v), so its replicas get no leadership or feed until it has recovered",
				node.ID, node.SlowResource, sample.GetLatency(node.SlowResource).Round(100*time.Microsecond))
		} else if sample.HasStalledDisk() {
			description = fmt.Sprintf("node %d has a slow disk (latency now %v), which delays the writes of its shards", node.ID, sample.Disk.Round(time.Millisecond))
		}
		if description != "" && r.Nodes.IsLive(node.ID) {
			problems = append(problems, admin.Problem{
				Description: description, AffectedTypes: listAffectedTypes(state, types, listHostedShards(state, node.ID)...), IsAdvisory: true,
			})
		}
	}
	return problems
}

// findWaitingDrain returns a draining node with a voter of shard, and the zones whose share of the voters that drain can raise.
// An obstacle such as a spare's penalty ends by itself, so the replacement may start right after status has answered.
func (r *Reporter) findWaitingDrain(state *cluster.State, shard cluster.Shard) (draining domain.NodeID, zones []string) {
	members := r.Nodes.ListMembers(state, shard, nil)
	index := slices.IndexFunc(members, func(member placement.Node) bool { return state.FindNode(member.ID).IsDraining })
	if index < 0 || shard.IsReconfiguring() {
		return 0, nil
	}
	hosts := r.Nodes.ListSpareNodes(state, shard)
	if shard.ID == domain.CatalogShard && len(members) > cluster.MinRedundantCount { // It may shrink instead.
		hosts = append(hosts, members...)
	}
	for _, host := range hosts {
		if host.Zone != "" {
			zones = append(zones, host.Zone)
		}
	}
	slices.Sort(zones)
	return members[index].ID, slices.Compact(zones)
}

// listZoneProblems describes why the registered zones may differ from the real ones. Nodes can start from different cluster files.
func listZoneProblems(state *cluster.State) (problems []admin.Problem) {
	if err := cluster.CheckZoneSpelling(state.Nodes); err != nil {
		problems = append(problems, admin.Problem{IsAdvisory: true, Description: err.Error()})
	}
	var nodesWithoutZone []domain.NodeID
	hasZones := false
	for _, node := range state.Nodes {
		hasZones = hasZones || node.Zone != ""
		if node.Zone == "" && node.Disk != 0 {
			nodesWithoutZone = append(nodesWithoutZone, node.ID)
		}
	}
	if hasZones && len(nodesWithoutZone) > 0 {
		problems = append(problems, admin.Problem{IsAdvisory: true, Description: fmt.Sprintf(
			"nodes %v have no zone although others do, so a shard may depend on one zone; set their zone in the cluster file, and restart them", nodesWithoutZone)})
	}
	return problems
}

// findZoneViolation returns the zone that the group depends on and its number of replicas there. It
// returns "" if there is none, or if the cluster has too few zones to survive the loss of one.
func (r *Reporter) findZoneViolation(state *cluster.State, shard cluster.Shard) (zone string, replicaCount int) {
	zone, replicaCount = placement.FindCriticalZone(r.Nodes.ListMembers(state, shard, nil))
	zones := map[string]bool{}
	for _, node := range state.Nodes {
		if node.Zone != "" && node.Disk != 0 {
			zones[node.Zone] = true
		}
		if zone == "" || len(zones) >= cluster.MinRedundantCount {
			return zone, replicaCount
		}
	}
	return "", 0
}
