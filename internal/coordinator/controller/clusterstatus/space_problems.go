package clusterstatus

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// listSpaceProblems describes the moves and drains that wait for disk space. They do not reduce redundancy.
func (r *Reporter) listSpaceProblems(state *cluster.State) (problems []admin.Problem) {
	for _, shard := range state.ListDataShards() {
		if r.Groups.ObserveShard(shard.ID).LacksMoveSpace {
			problems = append(problems, admin.Problem{Description: DescribeMoveShortage(shard.ID), IsAdvisory: true})
		}
		for _, voter := range shard.ListVoters() {
			if state.FindNode(voter.GetNode()).IsDraining && len(r.Nodes.ListSpareNodes(state, shard)) > 0 && len(r.ListSparesWithSpace(state, shard)) == 0 {
				description := fmt.Sprintf("the drain of node %d waits, because %s of shard %d", voter.GetNode(), r.DescribeSpaceShortage(shard.ID), shard.ID)
				problems = append(problems, admin.Problem{Description: description, IsAdvisory: true})
			}
		}
	}
	return problems
}

// DescribeMoveShortage explains why a move to shard waits.
func DescribeMoveShortage(shard domain.ShardID) string {
	return fmt.Sprintf("a move to shard %d waits, because its nodes lack the disk space; free space on them, or choose another shard", shard)
}
