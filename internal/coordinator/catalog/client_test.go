package catalog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

func TestGatewayLearnsRoutingWhileOneCoordinatorIsPaused(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.addShards(gateway)
	for _, id := range c.coordinators {
		c.RunFor(10 * time.Second)
		leader := c.waitForLeader()
		if c.nodes[id] != leader {
			c.nodes[id].Pause(time.Second)
		}
		version := c.executeCommand(leader, newPinCommand(keyspace.NewKeySpan(fmt.Sprint("/", id)), 1)).Version
		require.True(t, c.RunUntil(2*time.Millisecond, func() bool { return gateway.view.GetState().Version >= version }))
	}
}

func TestNodeLeavesPartitionedCoordinator(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.addShards(gateway)
	for _, isolated := range c.coordinators {
		c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
			return from > 3 || to > 3 || (from != isolated && to != isolated)
		}
		c.RunFor(4 * time.Second)
		version := c.executeCommand(gateway, newPinCommand(keyspace.NewKeySpan(fmt.Sprint("/", isolated)), 1)).Version
		require.True(t, c.RunUntil(2*time.Second, func() bool { return c.nodes[20].view.GetState().Version >= version }))
		c.Filter = nil
		c.RunFor(4 * time.Second)
	}
}

func TestLargeClusterFormsWithDeltas(t *testing.T) {
	const nodeCount, shardCount = 300, 90
	c := newTestCluster(t, 1)
	c.states = nil
	gateway := c.startCluster()
	byteCount, messageCount := 0, 0
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if from > 3 || to > 3 {
			byteCount, messageCount = byteCount+len(codec.Append(nil, message)), messageCount+1
		}
		return true
	}
	startTime := c.GetTime()
	for index := range domain.NodeID(nodeCount) {
		c.Schedule(c.DrawDuration(0, time.Second), func() { c.startNode(100+index, cluster.RoleStorage) })
	}
	c.waitUntil("all nodes are registered", func() bool { return len(gateway.view.GetState().Nodes) == nodeCount+4 })
	var result catalogstate.Result
	for index := range domain.NodeID(shardCount) {
		result = c.executeCommand(gateway, catalogstate.AddShards{FirstID: domain.ShardID(index + 1), Nodes: [][]domain.NodeID{{100 + 3*index, 101 + 3*index, 102 + 3*index}}})
	}
	for index := range domain.NodeID(nodeCount) {
		c.waitUntil("all views are current", func() bool { return c.nodes[100+index].view.GetState().Version >= result.Version })
	}
	expected := normalizeState(gateway.view.GetState())
	t.Logf("formed in %v with %d messages and %d bytes; the state has %d bytes", c.GetTime()-startTime, messageCount, byteCount, len(expected))
	require.Equal(t, expected, normalizeState(c.nodes[100].view.GetState()))
	require.Less(t, byteCount, 2*nodeCount*len(expected), "each node should receive each record about once")

	byteCount, messageCount = 0, 0
	c.RunFor(10 * time.Second)
	t.Logf("idle: %d messages and %d bytes in 10 s", messageCount, byteCount)
	require.Less(t, messageCount, 4*10*nodeCount)
}

func TestCompactionWaitsForRetention(t *testing.T) {
	c := newTestCluster(t, 1)
	c.settings.MinRetention, c.settings.MaxHistoryAge = 20*time.Second, time.Minute
	gateway := c.startCluster()
	compact := func(revision domain.Revision) (err error) {
		c.runTask(gateway, func(task *eventloop.Task) { err = gateway.client.Compact(task, revision) })
		return err
	}
	getCompactRevision := func() domain.Revision { return gateway.view.GetState().CompactRevision }

	first, startTime := c.allocateRevision(gateway, 1), c.GetTime()
	second := c.allocateRevision(gateway, 1)
	require.NoError(t, compact(first))
	require.ErrorIs(t, compact(first), catalogstate.ErrAlreadyCompacted)
	c.RunFor(10 * time.Second)
	c.startNode(c.waitForLeader().Loop.ID, cluster.RoleCoordinator)
	c.waitUntil("the request takes effect", func() bool { return getCompactRevision() >= first })
	require.Equal(t, first, getCompactRevision())
	require.InDelta(t, 24, (c.GetTime() - startTime).Seconds(), 4)

	c.waitUntil("the maximum age takes effect", func() bool { return getCompactRevision() >= second })
	require.GreaterOrEqual(t, c.GetTime()-startTime, time.Minute)

	c.executeCommand(gateway, catalogstate.UpdateSettings{MinRetention: new(time.Duration(0))})
	third := c.allocateRevision(gateway, 1)
	require.NoError(t, compact(third))
	require.Equal(t, third, getCompactRevision())
}

