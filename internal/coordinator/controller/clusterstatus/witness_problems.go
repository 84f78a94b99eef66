package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// probeWitnessProblems describes the stops that the storage witnesses of format 5 forbid. It needs all coordinators live.
func (r *Reporter) probeWitnessProblems(task *eventloop.Task) []admin.Problem {
	state := r.View.GetState()
	var roundTrip time.Duration
	for _, node := range state.ListWitnessCoordinators() {
		roundTrip = max(roundTrip, r.Loop.GetPath(node).RoundTrip)
	}
	getDisk := func(id domain.NodeID) (disk domain.DiskID) {
		if node := state.FindNode(id); node != nil {
			disk = node.Disk
		}
		return disk
	}
	return listWitnessProblems(state, r.Witness.ProbeStorageQuorums(task, getDisk, monitor.ProbeTimeout+roundTrip))
}

// listWitnessProblems takes one of quorums for each witness, and a state whose nodes all run.
func listWitnessProblems(state *cluster.State, quorums []witness.StorageQuorum) (problems []admin.Problem) {
	for _, quorum := range quorums {
		// The coordinator must count for its own disk if the stop leaves exactly a majority that includes it.
		isUnsafe := func(isStopped func(*cluster.Node) bool) bool {
			isRunning := func(id domain.NodeID) bool { return state.FindNode(id) != nil && !isStopped(state.FindNode(id)) }
			running := slices.DeleteFunc(slices.Clone(quorums), func(other witness.StorageQuorum) bool { return !isRunning(other.Coordinator) })
			return len(running) == len(quorums)/2+1 && isRunning(quorum.Coordinator) && !quorum.IsSatisfied(isRunning)
		}
		if quorum.IsSatisfied == nil {
			problems = append(problems, admin.Problem{Description: fmt.Sprintf("the coordinator on node %d has not answered as a witness", quorum.Coordinator)})
			continue
		}
		problem := admin.Problem{IsAdvisory: true}
		for _, node := range state.Nodes {
			if isUnsafe(func(other *cluster.Node) bool { return other.ID == node.ID }) {
				problem.IsAdvisory = false
			}
			if node.Zone != "" && !slices.Contains(problem.UnsafeZones, node.Zone) && isUnsafe(func(other *cluster.Node) bool { return other.Zone == node.Zone }) {
				problem.UnsafeZones = append(problem.UnsafeZones, node.Zone)
			}
		}
		stopped := "another coordinator"
		if problem.IsAdvisory {
			stopped = fmt.Sprintf("any one of the zones %q", problem.UnsafeZones)
		}
		if !problem.IsAdvisory || len(problem.UnsafeZones) > 0 {
			problem.Description = fmt.Sprintf("the catalog would stall without %s, because the coordinator on node %d still needs the storage nodes %v as witnesses; upgrade that coordinator, or run `kshard finish-upgrade`",
				stopped, quorum.Coordinator, quorum.Nodes)
			problems = append(problems, problem)
		}
	}
	return problems
}
