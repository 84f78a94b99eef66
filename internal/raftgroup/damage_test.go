package raftgroup_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	// testValueBytes is large enough for a blob file.
	testValueBytes = 1000
	// noScrub is an interval whose first pass is after the end of every test.
	noScrub = 1000 * time.Hour
)

// startFilledCluster returns a group whose replicas each have tables, blob files and unflushed entries.
func startFilledCluster(t *testing.T, nodeCount int, options rafthost.Options) (c *testCluster, leader *testNode, followers []*testNode) {
	if options.NewPebbleOptions == nil {
		options.NewPebbleOptions = func(domain.ShardID) *engine.Options { return mvcc.NewPebbleOptions(nil) }
	}
	options.WAL.CacheSize = 1
	c = startCluster(t, nodeCount, options)
	leader, followers = c.waitForLeader(c.nodes)
	c.commitValues(leader, 20)
	for _, node := range c.nodes {
		c.waitUntilApplied(node, leader.getGroup().GetLastIndex())
		require.NoError(t, node.getGroup().GetDatabase().DB.Flush())
	}
	c.commitValues(leader, 5)
	c.RunFor(time.Second)
	return c, leader, followers
}

func (c *testCluster) commitValues(leader *testNode, count int) {
	for range count {
		c.commitEntry(leader, fmt.Appendf(nil, "value %0*d", testValueBytes, leader.getGroup().GetLastIndex()+1))
	}
}

// findFile returns the last path that matches pattern in a directory of the store.
func (n *testNode) findFile(t *testing.T, directoryName, pattern string) string {
	names, err := n.getStore().Files.ListNames(n.getStore().Files.GetStorePath(directoryName), "")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { isMatch, _ := path.Match(pattern, name); return !isMatch })
	require.NotEmpty(t, names, "files that match %q", pattern)
	return path.Join(n.getStore().Files.GetStorePath(directoryName), names[len(names)-1])
}

func (n *testNode) findDatabaseFile(t *testing.T, pattern string) string {
	return n.findFile(t, n.getStore().FindReplica(testShard).GetDirectoryName(), pattern)
}

func (n *testNode) hasAlarm(kind cluster.AlarmKind, isResolved bool) bool {
	return slices.ContainsFunc(n.host.ListAlarms(), func(alarm cluster.Alarm) bool { return alarm.Kind == kind && alarm.IsResolved == isResolved })
}

func (n *testNode) readState(t *testing.T) (records []string) {
	view := n.getGroup().GetDatabase().OpenView()
	defer view.Close()
	_, err := view.VisitRecords(nil, 1<<30, func(key, value []byte) error {
		records = append(records, string(key)+"="+string(value))
		return nil
	})
	require.NoError(t, err)
	return records
}

// requireRepaired waits for the end of the alarm. targetNode must then have its disk and the group's
// state, also after a power loss.
func (c *testCluster) requireRepaired(targetNode *testNode, kind cluster.AlarmKind, others ...*testNode) {
	c.t.Helper()
	c.waitUntil("the alarm is resolved", func() bool { return targetNode.IsDown() || targetNode.hasAlarm(kind, true) })
	require.NoError(c.t, targetNode.HaltError)
	require.NoError(c.t, c.restartNode(targetNode, targetNode.copyDisk()))
	c.RunFor(2 * time.Second)
	nodes := append([]*testNode{targetNode}, others...)
	leader, _ := c.waitForLeader(nodes)
	index := c.commitEntry(leader, []byte("last"))
	for _, node := range nodes {
		c.waitUntilApplied(node, index)
		require.Equal(c.t, leader.readState(c.t), node.readState(c.t))
	}
	require.Greater(c.t, len(targetNode.readState(c.t)), 25)
	require.False(c.t, targetNode.hasQuarantine())
	require.Empty(c.t, targetNode.host.ListAlarms())
}

func flipByte(t *testing.T, fs vfs.FS, filePath string, getOffset func(contents []byte) int) {
	require.NoError(t, world.EditFile(fs, filePath, func(contents []byte) []byte {
		contents[getOffset(contents)] ^= 0x10
		return contents
	}))
}

func findValue(contents []byte) int { return bytes.Index(contents, []byte("value ")) }

