package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

// prepareCall returns a function that delivers a copy of one call, as admin.Client sends it.
func (c *testCluster) prepareCall(method string, request any) func(reply any) error {
	return c.prepareDelivery(c.encodeCall(method, request))
}

func (c *testCluster) createCallID(method string, request any) admin.CallID {
	var progress admin.Progress
	require.NoError(c.t, c.callAdmin(admin.MethodProgress, admin.Goal{NeedsStartVersion: admin.NeedsStartVersion(method, request)}, &progress))
	return admin.CallID{Token: c.Random.Uint64() | 1, CatalogVersion: progress.CatalogVersion, StartVersion: progress.StartVersion}
}

func (c *testCluster) encodeCall(method string, request any) []byte {
	payload, err := admin.EncodeCall(c.createCallID(method, request), method, request)
	require.NoError(c.t, err)
	return payload
}

func (c *testCluster) prepareDelivery(payload []byte) func(reply any) error {
	return func(reply any) (err error) {
		c.runTask(func(task *eventloop.Task) {
			err = admin.DecodeResponse(controller.ForwardAdminCall(task, c.nodes[gatewayID].Catalog, payload), reply)
		})
		return err
	}
}

func TestLateCopyDoesNotRevertALaterCommand(t *testing.T) {
	for version := codec.MinActiveVersion; version <= codec.MaxVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			c := newCluster(t, 1, 3)
			c.options.MaxVersion = version
			c.startAllNodes()
			sendCopy := c.prepareCall(admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Second)})
			require.NoError(t, sendCopy(nil))
			require.NoError(t, c.callAdmin(admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)}, nil))
			c.restartCatalogLeader()
			require.NoError(t, sendCopy(nil))
			require.Equal(t, time.Hour, c.nodes[gatewayID].View.GetState().Settings.MinRetention)
		})
	}
}

func TestLateCopyOfACallWithoutEffectChangesNothing(t *testing.T) {
	c := startCluster(t, 1, 4)
	sendCancel := c.prepareCall(admin.MethodCancel, admin.CancelRequest{Node: firstStorageID})
	sendRemoval := c.prepareCall(admin.MethodRemoveShard, admin.ShardRequest{Shard: 2})
	require.NoError(t, sendCancel(nil))
	require.ErrorContains(t, sendRemoval(nil), "does not exist")
	c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})
	c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{})
	c.restartCatalogLeader()
	require.NoError(t, sendCancel(nil))
	require.ErrorContains(t, sendRemoval(nil), "does not exist")
	state := c.nodes[gatewayID].View.GetState()
	require.True(t, state.FindNode(firstStorageID).IsDraining)
	require.False(t, state.FindShard(2).IsDraining)
}

// deliverAbandonedCalls returns an error if a call takes effect whose only copy arrives after a later call.
func deliverAbandonedCalls(t *testing.T, version codec.Version) error {
	c := newCluster(t, 1, 4)
	c.options.MaxVersion = version
	c.startAllNodes()
	sendSettings := c.prepareCall(admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Second)})
	require.NoError(t, c.prepareCall(admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)})(nil))
	// The cancel finds nothing to change.
	sendDrain := c.prepareCall(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})
	require.NoError(t, c.prepareCall(admin.MethodCancel, admin.CancelRequest{Node: firstStorageID})(nil))
	c.restartCatalogLeader()
	c.RunFor(5 * time.Second)
	settingsErr, drainErr := sendSettings(nil), sendDrain(nil)
	c.RunFor(time.Second)
	state := c.nodes[gatewayID].View.GetState()
	if isDraining := state.FindNode(firstStorageID).IsDraining; isDraining || state.Settings.MinRetention != time.Hour {
		return fmt.Errorf("MinRetention is %v and IsDraining is %t", state.Settings.MinRetention, isDraining)
	}
	require.Error(t, settingsErr)
	require.Error(t, drainErr)
	return nil
}

func TestAbandonedCallDoesNotRevertALaterCall(t *testing.T) {
	require.NoError(t, deliverAbandonedCalls(t, codec.Version5))
}

// The program of v0.4.0 sends no CallID, so nothing dates its call.
func TestCallWithoutIDIsRefused(t *testing.T) {
	c := startCluster(t, 1, 4)
	payload, err := admin.EncodeRequest(admin.MethodCancel, admin.CancelRequest{Node: firstStorageID})
	require.NoError(t, err)
	var goal admin.Goal
	require.NoError(t, c.prepareCall(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})(&goal))
	require.ErrorContains(t, c.prepareDelivery(payload)(nil), "has no ID")
	require.NoError(t, c.callAdmin(admin.MethodProgress, goal, nil))
}

// A call that needs a repetition after each other call never finishes beside a loop of commands.
func TestCallNeedsNoRepetitionAfterUnrelatedCalls(t *testing.T) {
	c := startCluster(t, 1, 4)
	sendSettings := c.prepareCall(admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)})
	require.ErrorContains(t, c.prepareCall(admin.MethodRemoveShard, admin.ShardRequest{Shard: 2})(nil), "does not exist")
	require.NoError(t, c.prepareCall(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})(nil))
	require.NoError(t, sendSettings(nil))
	c.RunFor(time.Second)
	require.Equal(t, time.Hour, c.nodes[gatewayID].View.GetState().Settings.MinRetention)
}

func TestRetryGetsTheFirstReply(t *testing.T) {
	c := startCluster(t, 2, 3)
	c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 2})
	sendCopy := c.prepareCall(admin.MethodClearRules, admin.ClearRulesRequest{})
	for range 2 {
		var cleared []admin.Rule
		require.NoError(t, sendCopy(&cleared))
		require.Len(t, cleared, 1)
		c.restartCatalogLeader()
	}
}

func TestRepeatedRemovalSucceeds(t *testing.T) {
	const removedNode = firstStorageID + 3
	c := newCluster(t, 2, 3)
	c.addNodes(cluster.RoleGateway, 1)
	c.startAllNodes()
	c.stopNode(removedNode)
	c.RunFor(deadNodeTimeout)
	for range 2 {
		c.waitForGoal(c.submitCommand(admin.MethodRemoveShard, admin.ShardRequest{Shard: 2}))
		c.waitForGoal(c.submitCommand(admin.MethodRemoveNode, admin.NodeRequest{Node: removedNode}))
	}
	require.ErrorContains(t, c.callAdmin(admin.MethodRemoveShard, admin.ShardRequest{Shard: 3}, nil), "does not exist")
	require.ErrorContains(t, c.callAdmin(admin.MethodRemoveNode, admin.NodeRequest{Node: removedNode + 1}, nil), "not registered")
}
