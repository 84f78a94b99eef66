package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// group is what the reports show of one data shard.
type group struct {
	id       wire.ShardID
	replicas []Replica
	// survivors are the replicas with data. best has the longest log of them, and is zero if there is none.
	survivors []Replica
	best      Replica
}

// listGroups returns the groups in the order of their IDs.
func listGroups(reports []Report) []*group {
	groups := map[wire.ShardID]*group{}
	for _, report := range reports {
		for _, replica := range report.Replicas {
			g := cmp.Or(groups[replica.Shard], &group{id: replica.Shard})
			groups[g.id], g.replicas = g, append(g.replicas, replica)
			if replica.Log.LastIndex > 0 {
				g.survivors = append(g.survivors, replica)
				g.best = slices.MaxFunc(g.survivors, func(a, b Replica) int { return wire.CompareLogs(a.Log, b.Log) })
			}
		}
	}
	delete(groups, wire.CatalogShard)
	return slices.SortedFunc(maps.Values(groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
}

func (g *group) listSurvivorIDs() (ids []wire.ReplicaID) {
	for _, survivor := range g.survivors {
		ids = append(ids, survivor.Log.ID)
	}
	return ids
}

// hasMajority reports whether best has every acknowledged write.
func (g *group) hasMajority() bool { return g.best.Log.HasMajority(g.listSurvivorIDs()) }

// isSettled reports whether the group can continue as it is. Whichever voter it elects, it then owns exactly
// spans and has no unfinished move or membership change.
func (g *group) isSettled(spans []keyspace.Span) bool {
	voters := g.best.Log.Voters
	hasDamage := slices.ContainsFunc(g.replicas, func(r Replica) bool { return r.IsDamaged })
	return g.hasMajority() && !hasDamage && len(voters)%2 == 1 && !slices.ContainsFunc(g.survivors, func(r Replica) bool {
		return slices.Contains(voters, r.Log.ID) && (r.IsMoving || r.HasLearner || !slices.Equal(r.Log.Voters, voters) || !slices.Equal(r.OwnedSpans, spans))
	})
}

// getClaimRank orders the groups that own one key. The key's last owner acquired it in a move that no earlier
// owner has finished, so it has the later last move, or the same one and has finished it. A shard that was
// replaced ranks below all others.
func (g *group) getClaimRank(previous *cluster.State) uint64 {
	if previous.FindRecovery(g.id) != nil {
		return 0
	}
	rank := 2*uint64(g.best.LastMove) + 2
	if g.best.IsMoving {
		rank--
	}
	if origin := previous.FindOrigin(g.id); origin != nil {
		rank = max(rank, 2*uint64(origin.LastMoveID)+2)
	}
	return rank
}

// buildRouting assigns each key to its last known owner or, without one, to the destination of a move that has
// copied it. The remaining keys go to shard zero.
func buildRouting(groups []*group, previous *cluster.State) keyspace.Table {
	ranked := slices.SortedStableFunc(slices.Values(groups), func(a, b *group) int { return cmp.Compare(a.getClaimRank(previous), b.getClaimRank(previous)) })
	routing := keyspace.Table{{}}
	for _, g := range ranked {
		routing = assignSpans(routing, g.best.StoredSpans, g.id)
	}
	for _, g := range ranked {
		if previous.FindRecovery(g.id) == nil {
			routing = assignSpans(routing, g.best.OwnedSpans, g.id)
		}
	}
	return routing
}

func assignSpans(routing keyspace.Table, spans []keyspace.Span, shard wire.ShardID) keyspace.Table {
	for _, span := range spans {
		routing = routing.Assign(span, shard)
	}
	return routing
}
