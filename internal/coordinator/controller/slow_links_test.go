package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestClusterRestartsAndMovesKeysOverSlowLinks(t *testing.T) {
	for _, roundTrip := range []time.Duration{240 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2, 6)
			c.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return roundTrip / 2 }
			for _, configured := range c.options.Nodes {
				c.stopNode(configured.ID)
			}
			delete(c.disks, gatewayID+1)
			for _, configured := range c.options.Nodes {
				c.startNode(configured.ID)
			}
			view := c.nodes[gatewayID].View
			c.waitUntil("the coordinator with the empty disk is a voter", func() bool {
				return view.GetState().Sequencer.Epoch == 2 && len(view.GetState().Shards[0].Replicas) == 3
			})
			c.putKey(podKey, 1<<10)
			// Like the command line, the test repeats a command that has timed out.
			c.waitUntil("the move is accepted", func() bool { return c.callAdmin(admin.MethodMove, movePods, &admin.Goal{}) == nil })
			c.waitUntil("the move is committed", func() bool { return view.GetState().Routing.FindRoute(podKey).Shard == 2 })
			require.EqualValues(t, 1, view.GetState().LastMoveID)
			c.requireKey(podKey)
		})
	}
}

func (c *testCluster) waitForStall(text string) {
	c.t.Helper()
	c.waitUntil("the status reports "+text, func() bool {
		return slices.ContainsFunc(c.GetStatus().Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, text) })
	})
}

func TestStatusNamesStalledWork(t *testing.T) {
	c := newCluster(t, 2, 3)
	c.addNodes(cluster.RoleGateway, 1)
	c.startAllNodes()
	const firstStorageNode, secondGateway domain.NodeID = 5, 8
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return from != secondGateway || to < firstStorageNode
	}
	c.waitForStall("the gateway on node 8 is cut off")

	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		request, ok := message.(*wire.MoveRequest)
		return !ok || request.Step != wire.StepActivate
	}
	c.submitCommand(admin.MethodMove, movePods)
	c.waitForStall("is stuck: it is committed")

	const firstSequencerKind, lastSequencerKind = 60, 69
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		return message.GetKind() < firstSequencerKind || message.GetKind() > lastSequencerKind
	}
	c.runTask(func(task *eventloop.Task) { require.NoError(t, c.nodes[gatewayID].Catalog.SealEpoch(task, 1)) })
	c.waitForStall("the sequencer is sealed")
	c.waitForStall("node 1 gets no revisions")

	c.Filter = nil
	c.waitUntilHealthy()
}