var fileDamages = map[string]func(t *testing.T, fs vfs.FS, filePath string){
	"flipped byte": func(t *testing.T, fs vfs.FS, filePath string) {
		flipByte(t, fs, filePath, func([]byte) int { return 20 })
	},
	"flipped last byte": func(t *testing.T, fs vfs.FS, filePath string) {
		flipByte(t, fs, filePath, func(contents []byte) int { return len(contents) - 1 })
	},
	"truncation": func(t *testing.T, fs vfs.FS, filePath string) {
		require.NoError(t, world.EditFile(fs, filePath, func(contents []byte) []byte { return contents[:20] }))
	},
	"removal": func(t *testing.T, fs vfs.FS, filePath string) { require.NoError(t, world.RemoveFile(fs, filePath)) },
}

func TestDamagedFileCostsOnlyItsDatabase(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.blob", "MANIFEST-*", "marker.manifest.*", "marker.format-version.*"} {
		for name, damageFile := range fileDamages {
			for _, shouldRestart := range []bool{false, true} {
				if pattern[0] == 'm' && name != "removal" {
					continue // Markers are empty.
				}
				t.Run(fmt.Sprintf("%s/%s/restart=%t", pattern, name, shouldRestart), func(t *testing.T) {
					t.Parallel()
					c, targetNode, others := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, MaxLogBytes: 1})
					c.commitValues(targetNode, 70) // The log no longer starts at the first entry.
					c.RunFor(3 * time.Second)
					c.commitValues(targetNode, 1)
					damageFile(t, targetNode.disk, targetNode.findDatabaseFile(t, pattern))
					if shouldRestart {
						require.NoError(t, c.restartNode(targetNode, targetNode.copyDisk()))
					}
					c.requireRepaired(targetNode, cluster.AlarmDamaged, others...)
				})
			}
		}
	}
}

func TestScrubFindsEveryFlippedByte(t *testing.T) {
	_, node, _ := startFilledCluster(t, 1, rafthost.Options{ScrubInterval: noScrub})
	random := rand.New(rand.NewPCG(1, 1))
	for _, pattern := range []string{"*.sst", "*.blob"} {
		filePath := node.findDatabaseFile(t, pattern)
		info, err := node.disk.Stat(filePath)
		require.NoError(t, err)
		// Every byte of the metadata at the end, and a sample of the data.
		for size, offset := int(info.Size()), int(info.Size())-1; offset >= 0; offset -= 1 + random.IntN(1+(size-offset)/50) {
			for _, isFlipped := range []bool{true, false} {
				flipByte(t, node.disk, filePath, func([]byte) int { return offset })
				err := (&integrity.ScrubbedFile{FileVerifier: node.getGroup().GetDatabase().DB.NewFileVerifier(node.getStore().Files.FS, filePath), Path: filePath}).VerifyNextBlocks()
				require.Equal(t, isFlipped, raftstore.IsDamage(err), "offset %d of %d in %s: %v", offset, size, filePath, err)
			}
		}
	}
}

// The damaged replica has the longest log, so the other one cannot win an election before the rebuild.
func TestRebuildKeepsAcknowledgedEntriesWithoutALeader(t *testing.T) {
	c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	lagging, lost := followers[0], followers[1]
	c.isolateNode(lagging)
	index := c.commitEntry(targetNode, []byte("acknowledged"))
	lost.Crash()
	flipByte(t, targetNode.disk, targetNode.findDatabaseFile(t, "*.blob"), findValue)
	c.waitUntil("the damage is found", func() bool { return targetNode.hasAlarm(cluster.AlarmDamaged, false) })
	c.Filter = nil
	for _, node := range []*testNode{targetNode, lagging} {
		c.waitUntilApplied(node, index)
		require.Contains(t, node.readState(t), fmt.Sprintf("%010d=acknowledged", index))
	}
}

// A learner sends more position queries than a voter sends pre-votes.
func TestRebuildCopiesAStaleLearnerAtMostOnce(t *testing.T) {
	for _, version := range supportedVersions {
		for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 130 * time.Millisecond {
			c, lost, followers := startFilledCluster(t, 4, rafthost.Options{ScrubInterval: time.Second, MaxLogBytes: 1})
			targetNode, current, learner := followers[0], followers[1], followers[2]
			c.waitUntilApplied(learner, c.commitMembershipChange(lost, learner.getGroup().ID, raftpb.ConfChangeAddLearnerNode))
			learner.Crash()
			c.commitValues(lost, 5)
			c.RunFor(3 * time.Second)
			c.restartInVersion(version, []*testNode{targetNode, current, learner}, []*testNode{learner})
			staleTransfers := map[uint64]bool{}
			c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
				if request, isChunkRequest := message.(*snapshot.ChunkRequest); isChunkRequest && to == learner.id {
					staleTransfers[request.Transfer] = true
				}
				_, isRaftMessage := message.(*raftgroup.RaftMessage)
				return !isRaftMessage || targetNode.hasAlarm(cluster.AlarmDamaged, false)
			}
			c.RunFor(4*time.Second + offset) // targetNode truncates its log again.
			flipByte(t, targetNode.disk, targetNode.findDatabaseFile(t, "*.blob"), findValue)
			c.waitUntil("the alarm is resolved", func() bool { return targetNode.hasAlarm(cluster.AlarmDamaged, true) })
			require.LessOrEqual(t, len(staleTransfers), 1)
		}
	}
}

