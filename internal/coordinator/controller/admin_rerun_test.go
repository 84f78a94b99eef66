package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

// interruptCall crashes the catalog's leader as soon as a call has changed the number of rules or shards.
// It returns a function that sends the client's retry.
func (c *testCluster) interruptCall(method string, request any) func(reply any) error {
	leader, gateway, payload := c.GetStatus().Catalog.Leader, c.nodes[gatewayID], c.encodeCall(method, request)
	previous := c.nodes[leader].View.GetState()
	var attempt *eventloop.Task
	c.processes[gatewayID].Run(func() {
		attempt = gateway.Loop.StartTask(func(task *eventloop.Task) { controller.ForwardAdminCall(task, gateway.Catalog, payload) })
	})
	require.True(c.t, c.RunUntil(waitTimeout, func() bool {
		state := c.nodes[leader].View.GetState()
		return len(state.Rules) != len(previous.Rules) || len(state.Shards) != len(previous.Shards)
	}))
	c.processes[gatewayID].Run(attempt.Cancel)
	c.stopNode(leader)
	c.RunFor(5 * time.Second)
	c.startNode(leader)
	return c.prepareDelivery(payload)
}

// startClusterWithoutMoves returns a cluster whose two shards have no majority, so no rule that needs a move is satisfied.
func startClusterWithoutMoves(t *testing.T, version codec.Version) *testCluster {
	c := newCluster(t, 2, 3)
	c.options.MaxVersion = version
	c.startAllNodes()
	c.waitForGoal(c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 1}))
	require.NoError(t, c.callAdmin(admin.MethodClearRules, admin.ClearRulesRequest{}, nil))
	c.stopNode(firstStorageID)
	c.stopNode(firstStorageID + 1)
	return c
}

func TestRetryOfACancelledMoveFails(t *testing.T) {
	for version := codec.MinActiveVersion; version <= codec.MaxVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			c := startClusterWithoutMoves(t, version)
			sendRetry := c.interruptCall(admin.MethodMove, movePods)
			require.NoError(t, c.callAdmin(admin.MethodCancel, admin.CancelRequest{Target: &movePods.Target}, nil))
			var goal admin.Goal
			require.NoError(t, sendRetry(&goal))
			require.ErrorContains(t, c.callAdmin(admin.MethodProgress, goal, nil), "was cancelled")
		})
	}
}

// retrySplit returns an error if the retry of a split that has applied replaces the rule of a later move.
func retrySplit(t *testing.T, version codec.Version) error {
	c := newCluster(t, 2, 3)
	c.options.MaxVersion = version
	c.startAllNodes()
	putPods := func(namespaces string) {
		for _, namespace := range namespaces {
			c.putKey(fmt.Sprintf("/registry/pods/%c/pod", namespace), 100)
		}
	}
	putPods("abcd")
	sendRetry := c.interruptCall(admin.MethodSplit, admin.SplitRequest{Target: movePods.Target, Parts: 2})
	putPods("stuvwxyz")
	goal := c.submitCommand(admin.MethodMove, movePods)
	c.waitForGoal(goal)
	require.NoError(t, sendRetry(nil))
	return c.callAdmin(admin.MethodProgress, goal, nil)
}

func TestRetryOfASplitKeepsALaterMove(t *testing.T) {
	require.NoError(t, retrySplit(t, codec.Version5))
}

func TestRetryOfACancelKeepsALaterMove(t *testing.T) {
	c := startClusterWithoutMoves(t, codec.Version5)
	c.submitCommand(admin.MethodMove, movePods)
	sendRetry := c.interruptCall(admin.MethodCancel, admin.CancelRequest{Target: &movePods.Target})
	goal := c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: "/registry/pods/a/"}, To: 2})
	require.NoError(t, sendRetry(nil))
	require.NoError(t, c.callAdmin(admin.MethodProgress, goal, nil))
}

func TestRetryOfARuleClearListsTheClearedRule(t *testing.T) {
	c := startCluster(t, 2, 3)
	c.submitCommand(admin.MethodMove, movePods)
	var cleared []admin.Rule
	require.NoError(t, c.interruptCall(admin.MethodClearRules, admin.ClearRulesRequest{})(&cleared))
	require.Len(t, cleared, 1)
}

func TestRetryOfAShardAdditionKeepsALaterRemoval(t *testing.T) {
	c := startCluster(t, 1, 3)
	sendRetry := c.interruptCall(admin.MethodAddShard, admin.AddShardRequest{Token: 1})
	c.waitForGoal(c.submitCommand(admin.MethodRemoveShard, admin.ShardRequest{Shard: 2}))
	require.NoError(t, sendRetry(nil))
	require.EqualValues(t, 2, c.nodes[gatewayID].View.GetState().LastShardID)
}
