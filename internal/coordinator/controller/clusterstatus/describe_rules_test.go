package clusterstatus

import (
	"fmt"
	"math/bits"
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
		violations := ConvertRules(state.Rules).ListViolations(state.Routing)
		for index, rule := range DescribeRules(state) {
			isViolated := slices.ContainsFunc(violations, func(route keyspace.Route) bool {
				return route.Overlaps(rule.Span) || (state.Rules[index].IsExclusive && slices.Contains(rule.Shards, route.Shard))
			})
			require.Equal(t, !isViolated, rule.IsSatisfied, "rule %d of %v with routes %v", index, state.Rules, state.Routing)
		}
	}
}

func TestManyRulesDoNotEachScanTheViolations(t *testing.T) {
	const ruleCount = 1024
	for _, isExclusive := range []bool{false, true} {
		state := &cluster.State{Routing: keyspace.Table{{Shard: 1}}}
		for index := range ruleCount {
			rule := cluster.PlacementRule{Prefix: fmt.Sprintf("/registry/pods/%04d/", index), Shards: []domain.ShardID{2}, IsExclusive: isExclusive}
			if state.Rules = append(state.Rules, rule); index%2 == 0 {
				state.Routing = state.Routing.Assign(rule.GetSpan(), 2)
			}
		}
		violations, readCount := ConvertRules(state.Rules).ListViolations(state.Routing), 0
		require.Len(t, violations, ruleCount/2)
		require.Equal(t, DescribeRules(state), evaluateRules(state, len(violations), func(index int) keyspace.Route {
			readCount++
			return violations[index]
		}))
		require.Less(t, readCount, 2*ruleCount*bits.Len(ruleCount), "isExclusive=%v", isExclusive)
	}
}
