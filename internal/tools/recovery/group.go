package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// group is what the reports show of one data shard.
type group struct {
	id       domain.ShardID
	replicas []Replica
	// survivors are the replicas with data. best has the longest log of them, and is zero if there is none.
	survivors []Replica
	best      Replica
}

// listGroups returns the groups in the order of their IDs.
func listGroups(reports []Report) []*group {
	groups := map[domain.ShardID]*group{}
	rollbacks := map[domain.ReplicaID]int{}
	for _, report := range reports {
		for _, replica := range report.Replicas {
			if isRolledBack(report, reports) {
				replica.IsSuspect, replica.IsCurrent, rollbacks[replica.Log.ID] = true, false, 1
			}
			g := cmp.Or(groups[replica.Shard], &group{id: replica.Shard})
			groups[g.id], g.replicas = g, append(g.replicas, replica)
			if replica.Log.LastIndex > 0 {
				g.survivors = append(g.survivors, replica)
				g.best = slices.MaxFunc(g.survivors, func(a, b Replica) int {
					return cmp.Or(wire.CompareLogs(a.Log, b.Log), rollbacks[b.Log.ID]-rollbacks[a.Log.ID])
				})
			}
		}
	}
	delete(groups, domain.CatalogShard)
	return slices.SortedFunc(maps.Values(groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
}

// hasMajority reports whether best has every acknowledged write. That is unknown if an earlier plan saw a longer log.
func (g *group) hasMajority() bool {
	return g.hasMajorityOf(func(r Replica) bool { return !r.IsSuspect && wire.CompareLogs(g.best.Log, r.RequiredLog) >= 0 })
}

// hasMajorityOf reports whether most voters are survivors that satisfy isCounted.
func (g *group) hasMajorityOf(isCounted func(Replica) bool) bool {
	var ids []domain.ReplicaID
	for _, survivor := range g.survivors {
		if isCounted(survivor) {
			ids = append(ids, survivor.Log.ID)
		}
	}
	return g.best.Log.HasMajority(ids)
}

// isSettled reports whether the group can continue as it is. Whichever voter it elects, it then owns exactly
// spans and has no unfinished move or membership change.
func (g *group) isSettled(spans []keyspace.Span) bool {
	voters := g.best.Log.Voters
	hasDamage := slices.ContainsFunc(g.replicas, func(r Replica) bool { return r.IsDamaged })
	return g.hasMajority() && !hasDamage && len(voters)%2 == 1 && !slices.ContainsFunc(g.survivors, func(r Replica) bool {
		return slices.Contains(voters, r.Log.ID) && (r.IsMoving || r.HasLearner || !slices.Equal(r.Log.Voters, voters) || !slices.Equal(r.OwnedSpans, spans))
	})
}

// claimKind orders the claims to a key that date from the same move.
type claimKind int

const (
	// claimLeftover is the data of a replaced shard, which may be arbitrarily old.
	claimLeftover claimKind = iota
	// claimCopy belongs to a destination. It may lack writes for as long as its source claims the key.
	claimCopy
	claimMovingOwner
	claimOwner
	// claimSuccessor follows from the recovery that has created the shard.
	claimSuccessor
)

// claim states that shard had all writes of spans at some time during or after move. A shard takes part in one
// move at a time, so a source that has not released a key has no later move, and the last claim to a key is current.
type claim struct {
	shard domain.ShardID
	spans []keyspace.Span
	move  domain.MoveID
	kind  claimKind
}

func (g *group) listClaims(previous *cluster.State) []claim {
	if replaced := previous.FindRecovery(g.id); replaced != nil {
		// Until the successor exists, these replicas are the only ones with the data.
		return []claim{
			{g.id, g.best.StoredSpans, 0, claimLeftover},
			{g.id, keyspace.IntersectSpans(replaced.Spans, g.best.StoredSpans), replaced.LastMoveID, claimOwner},
		}
	}
	owned := claim{g.id, g.best.OwnedSpans, g.best.LastMove, claimOwner}
	if origin := previous.FindOrigin(g.id); origin != nil && origin.LastMoveID >= owned.move {
		owned.move, owned.kind = origin.LastMoveID, claimSuccessor
	} else if g.best.IsMoving {
		owned.kind = claimMovingOwner
	}
	copied := claim{g.id, g.best.StoredSpans, g.best.LastMove, claimCopy}
	if failpoint.IsEnabled("unreleased-source-outranks-later-copy") {
		copied.move = 0
	}
	return []claim{owned, copied}
}

// buildRouting assigns each key to the shard with the last claim. The remaining keys go to shard zero.
func buildRouting(groups []*group, previous *cluster.State) keyspace.Table {
	var claims []claim
	for _, g := range groups {
		claims = append(claims, g.listClaims(previous)...)
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Or(cmp.Compare(a.move, b.move), cmp.Compare(a.kind, b.kind)) })
	routing := keyspace.Table{{}}
	for _, c := range claims {
		routing = assignSpans(routing, c.spans, c.shard)
	}
	return routing
}

func assignSpans(routing keyspace.Table, spans []keyspace.Span, shard domain.ShardID) keyspace.Table {
	for _, span := range spans {
		routing = routing.Assign(span, shard)
	}
	return routing
}
