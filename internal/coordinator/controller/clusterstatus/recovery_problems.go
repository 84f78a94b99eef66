package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func listFillProblems(state *cluster.State, types []admin.Type) (problems []admin.Problem) {
	for _, recovery := range state.Recoveries {
		if recovery.IsRestoring {
			problems = append(problems, admin.Problem{
				Description:   fmt.Sprintf("the keys of the lost shard %d are refused until `kshard recover shard %[1]d` has finished, with --backup or --empty", recovery.Shard),
				AffectedTypes: listAffectedTypes(state, types, recovery.Successor),
			})
		}
	}
	return problems
}

// DescribeMissingSource returns a clause for a shard without a leader, or "" unless it was founded from another shard's replica.
func DescribeMissingSource(state *cluster.State, shard domain.ShardID) string {
	origin := state.FindOrigin(shard)
	if origin == nil || origin.Source == 0 {
		return ""
	}
	return fmt.Sprintf("; if it has had no leader since it replaced shard %d, start node %d; failing that, `kshard recover catalog` uses the other replicas of shard %[1]d",
		origin.Shard, origin.Source.GetNode())
}

// describeRecoveryWait returns a clause for a shard without a leader, whose absent nodes are a minority, or "" if no recovery explains that.
func describeRecoveryWait(state *cluster.State, shard domain.ShardID, absent []domain.NodeID) string {
	clause := DescribeMissingSource(state, shard)
	if slices.Sort(absent); shard != domain.CatalogShard && len(state.FormerClusterIDs) > 0 && len(absent) > 0 {
		clause = fmt.Sprintf("; its first election after a catalog recovery also needs its longest log: start nodes %v, or run `kshard recover shard %d` if their disks are lost%s",
			slices.Compact(absent), shard, clause)
	}
	return clause
}
