package catalogstate

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// ReplaceRules removes the keys of Span from all rules, and then adds Rules, which must be disjoint
// and inside Span. The bounds of each new rule become route boundaries. A spread rule cannot lose
// only a part of its keys.
type ReplaceRules struct {
	Span  keyspace.Span
	Rules []cluster.PlacementRule
}

func (c ReplaceRules) apply(t *transaction) error {
	if err := t.checkSpan(c.Span); err != nil {
		return err
	}
	var rules []cluster.PlacementRule
	for _, rule := range t.Rules {
		if rule.SpreadCount > 0 && c.Span.Overlaps(rule.GetSpan()) && !c.Span.ContainsSpan(rule.GetSpan()) {
			return NewError(ErrConflict, "%v is a part of the spread rule for %v; clear that rule first", c.Span, rule.GetSpan())
		}
		for _, remainder := range rule.GetSpan().Subtract(c.Span) {
			rule.Prefix, rule.End = remainder.Start, remainder.End
			rules = append(rules, rule)
		}
	}
	var bounds []string
	for _, rule := range c.Rules {
		rule.Shards = slices.Compact(slices.Sorted(slices.Values(rule.Shards)))
		if err := t.checkRule(rule, c.Span); err != nil {
			return err
		}
		rules, bounds = append(rules, rule), append(bounds, rule.GetSpan().Start, rule.GetSpan().End)
	}
	if len(bounds) > 0 {
		t.Routing = t.Routing.SplitAt(bounds...)
	}
	slices.SortFunc(rules, func(a, b cluster.PlacementRule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	for index := 1; index < len(rules); index++ {
		if rules[index-1].GetSpan().Overlaps(rules[index].GetSpan()) {
			return NewError(ErrInvalid, "the rules for %v and %v overlap", rules[index-1].GetSpan(), rules[index].GetSpan())
		}
	}
	t.Rules = rules
	if len(t.ListGeneralShards(rules)) == 0 {
		return NewError(ErrConflict, "reserving these shards would leave no shard for other keys; add a shard first")
	}
	return nil
}

func (t *transaction) checkRule(rule cluster.PlacementRule, bounds keyspace.Span) error {
	span := rule.GetSpan()
	switch {
	case !bounds.ContainsSpan(span):
		return NewError(ErrInvalid, "the rule for %v is not inside %v", span, bounds)
	case rule.SpreadCount < 0 || (len(rule.Shards) == 0) == (rule.SpreadCount == 0) || (rule.IsExclusive && rule.SpreadCount > 0):
		return NewError(ErrInvalid, "the rule for %v needs either shards or a positive number of shards to spread over", span)
	}
	for _, shard := range rule.Shards {
		if err := t.checkTarget(keyspace.Route{Span: span, Shard: shard}); err != nil {
			return err
		}
	}
	return t.checkSpan(span)
}
