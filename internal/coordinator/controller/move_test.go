package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const podKey = "/registry/pods/default/web"

var movePods = admin.MoveRequest{Target: admin.Target{Name: "pods"}, To: 2}

// runUntilStep drops the messages of step, and returns when the first one has been sent.
func (c *testCluster) runUntilStep(step wire.MoveStep, submit func()) (sender domain.NodeID) {
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		request, isMove := message.(*wire.MoveRequest)
		if isMove && request.Step == step {
			sender = from
		}
		return !isMove || request.Step != step
	}
	submit()
	require.True(c.t, c.RunUntil(waitTimeout, func() bool { return sender != 0 }))
	c.Filter = nil
	return sender
}

func TestSuccessorResumesAMoveAtEveryStep(t *testing.T) {
	for step := wire.StepPrepare; step <= wire.StepRelease; step++ {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			c := startCluster(t, 2, 3)
			c.putKey(podKey, 10)
			var goal admin.Goal
			c.stopNode(c.runUntilStep(step, func() { goal = c.submitCommand(admin.MethodMove, movePods) }))
			c.waitForGoal(goal)
			require.EqualValues(t, 2, c.findOwner(podKey))
			require.EqualValues(t, 1, c.nodes[gatewayID].View.GetState().LastMoveID, "the move was resumed, not repeated")
			c.requireKey(podKey)
		})
	}
}

func TestFencedSourceDoesNotWaitForADeadDestination(t *testing.T) {
	c := startCluster(t, 2, 6)
	destinationNodes := c.GetStatus().Shards[1].Replicas
	var goal admin.Goal
	c.runUntilStep(wire.StepConfirm, func() { goal = c.submitCommand(admin.MethodMove, movePods) })
	fenceTime := c.GetTime()
	for _, id := range destinationNodes {
		c.processes[id].Pause(20 * time.Second)
	}
	c.putKey(podKey, 10)
	require.Less(t, c.GetTime()-fenceTime, time.Second)
	require.EqualValues(t, 1, c.findOwner(podKey))

	var progress admin.Progress
	require.NoError(t, c.callAdmin(admin.MethodProgress, goal, &progress))
	require.Equal(t, []string{"shard 2 has no leader"}, progress.Obstacles)

	c.waitForGoal(goal)
	require.EqualValues(t, 2, c.findOwner(podKey))
	c.requireKey(podKey)
}

func TestLaterCommandsAbortACopy(t *testing.T) {
	for name, testCase := range map[string]struct {
		method  string
		request any
	}{
		"cancel":              {admin.MethodCancel, admin.CancelRequest{Target: &movePods.Target}},
		"another destination": {admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 1}},
		"destination removal": {admin.MethodRemoveShard, admin.ShardRequest{Shard: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startThrottledCluster(t)
			goal := c.submitCommand(admin.MethodMove, movePods)
			c.waitUntil("the copy has begun", func() bool {
				return slices.ContainsFunc(c.GetStatus().Moves, func(move admin.Move) bool { return move.CopiedBytes > 0 })
			})

			require.NoError(t, c.callAdmin(testCase.method, testCase.request, nil))
			require.ErrorContains(t, c.callAdmin(admin.MethodProgress, goal, nil), "cancelled, or replaced")
			c.RunFor(time.Second)
			require.False(t, slices.ContainsFunc(c.GetStatus().Moves, func(move admin.Move) bool { return move.Destination == 2 }))
			c.RunFor(15 * time.Second)
			require.EqualValues(t, 1, c.findOwner(podKey))
			c.requireKey(podKey + "9")
		})
	}
}

func TestClearedSplitOfAnEmptyTypeIsMerged(t *testing.T) {
	c := startCluster(t, 3, 3)
	spans := c.GetStatus().Spans
	c.waitForGoal(c.submitCommand(admin.MethodSplit, admin.SplitRequest{Target: movePods.Target, Parts: 3}))
	require.NoError(t, c.callAdmin(admin.MethodClearRules, admin.ClearRulesRequest{}, nil))
	require.Len(t, c.GetStatus().Spans, len(spans)+3)
	c.RunFor(5 * time.Minute)
	c.waitUntil("one shard owns the type", func() bool {
		status := c.GetStatus()
		return !slices.ContainsFunc(status.Types, func(resourceType admin.Type) bool { return len(resourceType.Shards) > 1 })
	})
}

func TestRepeatedShardAdditionCreatesOneShard(t *testing.T) {
	c := startCluster(t, 1, 3)
	request := admin.AddShardRequest{Token: 7}
	goal := c.submitCommand(admin.MethodAddShard, request)
	c.stopNode(c.GetStatus().Catalog.Leader)
	require.Equal(t, goal, c.submitCommand(admin.MethodAddShard, request))
	c.waitForGoal(goal)
	require.Len(t, c.GetStatus().Shards, 2)
}

func TestOperatorMovePreemptsTheBalancer(t *testing.T) {
	c := startThrottledCluster(t)
	c.runTask(func(task *eventloop.Task) {
		command := catalogstate.StartMove{Span: keyspace.NewPrefixSpan("/registry/pods/"), Source: 1, Destination: 2, Reason: "balancer: requests"}
		_, err := c.nodes[gatewayID].Catalog.Execute(task, command)
		require.NoError(t, err)
	})
	startTime := c.GetTime()
	c.waitForGoal(c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: "secrets"}, To: 2}))
	require.Less(t, c.GetTime()-startTime, 5*time.Second)
	require.EqualValues(t, 1, c.findOwner(podKey))
}

// startThrottledCluster returns a cluster whose pods take 10 seconds to copy.
func startThrottledCluster(t *testing.T) *testCluster {
	c := newCluster(t, 2, 3)
	c.options.Controller.MoveBytesPerSecond = 100 << 10
	c.startAllNodes()
	for index := range 10 {
		c.putKey(fmt.Sprint(podKey, index), 100<<10)
	}
	return c
}

func TestStalledCopyIsAbortedAndRetried(t *testing.T) {
	c := startCluster(t, 2, 6)
	c.putKey(podKey, 10)
	shards := c.GetStatus().Shards
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return !slices.Contains(shards[1].Replicas, from) || !slices.Contains(shards[0].Replicas, to)
	}
	goal := c.submitCommand(admin.MethodMove, movePods)
	c.waitUntil("the abort is reported", func() bool {
		return slices.ContainsFunc(c.GetStatus().Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, "copied nothing") })
	})
	c.Filter = nil
	c.waitForGoal(goal)
	c.requireKey(podKey)
}

func TestLateFenceOfAPredecessorDoesNotWaitForAStalledCopy(t *testing.T) {
	c := startCluster(t, 2, 6)
	var fence wire.MoveRequest
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if request, isMove := message.(*wire.MoveRequest); isMove && request.Step == wire.StepReceive && fence.Move == 0 {
			fence = *request
			fence.Shard, fence.Step = fence.Source, wire.StepFence
		}
		return fmt.Sprintf("%T", message) != "*replica.exportRequest"
	}
	c.submitCommand(admin.MethodMove, movePods)
	c.waitUntil("the copy has begun", func() bool { return fence.Move != 0 })
	c.runTask(func(task *eventloop.Task) {
		require.NotZero(t, c.nodes[gatewayID].Shards.CallLeader(task, &fence, time.Second).(*wire.MoveReply).Fence)
	})
	fenceTime := c.GetTime()
	c.putKey(podKey, 10)
	require.Less(t, c.GetTime()-fenceTime, 2*time.Second)
}
