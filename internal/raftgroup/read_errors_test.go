package raftgroup_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

func (n *testNode) getGeneration() uint64 { return n.getStore().FindReplica(testShard).Generation }

// newOptionsWithoutCompactions keeps Pebble from replacing the file that a test has selected.
func newOptionsWithoutCompactions(domain.ShardID) *engine.Options {
	options := mvcc.NewPebbleOptions(nil)
	world.DisableBackgroundWork(options)
	return options
}

func TestUnreadableFileCostsOnlyItsDatabase(t *testing.T) {
	// Each action is the first to read the file, except where the scrub has to follow it.
	actions := map[string]func(c *testCluster, targetNode *testNode){
		"scrub": func(*testCluster, *testNode) {},
		"start": func(c *testCluster, targetNode *testNode) {
			require.NoError(c.t, c.restartNode(targetNode, targetNode.copyDisk()))
		},
		"snapshot":   func(c *testCluster, _ *testNode) { c.Filter = nil },
		"compaction": func(_ *testCluster, targetNode *testNode) { targetNode.Run(targetNode.getGroup().ReportGarbage) },
	}
	for _, pattern := range []string{"*.sst", "*.blob", "MANIFEST-*", "OPTIONS-*"} {
		for name, runAction := range actions {
			for _, isInodeDamaged := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/inode=%t", pattern, name, isInodeDamaged), func(t *testing.T) {
					t.Parallel()
					c, targetNode, others := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: 8 * time.Second, MaxLogBytes: 1, NewPebbleOptions: newOptionsWithoutCompactions})
					if name == "snapshot" {
						c.isolateNode(others[0])
					}
					c.commitValues(targetNode, 70)
					c.RunFor(3 * time.Second)
					path := targetNode.findDatabaseFile(t, pattern)
					targetNode.readFaults.FailReads(func(operation errorfs.Op) bool {
						return operation.Path == path && (isInodeDamaged || world.IsDataRead(operation))
					})
					runAction(c, targetNode)
					c.requireRepaired(targetNode, cluster.AlarmDamaged, others...)
					require.Positive(t, targetNode.getGeneration())
				})
			}
		}
	}
}

func TestReadErrorsOnAllNodesEndWithoutARebuild(t *testing.T) {
	for name, shouldFail := range map[string]func(errorfs.Op) bool{
		"data":      world.IsDataRead,
		"databases": func(operation errorfs.Op) bool { return strings.Contains(operation.Path, raftstore.ReplicaPrefix) },
		"tables":    func(operation errorfs.Op) bool { return strings.HasSuffix(operation.Path, engine.TableSuffix) },
		"log": func(operation errorfs.Op) bool {
			return world.IsDataRead(operation) && strings.Contains(operation.Path, "/wal/")
		},
	} {
		for _, isStarting := range []bool{false, true} {
			if name == "log" && !isStarting {
				continue // A running replica reads no applied entry.
			}
			t.Run(fmt.Sprintf("%s/starting=%t", name, isStarting), func(t *testing.T) {
				c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, NewPebbleOptions: newOptionsWithoutCompactions})
				c.commitValues(leader, 5)
				expected := leader.readState(t)
				for _, node := range c.nodes {
					if isStarting {
						require.NoError(t, c.restartNode(node, node.copyDisk()))
					}
					node.readFaults.FailReads(shouldFail)
				}
				c.RunFor(5 * time.Second)
				for _, node := range c.nodes {
					require.NoError(t, node.HaltError)
					require.True(t, node.hasAlarm(cluster.AlarmDamaged, false), "node %d has the alarms %v", node.id, node.host.ListAlarms())
					node.readFaults.RestoreReads()
				}
				c.requireRepaired(leader, cluster.AlarmDamaged, followers...)
				for _, node := range c.nodes {
					require.Zero(t, node.getGeneration())
					require.Subset(t, node.readState(t), slices.DeleteFunc(slices.Clone(expected), func(record string) bool { return record[0] == 0 }))
				}
			})
		}
	}
}

func TestDatabaseWithIntermittentReadErrorsIsReplaced(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, NewPebbleOptions: newOptionsWithoutCompactions})
	targetNode := followers[0]
	path := targetNode.findDatabaseFile(t, "*.sst")
	for expectedGeneration := range uint64(2) {
		var hasFailed atomic.Bool
		targetNode.readFaults.FailReads(func(operation errorfs.Op) bool { return operation.Path == path && !hasFailed.Swap(true) })
		c.waitUntil("the replica stops", func() bool { return targetNode.getGroup() == nil })
		c.waitUntilApplied(targetNode, c.commitEntry(leader, []byte("next")))
		require.Equal(t, expectedGeneration, targetNode.getGeneration())
	}
}

// Each run fails one read of a start, a scrub and a compaction, until the index is beyond their last read.
func TestNoSingleReadErrorHaltsTheNodeOrCostsItsOnlyReplica(t *testing.T) {
	for failedIndex, hasFailed := int64(1), true; hasFailed; failedIndex++ {
		isPassed := t.Run(fmt.Sprint(failedIndex), func(t *testing.T) {
			c, node, _ := startFilledCluster(t, 1, rafthost.Options{ScrubInterval: 20 * time.Second, NewPebbleOptions: newOptionsWithoutCompactions})
			require.NoError(t, c.restartNode(node, node.copyDisk()))
			var readCount atomic.Int64
			node.readFaults.FailReads(func(operation errorfs.Op) bool {
				isFailing := strings.Contains(operation.Path, raftstore.ReplicaPrefix) && readCount.Add(1) == failedIndex
				if isFailing {
					t.Logf("failing %+v", operation)
				}
				return isFailing
			})
			c.waitForLeader(c.nodes)
			node.Run(node.getGroup().ReportGarbage)
			c.RunFor(8 * time.Second)
			node.readFaults.RestoreReads()
			hasFailed = readCount.Load() >= failedIndex
			require.NoError(t, node.HaltError)
			c.waitForLeader(c.nodes)
			require.Greater(t, len(node.readState(t)), 25)
		})
		require.True(t, isPassed)
	}
}

// The open of a rebuild can outlast the deletion of its replica, and then finds no log.
func TestMissingLogOfARetiredDatabaseCostsNoDisk(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		c, _, followers := startFilledCluster(t, 3, rafthost.Options{})
		targetNode := followers[0]
		targetNode.Run(func() {
			databases, opened := targetNode.getStore(), &raftstore.Database{Record: raftstore.ReplicaRecord{Shard: testShard + 1}}
			databases.UseDatabase(opened, func() error { return raftstore.ErrLogRolledBack }, func(err error) { require.ErrorIs(t, err, raftstore.ErrLogRolledBack) })
			if isRetired {
				databases.RetireDatabase(opened, raftstore.Retention{})
			}
		})
		require.Equal(t, !isRetired, c.RunUntil(time.Second, func() bool { return targetNode.host.GetGroupSet().HasDiskFailed() }))
	}
}
