package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var (
	allLeases  = admin.Target{Name: "leases"}
	nodeLeases = admin.Target{Name: "leases", Namespace: "kube-node-lease"}
)

func TestCommandsThatDivideAnIndivisibleTypeAreRefused(t *testing.T) {
	c := startCluster(t, 4, 3)
	c.waitForGoal(c.submitCommand(admin.MethodSetRule, admin.SetRuleRequest{Target: allLeases, Kind: admin.RuleReserve, Shards: []domain.ShardID{2, 3}}))
	expectedRules := c.GetStatus().Rules
	for _, call := range []struct {
		method  string
		request any
	}{
		{admin.MethodSplit, admin.SplitRequest{Target: nodeLeases, Parts: 2}},
		{admin.MethodSplit, admin.SplitRequest{Target: allLeases, Parts: 2}},
		{admin.MethodSplit, admin.SplitRequest{Target: allLeases, At: []string{"team-a"}}},
		{admin.MethodSplit, admin.SplitRequest{Target: admin.Target{Name: "/registry"}, AtKeys: []string{"/registry/leases/kube-system/"}}},
		{admin.MethodMove, admin.MoveRequest{Target: nodeLeases, To: 4}},
		{admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: "rolebindings.rbac.authorization.k8s.io", Namespace: "team-a"}, To: 4}},
		{admin.MethodSplit, admin.SplitRequest{Target: admin.Target{Name: "services"}, Parts: 2}},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: nodeLeases, Kind: admin.RuleReserve, Shards: []domain.ShardID{4}}},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: allLeases, Kind: admin.RuleSpread, ShardCount: 2}},
		{admin.MethodClearRules, admin.ClearRulesRequest{Target: &nodeLeases}},
	} {
		require.ErrorContains(t, c.callAdmin(call.method, call.request, nil), "--allow-unsafe-split", "%s %+v", call.method, call.request)
	}
	require.Equal(t, expectedRules, c.GetStatus().Rules)
}

func TestDividedLeasesAreReportedUntilTheyAreJoined(t *testing.T) {
	c := startCluster(t, 4, 3)
	const nodeLease = "/registry/leases/kube-node-lease/node"
	c.putKey(nodeLease, 100)
	for _, call := range []struct {
		method  string
		request any
	}{{admin.MethodMove, admin.MoveRequest{Target: allLeases, To: 3}}, {admin.MethodClearRules, admin.ClearRulesRequest{}}} {
		c.waitForGoal(c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: nodeLeases, To: 4, AllowsUnsafeSplit: true}))
		require.Contains(t, fmt.Sprint(c.GetStatus().Problems), "the type leases is divided among shards [3 4]")
		c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
		require.NoError(t, c.callAdmin(call.method, call.request, nil))
		c.waitUntilHealthy()
		require.EqualValues(t, 3, c.findOwner(nodeLease))
		c.requireKey(nodeLease)
	}
}
