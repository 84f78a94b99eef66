package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

func TestMoveWaitsForAFillInFormat3(t *testing.T) {
	c := newCluster(t, 2, 3)
	c.options.MaxVersion = codec.Version3
	c.startAllNodes()
	executeCommand := func(command catalog.Command) (err error) {
		c.runTask(func(task *eventloop.Task) { _, err = c.nodes[gatewayID].Catalog.Execute(task, command) })
		return err
	}
	require.NoError(t, executeCommand(catalog.RecoverShard{Shard: 1, Nodes: []domain.NodeID{5, 6, 7}, IsFilling: true}))
	goal := c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: movePods.Target, To: 2})
	c.RunFor(20 * time.Second)
	require.Zero(t, c.nodes[gatewayID].View.GetState().LastMoveID)
	require.NoError(t, executeCommand(catalog.FinishFill{Shard: 1}))
	c.waitForGoal(goal)
}
