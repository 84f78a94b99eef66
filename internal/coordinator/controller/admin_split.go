package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// maxExplicitPartCount bounds a split with --at or --at-key. It allows three parts for each of 300
// shards. Each part is a rule and a move, and moves become slower as the number of rules grows.
const maxExplicitPartCount = 1024

func (c *adminController) splitTarget(task *eventloop.Task, request admin.SplitRequest) (admin.Goal, error) {
	span, err := c.resolveTarget(request.Target)
	if err != nil {
		return admin.Goal{}, err
	}
	// The parts may go to any shard.
	c.Catalog.EnterAdminScope(task, c.newRuleScope(span, c.View.GetState().ListGeneralShards(nil)...))
	c.Groups.ProbeGroups(task, c.View.GetState().ListDataShards())
	boundaries, err := c.selectBoundaries(task, span, request)
	if err != nil {
		return admin.Goal{}, err
	}
	state := c.View.GetState()
	parent := findParentRule(state, span)
	shards := slices.Clone(parent.Shards)
	if len(shards) == 0 {
		shards = state.ListGeneralShards(listOtherRules(state, span))
	}
	if shards = slices.DeleteFunc(shards, func(id domain.ShardID) bool { return !c.Groups.ObserveShard(id).HasLeader() }); len(shards) == 0 {
		return admin.Goal{}, errors.New("no shard that could receive a part has a leader; see `kshard status`")
	}
	c.sortByLoad(state, shards)
	var rules []cluster.PlacementRule
	for _, part := range assignParts(state.Routing, span, boundaries, shards) {
		rule := cluster.PlacementRule{Prefix: part.Start, End: part.End, Shards: []domain.ShardID{part.Shard}, IsExclusive: parent.IsExclusive}
		rule.ParentShards = parent.Shards
		rules = append(rules, rule)
	}
	var warnings []string
	if len(rules) > len(shards) {
		warnings = append(warnings, fmt.Sprintf("%d parts share %d available shards; `kshard shard add` creates more", len(rules), len(shards)))
	}
	return c.replaceRules(task, request.Target, catalogstate.ReplaceRules{Span: span, Rules: rules}, request.AllowsUnsafeSplit, warnings...)
}

// findParentRule returns the shards to which the operator has confined all of span, by reservations or by pins
// to several shards. It returns the zero rule if the parts may go to any shard.
func findParentRule(state *cluster.State, span keyspace.Span) cluster.PlacementRule {
	parent, coveredEnd, isChosen := cluster.PlacementRule{IsExclusive: true}, span.Start, map[domain.ShardID]bool{}
	for _, rule := range state.Rules {
		if !rule.GetSpan().Overlaps(span) {
			continue
		}
		if rule.Prefix > coveredEnd || (!rule.IsExclusive && len(rule.Shards)+len(rule.ParentShards) <= 1) {
			return cluster.PlacementRule{}
		}
		parent.IsExclusive, coveredEnd = parent.IsExclusive && rule.IsExclusive, rule.GetSpan().End
		for _, id := range slices.Concat(rule.Shards, rule.ParentShards) {
			isChosen[id] = true
		}
	}
	if coveredEnd < span.End {
		return cluster.PlacementRule{}
	}
	allowed := state.ListGeneralShards(listOtherRules(state, span))
	for _, rule := range state.Rules {
		if rule.GetSpan().Overlaps(span) {
			allowed = append(allowed, rule.Shards...)
		}
	}
	slices.Sort(allowed)
	parent.Shards = slices.DeleteFunc(slices.Compact(allowed), func(id domain.ShardID) bool { return !isChosen[id] })
	return parent
}

// selectBoundaries returns the ascending keys inside span that each start a part.
func (c *adminController) selectBoundaries(task *eventloop.Task, span keyspace.Span, request admin.SplitRequest) ([]string, error) {
	boundaryCount := len(request.At) + len(request.AtKeys)
	if boundaryCount == 0 {
		if request.Parts < 2 || request.Parts > balancer.MaxPartCount {
			return nil, fmt.Errorf("--parts is %d, but must be from 2 to %d", request.Parts, balancer.MaxPartCount)
		}
		profile, err := c.keys.MeasureSpan(task, span, request.Parts)
		if err != nil {
			return nil, err
		}
		var boundaries []string
		layout := c.View.GetState().GetLayout()
		task.RunInBackground(func() {
			boundaries = profile.DivideEvenly(layout, span.Start, request.Parts, request.AllowsUnsafeSplit)
		})
		return boundaries, nil
	}
	if request.Parts != 0 || boundaryCount >= maxExplicitPartCount {
		return nil, fmt.Errorf("pass either --parts, or --at or --at-key with fewer than %d elements", maxExplicitPartCount)
	}
	boundaries := slices.Clone(request.AtKeys)
	for _, key := range boundaries {
		if !span.IsDividedAt(key) || len(key) > admin.MaxPrefixLength {
			return nil, fmt.Errorf("--at-key %q must be a key under the prefix %q, of at most %d bytes", key, span.Start, admin.MaxPrefixLength)
		}
	}
	for _, namespace := range request.At {
		boundary, err := admin.AppendNamespace(span.Start, namespace)
		if err != nil {
			return nil, err
		}
		boundaries = append(boundaries, boundary)
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries), nil
}

// sortByLoad puts the best destinations first: by traffic, then size, then number of routes.
func (c *adminController) sortByLoad(state *cluster.State, shards []domain.ShardID) {
	routeCounts := map[domain.ShardID]int{}
	for _, route := range state.Routing {
		routeCounts[route.Shard]++
	}
	slices.SortStableFunc(shards, func(a, b domain.ShardID) int {
		loadA, loadB := c.Groups.ObserveShard(a).GetLoad(), c.Groups.ObserveShard(b).GetLoad()
		return cmp.Or(cmp.Compare(loadA.ReadsPerSecond+loadA.WritesPerSecond, loadB.ReadsPerSecond+loadB.WritesPerSecond),
			cmp.Compare(loadA.ByteCount, loadB.ByteCount), cmp.Compare(routeCounts[a], routeCounts[b]))
	})
}

// assignParts cuts span at boundaries and gives each shard an equal number of parts, preferring
// earlier shards. Each shard keeps one part that it already owns, and adjacent parts go to
// different shards where possible.
func assignParts(routing keyspace.Table, span keyspace.Span, boundaries []string, shards []domain.ShardID) []keyspace.Route {
	bounds := slices.Concat([]string{span.Start}, boundaries, []string{span.End})
	parts := make([]keyspace.Route, len(bounds)-1)
	partCounts := map[domain.ShardID]int{}
	for index := range parts {
		parts[index].Span = keyspace.Span{Start: bounds[index], End: bounds[index+1]}
		if owners := balancer.ListOwners(routing, parts[index].Span); len(owners) == 1 && slices.Contains(shards, owners[0]) && partCounts[owners[0]] == 0 {
			parts[index].Shard = owners[0]
			partCounts[owners[0]]++
		}
	}
	for index := range parts {
		if parts[index].Shard != 0 {
			continue
		}
		getRank := func(shard domain.ShardID) int {
			if parts[max(index-1, 0)].Shard == shard || parts[min(index+1, len(parts)-1)].Shard == shard {
				return 2*partCounts[shard] + 1
			}
			return 2 * partCounts[shard]
		}
		parts[index].Shard = slices.MinFunc(shards, func(a, b domain.ShardID) int { return cmp.Compare(getRank(a), getRank(b)) })
		partCounts[parts[index].Shard]++
	}
	return parts
}
