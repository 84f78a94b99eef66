package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// listProblems describes what is wrong: outages first, then reduced redundancy.
func (r *Reporter) listProblems(state *cluster.State, types []admin.Type) []admin.Problem {
	outages, risks := []admin.Problem{}, r.listAlarmProblems(state, types)
	if len(state.Routing) == 0 {
		outages = append(outages, admin.Problem{Description: fmt.Sprintf("the cluster is forming: %d of %d storage nodes have registered",
			len(r.Nodes.ListHosts(state, cluster.RoleStorage)), max(state.Settings.InitialStorageNodeCount, state.Settings.ReplicaCount))})
	}
	if state.IsIngesting {
		outages = append(outages, describeIngestProblem(state))
	}
	outages = append(outages, listFillProblems(state, types)...)
	outages = append(outages, r.listStallProblems(state, types)...)
	for _, shard := range state.Shards {
		addProblem := func(problems *[]admin.Problem, format string, arguments ...any) {
			description := monitor.NameGroup(shard.ID) + " " + fmt.Sprintf(format, arguments...)
			*problems = append(*problems, admin.Problem{Description: description, AffectedTypes: listAffectedTypes(state, types, shard.ID)})
		}
		observation := r.Groups.ObserveShard(shard.ID)
		if !observation.HasLeader() {
			if lost := listNodesWithFormerDisks(state, shard); 2*len(lost) >= len(shard.ListVoters()) {
				addProblem(&outages, "has no leader, because nodes %v have lost the disks of their replicas; start them on their current disks, or run `kshard recover`", lost)
			} else if down := r.listUnavailableNodes(state, shard); 2*len(down) >= len(shard.ListVoters()) {
				addProblem(&outages, "has no leader, so its requests stall; a majority of its nodes %v must run and reach each other; restart nodes %v, or run `kshard recover shard %d` if their disks are lost",
					r.describeShard(shard).Replicas, down, shard.ID)
			} else {
				addProblem(&outages, "has no leader, so its requests stall; a majority of its nodes %v must run and reach each other%s",
					r.describeShard(shard).Replicas, describeRecoveryWait(state, shard.ID, slices.Concat(lost, down)))
			}
			continue
		}
		if observation.Usage.IsNearFull {
			addProblem(&outages, "is nearly full and refuses growth; free disk space, or move keys to another shard")
		}
		if observation.IsBackingOff(r.Loop.GetTime()) {
			addProblem(&risks, "failed a move: %v", observation.MoveFailure)
		}
		for _, replica := range shard.Replicas {
			if problem := r.Replicas.DescribeReplicaProblem(state, shard, replica); problem != "" {
				addProblem(&risks, "%s", problem)
			}
		}
	}
	for _, node := range state.Nodes {
		var problem admin.Problem
		switch contact := r.Catalog.GetContact(node.ID); {
		case !r.Nodes.IsLive(node.ID):
			problem.Description = fmt.Sprintf("node %d %v has sent no heartbeat for %v", node.ID, node.Roles, contact.Silence.Round(time.Second))
		case contact.Report.IsNearFull:
			problem.Description = fmt.Sprintf("the disk of node %d is nearly full; free space on it, or drain the node", node.ID)
		case r.Nodes.IsUnderDiskPressure(node):
			problem.IsAdvisory = true
			problem.Description = fmt.Sprintf("the disk of node %d is low on space, so any shard on it keeps less history; free space on it, or drain the node", node.ID)
		default:
			continue
		}
		problem.AffectedTypes = listAffectedTypes(state, types, listHostedShards(state, node.ID)...)
		risks = append(risks, problem)
	}
	if r.Replicas.IsCatalogChangePending(state) {
		risks = append(risks, admin.Problem{Description: "the catalog is about to change its voters; stop no coordinator yet"})
	}
	risks = append(risks, listSequencerProblems(state)...)
	risks = append(risks, listDeletionProblems(state)...)
	risks = append(risks, listBackupProblems(state, r.Loop.GetWallTime())...)
	risks = append(risks, r.listSpaceProblems(state)...)
	risks = append(risks, r.listLinkProblems(state)...)
	risks = append(risks, r.listPlacementProblems(state, types)...)
	risks = append(risks, listZoneProblems(state)...)
	risks = append(risks, listDivisionProblems(state)...)
	risks = append(risks, r.listPrefixProblems(state)...)
	risks = append(risks, r.listWatchProblems(state)...)
	return append(outages, risks...)
}

