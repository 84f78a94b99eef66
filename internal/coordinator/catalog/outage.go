package catalog

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// DescribeOutage asks the coordinators why the catalog has no leader. It returns the reason and the operator's way out.
func (c *Client) DescribeOutage(task *eventloop.Task) string {
	state, coordinators := c.view.GetState(), c.options.Coordinators
	if state.Version != 0 {
		coordinators = state.ListWitnessCoordinators()
		for _, member := range state.ListSequencerCandidates() {
			coordinators = append(coordinators, member.Node) // A new coordinator votes before it is a witness.
		}
		coordinators = slices.Compact(slices.Sorted(slices.Values(coordinators)))
	}
	var absent, checking, emptied []domain.NodeID
	for index, reply := range c.bootstrapper.probeNodes(task, coordinators, probeTimeout) {
		switch node := coordinators[index]; {
		case reply == nil:
			absent = append(absent, node)
		case reply.Node.Disk == 0:
			checking = append(checking, node)
		case state.Version != 0 && !slices.ContainsFunc(state.FindShard(domain.CatalogShard).Replicas, func(r cluster.Replica) bool { return r.Disk == reply.Node.Disk }):
			emptied = append(emptied, node)
		}
	}
	const recoveryAdvice = "if those disks are lost for good, run `kshard recover catalog`"
	switch {
	case 2*len(absent) >= len(coordinators):
		return fmt.Sprintf("of the coordinators %v, nodes %v do not answer; start them or repair their network; %s", coordinators, absent, recoveryAdvice)
	case 2*(len(absent)+len(emptied)) >= len(coordinators):
		return fmt.Sprintf("of the coordinators %v, nodes %v have lost the disks of their replicas, and nodes %v do not answer; start them on their former disks; %s",
			coordinators, emptied, absent, recoveryAdvice)
	case len(checking) > 0 && len(absent) > 0:
		return fmt.Sprintf("the coordinators %v wait until the absent coordinators %v have confirmed their disks; start those; "+
			"if they are lost for good, restart one waiting coordinator with the --accept-copied-disk flag that its log names", checking, absent)
	case len(checking) > 0:
		return fmt.Sprintf("the coordinators %v are checking their disks; if this lasts, their logs name the nodes that they await", checking)
	}
	return fmt.Sprintf("a majority of the coordinators %v answers, but no leader has completed the call; if this lasts, check the network between them, and read their logs", coordinators)
}
