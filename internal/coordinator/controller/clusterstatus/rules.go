package clusterstatus

import (
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// ConvertRules returns rules in the balancer's form.
func ConvertRules(rules []cluster.PlacementRule) (converted balancer.Rules) {
	for _, rule := range rules {
		if rule.SpreadCount > 0 {
			converted.Spreads = append(converted.Spreads, balancer.Spread{Span: rule.GetSpan(), ShardCount: rule.SpreadCount})
		} else {
			converted.Pins = append(converted.Pins, balancer.Pin{Span: rule.GetSpan(), Shards: rule.Shards, IsReserved: rule.IsExclusive})
		}
	}
	return converted
}

// DescribeRules returns an element for each element of state.Rules.
func DescribeRules(state *cluster.State) []admin.Rule {
	if len(state.Rules) == 0 {
		return []admin.Rule{}
	}
	violations := ConvertRules(state.Rules).ListViolations(state.Routing)
	return evaluateRules(state, len(violations), func(index int) keyspace.Route { return violations[index] })
}

// evaluateRules is DescribeRules for violationCount sorted, disjoint routes. Tests count the calls of getViolation.
func evaluateRules(state *cluster.State, violationCount int, getViolation func(index int) keyspace.Route) []admin.Rule {
	described, hasViolation := make([]admin.Rule, len(state.Rules)), map[domain.ShardID]bool{}
	for index := range violationCount {
		hasViolation[getViolation(index).Shard] = true
	}
	for index, rule := range state.Rules {
		result := admin.Rule{Span: rule.GetSpan(), Kind: admin.RulePin, Shards: rule.Shards, ShardCount: rule.SpreadCount}
		// A scan for each of thousands of rules would block the catalog's loop.
		next := sort.Search(violationCount, func(index int) bool {
			end := getViolation(index).End
			return end == "" || end > result.Start
		})
		result.IsSatisfied = next == violationCount || !getViolation(next).Overlaps(result.Span)
		if rule.IsExclusive {
			result.Kind = admin.RuleReserve
			result.IsSatisfied = result.IsSatisfied && !slices.ContainsFunc(rule.Shards, func(id domain.ShardID) bool { return hasViolation[id] })
		} else if rule.SpreadCount > 0 {
			result.Kind = admin.RuleSpread
			result.IsSatisfied = result.IsSatisfied && len(balancer.ListOwners(state.Routing, result.Span)) == rule.SpreadCount
		}
		described[index] = result
	}
	return described
}
