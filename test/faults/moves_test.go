//go:build linux

package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

// moveTrial moves events back and forth between two shards that have no node in common.
type moveTrial struct {
	*testCluster
	random *rand.Rand
	// observer uses the first gateway, which is never a target node.
	observer *admin.Client
}

var movePhases = []string{string(cluster.MoveCopying), admin.PhaseFencing, string(cluster.MoveCommitted)}

func TestFaultInEachPhaseOfAMove(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 6})
	trial := moveTrial{c, newRandom(t, 'p'), c.newAdminClient(c.endpoints[0])}
	actions := []string{"kill"}
	if isIsolated {
		actions = append(actions, "partition")
	}
	faultCount := 0
	c.runUnderLoad(c.newLoadConfig(), func() {
		for range selectSize(1, 3) {
			for _, targetNode := range []string{"source leader", "destination leader", "controller", "gateway"} {
				for _, phase := range movePhases {
					for _, action := range selectSize([]string{selectElement(trial.random, actions)}, actions) {
						harness.WaitUntil(t, "a move is observed in phase "+phase, func() error { return trial.injectFault(action, targetNode, phase) })
						faultCount++
					}
				}
			}
		}
	})
	c.requireSingleOwners()
	t.Logf("injected %d faults", faultCount)
}

// injectFault runs one move to its end. It returns an error if it did not observe the phase, and
// has then injected nothing.
func (m moveTrial) injectFault(action, targetNodeName, phase string) error {
	status := m.waitUntilHealthy()
	source := findOwner(status, eventsPrefix)
	destination := 3 - source
	targetNode := m.getNode(map[string]domain.NodeID{
		"source leader": findShard(status, source).Leader, "destination leader": findShard(status, destination).Leader,
		"controller": status.Catalog.Leader, "gateway": m.listNodes(gatewayRole)[1].ID,
	}[targetNodeName])
	goal, err := requestMove(harness.NewContext(m.t), m.observer, eventsPrefix, destination)
	require.NoError(m.t, err)
	if !m.waitForPhase(goal, phase) {
		return errors.New("the move ended first")
	}
	offset := time.Duration(m.random.Int64N(int64(time.Millisecond)))
	time.Sleep(offset)
	targetNode.pauseProcess() // Unlike the action, this takes effect within microseconds.
	m.t.Logf("%s %s of the %s (%s), %v after observing phase %s", time.Now().Format("15:04:05.000"), action, targetNodeName, targetNode, offset, phase)

	// The move must finish without the target node.
	if action == "kill" {
		killNodes(targetNode)
		m.waitForPhase(goal, "")
		startNodes(targetNode)
	} else {
		partition := m.network.cutLinks([]*node{targetNode}, excludeNodes(m.nodes, targetNode))
		targetNode.resumeProcess()
		m.waitForPhase(goal, "")
		time.Sleep(100 * time.Millisecond)
		require.True(m.t, partition.restoreLinks(), "the partition dropped no packet")
	}
	require.Equal(m.t, destination, findOwner(m.waitUntilHealthy(), eventsPrefix))
	return nil
}

// waitForPhase polls without delay. It returns false if the goal is reached first.
func (m moveTrial) waitForPhase(goal admin.Goal, phase string) bool {
	ctx := harness.NewContext(m.t)
	for {
		var progress admin.Progress
		require.NoError(m.t, m.observer.Call(ctx, admin.MethodProgress, goal, &progress))
		if progress.IsDone {
			return false
		}
		if slices.ContainsFunc(progress.Moves, func(move admin.Move) bool { return move.Phase == phase }) {
			return true
		}
		if phase == "" || len(progress.Obstacles) > 0 {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func TestMoveAbortsAfterLosingItsWholeDestination(t *testing.T) {
	// At this rate the copy takes minutes, so the destination is lost before the decision.
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 6, settings: map[string]string{"move_bytes_per_second": "65536"}})
	c.movePrefix(eventsPrefix, 1)
	c.movePrefix("/registry/leases/", 1)
	destinationNodes := c.listReplicas(c.waitUntilHealthy(), 2)
	waitForMove := func(description string, isExpected func(admin.Move) bool) admin.Status {
		return c.waitForStatus(description, func(status admin.Status) error {
			if !slices.ContainsFunc(status.Moves, isExpected) {
				return fmt.Errorf("moves: %+v", status.Moves)
			}
			return nil
		})
	}
	config := c.newLoadConfig()
	config.Dataset.ValueSize, config.WriteRate = 6000, 200
	report := c.runUnderLoad(config, func() {
		_, err := requestMove(harness.NewContext(t), c.adminClient, podsPrefix, 2)
		require.NoError(t, err)
		waitForMove("the copy has begun", func(move admin.Move) bool { return move.CopiedBytes > 0 })
		killNodes(destinationNodes...)
		status := waitForMove("the move is aborted", func(move admin.Move) bool { return move.Phase == string(cluster.MoveAborted) })
		require.EqualValues(t, 1, findOwner(status, podsPrefix))
		c.runSubcommand("cancel", podsPrefix)
	})
	requireNoClientError(t, report)

	// The destination discards its partial copy when it returns.
	startNodes(destinationNodes...)
	require.EqualValues(t, 1, findOwner(c.waitUntilHealthy(), podsPrefix))
	c.requireSingleOwners()
}

// requireSingleOwners waits until no move remains and the shards' own key counts add up to the
// number of keys, which they do not if a span has two owners or none. The load must have ended.
func (c *testCluster) requireSingleOwners() {
	c.t.Helper()
	c.waitForStatus("every key has one owner", func(status admin.Status) error {
		expectedCount, ownedCount := c.getRange("\x00", clientv3.WithFromKey(), clientv3.WithCountOnly()).Count, int64(0)
		for _, shard := range status.Shards {
			ownedCount += shard.KeyCount
		}
		if len(status.Moves) > 0 || ownedCount != expectedCount {
			return fmt.Errorf("the shards own %d keys, expected %d; moves: %v", ownedCount, expectedCount, status.Moves)
		}
		return nil
	})
}
