package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

type testCommand struct {
	method  string
	request any
}

var (
	enableBalancer  = testCommand{admin.MethodSetBalancer, admin.BalancerRequest{IsEnabled: true}}
	disableBalancer = testCommand{admin.MethodSetBalancer, admin.BalancerRequest{}}
)

// startCommand returns a function that sends the next call of command, as admin.Client does, and reports whether it was superseded.
func (c *testCluster) startCommand(command testCommand) func() (isSuperseded bool) {
	id := c.createCallID(command.method, command.request)
	return func() bool {
		payload, err := admin.EncodeCall(id, command.method, command.request)
		require.NoError(c.t, err)
		err = c.prepareDelivery(payload)(nil)
		if id.Token, id.CatalogVersion = c.Random.Uint64()|1, admin.GetRefusalVersion(err); id.CatalogVersion == 0 {
			require.NoError(c.t, err)
		}
		return err != nil
	}
}

func TestCallIsSupersededOnlyInItsScope(t *testing.T) {
	namespace := admin.Target{Name: "/registry/pods/a/"}
	var (
		setRetention  = testCommand{admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)}}
		getSettings   = testCommand{admin.MethodSettings, admin.SettingsRequest{}}
		moveType      = testCommand{admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 2}}
		moveOtherType = testCommand{admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: "secrets"}, To: 2}}
		splitType     = testCommand{admin.MethodSplit, admin.SplitRequest{Target: movePods.Target, At: []string{"b"}}}
		pinNamespace  = testCommand{admin.MethodSetRule, admin.SetRuleRequest{Target: namespace, Kind: admin.RulePin, Shards: []domain.ShardID{1}}}
		clearRules    = testCommand{admin.MethodClearRules, admin.ClearRulesRequest{}}
		cancelMoves   = testCommand{admin.MethodCancel, admin.CancelRequest{Target: &namespace}}
		removeShard   = testCommand{admin.MethodRemoveShard, admin.ShardRequest{Shard: 2}}
		cancelRemoval = testCommand{admin.MethodCancel, admin.CancelRequest{Shard: 2}}
		drainNode     = testCommand{admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID}}
		cancelDrain   = testCommand{admin.MethodCancel, admin.CancelRequest{Node: firstStorageID}}
	)
	for name, test := range map[string]struct {
		earlier, later testCommand
		isSuperseded   bool
	}{
		"settings after settings":      {setRetention, setRetention, true},
		"settings after their output":  {setRetention, getSettings, false},
		"settings after balancer":      {setRetention, disableBalancer, false},
		"balancer after balancer":      {disableBalancer, enableBalancer, true},
		"move after cancel":            {moveType, cancelMoves, true},
		"move after clear":             {moveType, clearRules, true},
		"move after disjoint move":     {moveType, moveOtherType, false},
		"split after pin":              {splitType, pinNamespace, true},
		"pin after split":              {pinNamespace, splitType, true},
		"clear after move":             {clearRules, moveType, true},
		"cancel after move":            {cancelMoves, moveType, true},
		"removal after cancel":         {removeShard, cancelRemoval, true},
		"removal after move to it":     {removeShard, moveType, true},
		"removal after split":          {removeShard, splitType, true},
		"removal after pin to another": {removeShard, pinNamespace, false},
		"cancel after removal":         {cancelRemoval, removeShard, true},
		"drain after cancel":           {drainNode, cancelDrain, true},
		"cancel after drain":           {cancelDrain, drainNode, true},
		"drain after another cancel":   {drainNode, testCommand{admin.MethodCancel, admin.CancelRequest{Node: firstStorageID + 1}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, 4)
			c.waitForGoal(c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 1}))
			sendEarlierCall := c.startCommand(test.earlier)
			require.False(t, c.startCommand(test.later)())
			previous := c.nodes[gatewayID].View.GetState()
			require.Equal(t, test.isSuperseded, sendEarlierCall())
			if state := c.nodes[gatewayID].View.GetState(); test.isSuperseded {
				require.Equal(t, previous.Rules, state.Rules)
				require.Equal(t, previous.Settings, state.Settings)
				require.False(t, sendEarlierCall(), "the repetition")
			}
		})
	}
}