// listSequencerProblems describes why a healthy catalog does not imply a healthy sequencer.
func listSequencerProblems(state *cluster.State) (problems []admin.Problem) {
	candidates := state.ListSequencerCandidates()
	if state.Sequencer.IsSealed || !slices.EqualFunc(state.Sequencer.Members, candidates, cluster.SequencerMember.HasSameIdentity) {
		problems = append(problems, admin.Problem{Description: "the sequencer is changing its members; stop no coordinator yet"})
	}
	for _, member := range candidates {
		if node := state.FindNode(member.Node); node != nil && !node.HasRole(cluster.RoleCoordinator) {
			problems = append(problems, admin.Problem{Description: fmt.Sprintf(
				"the catalog has a replica on node %d, which lacks the coordinator role; give it that role again, or start a spare coordinator", node.ID)})
		}
	}
	return problems
}

func listHostedShards(state *cluster.State, node domain.NodeID) (hosted []domain.ShardID) {
	for _, shard := range state.ListDataShards() {
		if shard.HasReplicaOn(node) {
			hosted = append(hosted, shard.ID)
		}
	}
	return hosted
}

// listAffectedTypes names the known types with keys on shards. The catalog holds no type.
func listAffectedTypes(state *cluster.State, types []admin.Type, shards ...domain.ShardID) (names []string) {
	isAffected := func(shard domain.ShardID) bool { return slices.Contains(shards, shard) }
	for _, resourceType := range types {
		if slices.ContainsFunc(resourceType.Shards, isAffected) {
			if names = append(names, resourceType.Name); slices.ContainsFunc(resourceType.Shards, func(shard domain.ShardID) bool { return !isAffected(shard) }) {
				names[len(names)-1] += " (in part)"
			}
		}
	}
	if slices.ContainsFunc(state.Routing, func(route keyspace.Route) bool {
		return isAffected(route.Shard) && state.GetLayout().FindSpanScope(route.Span).Type == ""
	}) {
		names = append(names, "any other type in its spans")
	}
	return names
}

// listNodesWithFormerDisks returns the nodes that have registered another disk than that of their replica of shard.
func listNodesWithFormerDisks(state *cluster.State, shard cluster.Shard) (nodes []domain.NodeID) {
	for _, replica := range shard.Replicas {
		if node := state.FindNode(replica.ID.GetNode()); node != nil && node.Disk != replica.Disk {
			nodes = append(nodes, node.ID)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listUnavailableNodes returns the nodes of shard that are down or have lost the disk of their replica.
func (r *Reporter) listUnavailableNodes(state *cluster.State, shard cluster.Shard) []domain.NodeID {
	lost := listNodesWithFormerDisks(state, shard)
	return slices.DeleteFunc(r.describeShard(shard).Replicas, func(id domain.NodeID) bool { return r.Nodes.IsLive(id) && !slices.Contains(lost, id) })
}

func listDeletionProblems(state *cluster.State) (problems []admin.Problem) {
	for _, deletion := range state.Deletions {
		if deletion.Phase == cluster.DeletionCommitted {
			problems = append(problems, admin.Problem{IsAdvisory: true, Description: fmt.Sprintf(
				"shards %v are deleting the range %v, whose requests wait until then; its last revision with all keys is %d",
				deletion.PendingShards, deletion.Span, deletion.Revision)})
		}
	}
	return problems
}
