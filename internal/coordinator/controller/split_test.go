package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestSplitAtKeysAcceptsUpTo1024Parts(t *testing.T) {
	c := startCluster(t, 1, 3)
	request := admin.SplitRequest{Target: movePods.Target}
	for index := range 1024 {
		request.AtKeys = append(request.AtKeys, fmt.Sprintf("/registry/pods/namespace-%04d/", index))
	}
	require.ErrorContains(t, c.callAdmin(admin.MethodSplit, request, nil), "fewer than 1024 elements")
	request.AtKeys = request.AtKeys[1:]
	goal := c.submitCommand(admin.MethodSplit, request)
	require.Len(t, goal.Rules, 1024)
	c.waitForGoal(goal)
}

func TestRepeatedSplitStaysOnTheShardsOfTheRule(t *testing.T) {
	c := startCluster(t, 6, 3)
	split := admin.SplitRequest{Target: movePods.Target, At: []string{"h", "p"}}
	for _, rule := range []admin.SetRuleRequest{
		{Target: split.Target, Kind: admin.RulePin, Shards: []domain.ShardID{5, 6}},
		{Target: split.Target, Kind: admin.RuleReserve, Shards: []domain.ShardID{5, 6}},
		{Target: split.Target, Kind: admin.RuleReserve, Shards: []domain.ShardID{5}},
	} {
		c.waitForGoal(c.submitCommand(admin.MethodSetRule, rule))
		for range 2 {
			goal := c.submitCommand(admin.MethodSplit, split)
			c.waitForGoal(goal)
			require.Len(t, goal.Rules, 3)
			for _, part := range goal.Rules {
				require.Equal(t, rule.Kind, part.Kind)
				require.Subset(t, rule.Shards, part.Shards)
			}
		}
	}
	require.Contains(t, fmt.Sprint(c.submitCommand(admin.MethodMove, movePods).Warnings), "shards [5] are no longer reserved")
}