func TestCopiesOfAllNodesRebuildADamagedReplica(t *testing.T) {
	c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{})
	require.NoError(t, targetNode.disk.Remove(targetNode.findDatabaseFile(t, "*.sst")))
	require.NoError(t, raftstore.SyncTree(targetNode.disk, testDirectory))
	c.restartInVersion(codec.MaxVersion, c.nodes, c.nodes)
	c.requireRepaired(targetNode, cluster.AlarmDamaged, followers...)
}

func TestLastCopyOfAnEntryIsKept(t *testing.T) {
	c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, MaxLogBytes: 1})
	lagging, absent := followers[0], followers[1]
	c.isolateNode(lagging)
	c.commitValues(targetNode, 5)
	c.RunFor(3 * time.Second)
	c.Filter = func(domain.NodeID, domain.NodeID, wire.Message) bool { return false }
	blobPath := targetNode.findDatabaseFile(t, "*.blob")
	flipByte(t, targetNode.disk, blobPath, findValue)
	c.waitUntil("the damage is found", func() bool { return targetNode.hasAlarm(cluster.AlarmDamaged, false) })
	c.isolateNode(absent)
	c.RunFor(testTimeout)
	require.Nil(t, targetNode.getGroup())
	require.Equal(t, blobPath, targetNode.findDatabaseFile(t, "*.blob"))
	c.Filter = nil
	c.requireRepaired(targetNode, cluster.AlarmDamaged, followers...)
}

func TestDamagedManifestDeletesNoTable(t *testing.T) {
	c, node, _ := startFilledCluster(t, 1, rafthost.Options{MaxLogBytes: 1})
	c.commitValues(node, 70)
	c.RunFor(3 * time.Second)
	c.commitValues(node, 1)
	blobPath := node.findDatabaseFile(t, "*.blob")
	flipByte(t, node.disk, node.findDatabaseFile(t, "MANIFEST-*"), func(contents []byte) int { return len(contents) / 2 })
	require.NoError(t, c.restartNode(node, node.copyDisk()))
	c.bootstrapNode(node)
	c.RunFor(testTimeout)
	require.True(t, node.hasAlarm(cluster.AlarmDamaged, false))
	require.Nil(t, node.getGroup())
	require.Equal(t, blobPath, node.findDatabaseFile(t, "*.blob"))
}

func TestDamageIsNotSentInASnapshot(t *testing.T) {
	for name, damageFile := range fileDamages {
		t.Run(name, func(t *testing.T) {
			c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub, MaxLogBytes: 1})
			c.isolateNode(followers[0])
			c.commitValues(targetNode, 5)
			c.RunFor(3 * time.Second)
			damageFile(t, targetNode.disk, targetNode.findDatabaseFile(t, "*.blob"))
			c.Filter = nil
			c.requireRepaired(targetNode, cluster.AlarmDamaged, followers...)
		})
	}
}

func TestDamageInABlobRewriteDoesNotPanic(t *testing.T) {
	var hasRewriteBegun atomic.Bool
	c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub, NewPebbleOptions: func(domain.ShardID) *engine.Options {
		options := mvcc.NewPebbleOptions(nil)
		options.EventListener = &pebble.EventListener{BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { hasRewriteBegun.Store(true) }}
		return options
	}})
	flipByte(t, targetNode.disk, targetNode.findDatabaseFile(t, "*.blob"), findValue)
	damaged := targetNode.getGroup().GetDatabase()
	require.NoError(t, damaged.DB.GetPebble().DeleteRange([]byte("0000000005"), []byte("1"), pebble.NoSync))
	require.NoError(t, damaged.DB.GetPebble().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Eventually(t, func() bool { return hasRewriteBegun.Load() && damaged.GetDamage() != nil }, time.Minute, time.Millisecond)
	c.requireRepaired(targetNode, cluster.AlarmDamaged, followers...)
}