func TestIngestMovesRevisionsAboveFloor(t *testing.T) {
	const floor = 1 << 45
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.executeCommand(gateway, catalogstate.BeginIngest{ID: 7})
	c.executeCommand(gateway, catalogstate.ReserveRevisions{Through: floor})
	c.runTask(gateway, func(task *eventloop.Task) {
		task.Wait(func(resolve func()) { gateway.sequencer.Advance(floor, resolve) })
	})
	c.executeCommand(gateway, catalogstate.FinishIngest{ID: 7, HistoryFloor: floor, CompactRevision: floor})
	for _, id := range c.coordinators {
		c.crashNode(id)
	}
	for _, id := range c.coordinators[1:] {
		c.startNode(id, cluster.RoleCoordinator)
	}
	restarted := c.startNode(10, cluster.RoleGateway)
	require.Greater(t, c.allocateRevision(restarted, 1), domain.Revision(floor))
	require.Equal(t, domain.Revision(floor), restarted.view.GetState().HistoryFloor)
}

func TestAdminRequestRunsOnceOnLeader(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	callCount := 0
	for _, id := range c.coordinators {
		client := c.nodes[id].client
		client.SetAdminHandler(func(task *eventloop.Task, method string, body []byte) ([]byte, error) {
			callCount++
			task.Sleep(2 * time.Second)
			if method == "drain" {
				_, err := client.Execute(task, catalogstate.SetNodeDraining{Node: 99})
				return nil, fmt.Errorf("drain: %w", err)
			}
			contact := client.GetContact(10)
			return fmt.Appendf(body, " %d %v", contact.Report.ProcessID, contact.Silence <= HeartbeatInterval), nil
		})
	}
	c.DuplicationRate = 0.3
	var body []byte
	var statusErr, drainErr error
	c.runTask(gateway, func(task *eventloop.Task) {
		body, statusErr = gateway.client.CallAdmin(task, "status", []byte("node"), time.Minute)
		_, drainErr = gateway.client.CallAdmin(task, "drain", nil, time.Minute)
	})
	require.NoError(t, statusErr)
	require.Equal(t, "node 10 true", string(body))
	require.ErrorIs(t, drainErr, catalogstate.ErrInvalid)
	require.EqualError(t, drainErr, "drain: node 99 is not registered")
	require.Equal(t, 2, callCount)

	c.crashNode(10)
	c.RunFor(5 * time.Second)
	require.GreaterOrEqual(t, c.waitForLeader().client.GetContact(10).Silence, 5*time.Second)
}

func TestLeadershipListenersAlternate(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startCluster()
	first := c.waitForLeader()
	events := map[domain.NodeID][]bool{}
	for _, id := range c.coordinators {
		c.nodes[id].client.AddLeadershipListener(func(isLeader bool) { events[id] = append(events[id], isLeader) })
	}
	first.Pause(10 * time.Second)
	c.RunFor(15 * time.Second)
	require.Equal(t, map[domain.NodeID][]bool{first.Loop.ID: {false}, c.waitForLeader().Loop.ID: {true}}, events)
}

// TestFaultsKeepCommandsAndRevisionsCorrect restarts, pauses, erases and replaces coordinators on a
// bad network. The harness also checks that all views of one version are equal.
func TestFaultsKeepCommandsAndRevisionsCorrect(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runFaultScenario(t, seed) })
	}
}

