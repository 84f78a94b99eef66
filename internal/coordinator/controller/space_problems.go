package controller

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// listSpaceProblems describes the moves and drains that wait for disk space. They do not reduce redundancy.
func (r *statusReporter) listSpaceProblems(state *cluster.State) (problems []admin.Problem) {
	for _, shard := range listDataShards(state) {
		if r.groups.observeShard(shard.ID).lacksMoveSpace {
			problems = append(problems, admin.Problem{Description: describeMoveShortage(shard.ID), IsAdvisory: true})
		}
		for _, voter := range shard.ListVoters() {
			if state.FindNode(voter.GetNode()).IsDraining && len(r.nodes.listSpareNodes(state, shard)) > 0 && len(r.listSparesWithSpace(state, shard)) == 0 {
				description := fmt.Sprintf("the drain of node %d waits, because %s of shard %d", voter.GetNode(), r.describeSpaceShortage(shard.ID), shard.ID)
				problems = append(problems, admin.Problem{Description: description, IsAdvisory: true})
			}
		}
	}
	return problems
}

func (o observer) describeSpaceShortage(shard domain.ShardID) string {
	return fmt.Sprintf("no spare node has the disk space for %d MiB", o.getReplicaBytes(shard)>>20+1)
}

func describeMoveShortage(shard domain.ShardID) string {
	return fmt.Sprintf("a move to shard %d waits, because its nodes lack the disk space; free space on them, or choose another shard", shard)
}