func TestDamagedSegmentOfAnOpenLogCostsNoReplica(t *testing.T) {
	for _, name := range []string{"flipped byte", "truncation", "removal"} {
		for _, pattern := range []string{"*1.wal", "*.wal"} {
			t.Run(name+"/"+pattern, func(t *testing.T) {
				c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
				c.commitValues(targetNode, 70)
				fileDamages[name](t, targetNode.disk, targetNode.findFile(t, raftstore.LogName, pattern))
				c.requireRepaired(targetNode, cluster.AlarmDamagedLog, followers...)
				require.Zero(t, targetNode.getGroup().GetDatabase().Record.Generation)
			})
		}
	}
}

func TestDamagedSegmentAtAStartKeepsTheDisk(t *testing.T) {
	for name, damageLog := range map[string]func(*testing.T, *testNode){
		"entry in the last segment": func(t *testing.T, n *testNode) {
			flipByte(t, n.disk, n.findFile(t, raftstore.LogName, "*.wal"), findValue)
		},
		"earlier checkpoint": func(t *testing.T, n *testNode) {
			fileDamages["flipped byte"](t, n.disk, n.findFile(t, raftstore.LogName, "*1.wal"))
		},
		"missing earlier segment": func(t *testing.T, n *testNode) {
			fileDamages["removal"](t, n.disk, n.findFile(t, raftstore.LogName, "*1.wal"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
			c.commitValues(targetNode, 70)
			damageLog(t, targetNode)
			require.NoError(t, c.restartNode(targetNode, targetNode.copyDisk()))
			c.waitUntil("the replica that needs the entries is rebuilt", func() bool { return targetNode.hasAlarm(cluster.AlarmDamaged, true) })
			c.requireRepaired(targetNode, cluster.AlarmDamagedLog, followers...)
		})
	}
}

func TestQuarantineIsDeletedOnlyByTheClusterThatReplacedIt(t *testing.T) {
	for _, isSameCluster := range []bool{false, true} {
		c, node, _ := startFilledCluster(t, 1, rafthost.Options{})
		formerDisk := node.host.GetDisk()
		fileDamages["flipped byte"](t, node.disk, node.findFile(t, raftstore.LogName, "*.wal"))
		require.NoError(t, c.restartNode(node, node.copyDisk()))
		registerDisk := func(disk domain.DiskID) {
			node.Run(func() {
				node.host.Reconcile(&cluster.State{Version: 1, Nodes: []cluster.Node{{ID: node.id, Disk: disk}}})
			})
			c.RunFor(time.Second)
		}
		c.RunFor(time.Second)
		if isSameCluster {
			registerDisk(formerDisk)
			require.NoError(t, c.restartNode(node, node.copyDisk()))
			c.RunFor(time.Second)
		}
		require.True(t, node.hasQuarantine())
		registerDisk(node.host.GetDisk())
		require.Equal(t, !isSameCluster, node.hasQuarantine())
	}
}

func TestStalledReplicaDoesNotRetainTheLog(t *testing.T) {
	const maxLogBytes = 1 << 20
	for _, isDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", isDamaged), func(t *testing.T) {
			c, targetNode, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, MaxLogBytes: maxLogBytes})
			c.isolateNode(followers[1]) // The leader keeps its log for this follower.
			for range 20 {
				c.commitEntry(targetNode, make([]byte, maxLogBytes/10))
			}
			c.RunFor(time.Second)
			c.Filter = func(domain.NodeID, domain.NodeID, wire.Message) bool { return false }
			index := c.proposeEntry(targetNode, []byte("uncommitted"))
			if isDamaged {
				targetNode.getGroup().GetDatabase().RecordDamage(raftstore.ErrDamaged)
			}
			for range 20 { // The records stand for the writes of other shards.
				targetNode.Run(func() { targetNode.host.SetValue("filler", make([]byte, maxLogBytes/4), nil) })
				c.RunFor(time.Second)
				require.Less(t, targetNode.getStore().GetLog().GetSize(), int64((raftstore.LaggingLogFactor+3)*maxLogBytes))
			}
			if isDamaged {
				targetNode.findFile(t, raftstore.LogName, wal.ArchivePrefix+"*")
			}
			c.isolateNode(followers[1])
			c.waitUntilApplied(followers[0], index)
			require.Contains(t, followers[0].readState(t), fmt.Sprintf("%010d=uncommitted", index))
		})
	}
}