func runFaultScenario(t *testing.T, seed uint64) {
	c := newTestCluster(t, seed)
	gateway := c.startCluster()
	c.addShards(gateway)
	c.degradeNetwork()

	// Each StartMove takes the next move ID, so a second application would skip one or conflict.
	successCount, unknownCount, allocationCount := 0, 0, 0
	var violations []error
	var highest domain.Revision
	gateway.Run(func() {
		gateway.Loop.StartTask(func(task *eventloop.Task) {
			for {
				if moves := gateway.view.GetState().Moves; len(moves) > 0 {
					for _, command := range []catalogstate.Command{catalogstate.DecideMove{Move: moves[0].ID, Phase: cluster.MoveAborted}, catalogstate.FinishMove{Move: moves[0].ID, Shard: 1}, catalogstate.FinishMove{Move: moves[0].ID, Shard: 2}} {
						_, _ = gateway.client.Execute(task, command)
					}
					continue
				}
				result, err := gateway.client.Execute(task, catalogstate.StartMove{Span: keyspace.NewPrefixSpan("/registry/pods/"), Source: 1, Destination: 2})
				if errors.Is(err, catalogstate.ErrConflict) && int(gateway.view.GetState().LastMoveID) <= successCount+unknownCount {
					continue // A command with an unknown outcome has started a move.
				}
				if errors.Is(err, catalogstate.ErrUnavailable) {
					unknownCount++
					continue
				}
				successCount++
				if id := int(result.Value); err != nil || id < successCount || id > successCount+unknownCount {
					violations = append(violations, fmt.Errorf("command %d returned ID %d: %w", successCount, id, err))
				}
				task.Sleep(50 * time.Millisecond)
			}
		})
	})
	for _, node := range []*testNode{gateway, c.nodes[20]} {
		node.Run(func() {
			node.Loop.StartTask(func(task *eventloop.Task) {
				for ; ; task.Sleep(10 * time.Millisecond) {
					floor := highest
					result := eventloop.Await(task, func(resolve func(sequencer.Range)) { node.sequencer.Allocate(3, resolve) })
					if result.GetRevision(0) <= floor {
						violations = append(violations, fmt.Errorf("revision %d follows %d", result.GetRevision(0), floor))
					}
					highest, allocationCount = max(highest, result.Last), allocationCount+1
				}
			})
		})
	}

	members, replacementCount := []domain.NodeID{1, 2, 3}, 0
	for range 12 {
		c.RunFor(c.DrawDuration(0, 3*time.Second))
		index := c.Random.IntN(len(members))
		switch id := members[index]; c.Random.IntN(5) {
		case 0:
			c.startNode(id, cluster.RoleCoordinator)
		case 1:
			c.nodes[id].Pause(c.DrawDuration(0, 4*time.Second))
		case 2:
			for _, member := range members {
				c.startNode(member, cluster.RoleCoordinator)
			}
		default:
			// The replacement is the same node with an empty disk, or node 4 to 9 while the old one runs.
			if replacementCount < 6 && id != 1 && c.Random.IntN(2) == 0 {
				members[index] = domain.NodeID(4 + replacementCount)
			} else {
				c.eraseDisk(id)
			}
			replacementCount++
			c.waitUntil("the replacement is registered", c.startNode(members[index], cluster.RoleCoordinator).client.IsRegistered)
			c.replaceReplica(gateway, id, members[index])
			c.waitUntil("the epoch has changed", func() bool { return int(gateway.view.GetState().Sequencer.Epoch) == 1+replacementCount })
		}
	}
	expectedSuccessCount, expectedAllocationCount := successCount+5, allocationCount+50
	c.waitUntil("the cluster makes progress", func() bool { return successCount >= expectedSuccessCount && allocationCount >= expectedAllocationCount })
	require.Empty(t, violations)
}

// newPinCommand pins span to shard, which makes its bounds route boundaries.
func newPinCommand(span keyspace.Span, shard domain.ShardID) catalogstate.ReplaceRules {
	return catalogstate.ReplaceRules{Span: span, Rules: []cluster.PlacementRule{{Prefix: span.Start, End: span.End, Shards: []domain.ShardID{shard}}}}
}