func TestLateCallTakesEffectOnlyIfItsClientRepeatsIt(t *testing.T) {
	c := startCluster(t, 1, 3)
	previous := c.nodes[gatewayID].View.GetState().Settings
	sendCall := c.startCommand(testCommand{admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Duration(0))}})
	c.RunFor(40 * time.Second)
	require.True(t, sendCall())
	require.Equal(t, previous, c.nodes[gatewayID].View.GetState().Settings)
	require.False(t, sendCall(), "the repetition")
	require.Zero(t, c.nodes[gatewayID].View.GetState().Settings.MinRetention)
}

func TestLateCallWithoutAScopeExpires(t *testing.T) {
	c := startCluster(t, 1, 3)
	countShards := func() int {
		c.RunFor(2 * time.Second)
		return len(c.nodes[gatewayID].View.GetState().ListDataShards())
	}
	addShard := c.startCommand(testCommand{admin.MethodAddShard, admin.AddShardRequest{Token: 1}})
	otherCalls := []func() bool{
		c.startCommand(testCommand{admin.MethodRemoveNode, admin.NodeRequest{Node: firstStorageID}}),
		c.startCommand(testCommand{admin.MethodRecoverShard, admin.RecoverShardRequest{Shard: 1}}),
		c.startCommand(testCommand{admin.MethodRemoveBackup, admin.RemoveBackupRequest{ArchiveID: 1}}),
		c.startCommand(testCommand{admin.MethodFinishUpgrade, nil}),
	}
	c.RunFor(40 * time.Second)
	require.True(t, addShard())
	for _, sendCall := range otherCalls {
		require.True(t, sendCall())
	}
	require.Equal(t, 1, countShards())
	require.False(t, addShard(), "the repetition")
	require.Equal(t, 2, countShards())
}

func TestRefusedCallSupersedesNoCall(t *testing.T) {
	c := startCluster(t, 1, 3)
	sendCall := c.startCommand(testCommand{admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)}})
	require.ErrorContains(t, c.prepareCall(admin.MethodSettings, admin.SettingsRequest{ReplicaCount: new(2)})(nil), "replica count is 2")
	require.False(t, sendCall())
}

func TestConcurrentCommandsNeedOneRepetition(t *testing.T) {
	c := startCluster(t, 1, 3)
	var calls []func() bool
	for range 50 {
		calls = append(calls, c.startCommand(disableBalancer))
	}
	require.False(t, c.startCommand(enableBalancer)())
	for _, isSuperseded := range []bool{true, false} {
		for _, sendCall := range slices.Backward(calls) {
			require.Equal(t, isSuperseded, sendCall())
		}
	}
}

func TestLaterCommandWaitsForASecondRepetition(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"slow client": false, "interrupted client": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			sendSlowCall, gateway := c.startCommand(disableBalancer), c.nodes[gatewayID]
			startTime := c.GetTime()
			for range 2 {
				require.False(t, c.startCommand(enableBalancer)())
				require.True(t, sendSlowCall())
			}
			require.Less(t, c.GetTime()-startTime, time.Second, "a command waited before the first repetition")
			var response []byte
			payload := c.encodeCall(enableBalancer.method, enableBalancer.request)
			c.processes[gatewayID].Run(func() {
				gateway.Loop.StartTask(func(task *eventloop.Task) { response = controller.ForwardAdminCall(task, gateway.Catalog, payload) })
			})
			c.RunFor(3 * time.Second)
			timeout := 3 * time.Second
			if !isInterrupted {
				require.False(t, sendSlowCall())
				timeout = time.Second
			}
			require.True(t, c.RunUntil(timeout, func() bool { return response != nil }))
			require.NoError(t, admin.DecodeResponse(response, nil))
			require.True(t, gateway.View.GetState().Settings.IsBalancerEnabled)
		})
	}
}

func TestSupersededCancelKeepsThePenalty(t *testing.T) {
	c := startCluster(t, 1, 4)
	c.stopNode(firstStorageID)
	c.RunFor(7 * time.Second)
	c.startNode(firstStorageID)
	c.RunFor(3 * time.Second)
	sendCancel := c.startCommand(testCommand{admin.MethodCancel, admin.CancelRequest{Node: firstStorageID}})
	require.False(t, c.startCommand(testCommand{admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID}})())
	require.True(t, sendCancel())
	require.Positive(t, c.GetStatus().Nodes[firstStorageID-1].FailureCount)
}
