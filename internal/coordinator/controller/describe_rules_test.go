package controller

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestDescribeRulesAgreesWithAScanOfAllViolations(t *testing.T) {
	random, bounds := rand.New(rand.NewPCG(1, 2)), []string{"", "b", "d", "f", "h", "j", "\xff", ""}
	selectShard := func() domain.ShardID { return domain.ShardID(1 + random.IntN(3)) }
	for range 2000 {
		state := &cluster.State{}
		for index, end := range bounds[1:] {
			state.Routing = append(state.Routing, keyspace.Route{Span: keyspace.Span{Start: bounds[index], End: end}, Shard: selectShard()})
		}
		for start, end := 0, 0; start < len(bounds)-1; start = end {
			if end = min(start+1+random.IntN(2), len(bounds)-1); random.IntN(3) > 0 {
				state.Rules = append(state.Rules, cluster.PlacementRule{
					Prefix: bounds[start], End: bounds[end], Shards: []domain.ShardID{selectShard()}, IsExclusive: random.IntN(3) == 0,
				})
			}
		}
		violations := convertRules(state.Rules).ListViolations(state.Routing)
		for index, rule := range describeRules(state) {
			isViolated := slices.ContainsFunc(violations, func(route keyspace.Route) bool {
				return route.Overlaps(rule.Span) || (state.Rules[index].IsExclusive && slices.Contains(rule.Shards, route.Shard))
			})
			require.Equal(t, !isViolated, rule.IsSatisfied, "rule %d of %v with routes %v", index, state.Rules, state.Routing)
		}
	}
}
