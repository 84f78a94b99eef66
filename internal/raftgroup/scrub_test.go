package raftgroup_test

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestScrubFindsWhatWouldFailTheNextOpen(t *testing.T) {
	editFile := func(t *testing.T, n *testNode, pattern string, edit func([]byte) []byte) {
		require.NoError(t, world.EditFile(n.disk, n.findDatabaseFile(t, pattern), edit))
	}
	for name, damageDatabase := range map[string]func(t *testing.T, n *testNode){
		"empty manifest": func(t *testing.T, n *testNode) { editFile(t, n, "MANIFEST-*", func([]byte) []byte { return nil }) },
		"manifest without its last flush": func(t *testing.T, n *testNode) {
			length := sumFileSizes(n.disk, n.findDatabaseFile(t, "MANIFEST-*"))
			require.NoError(t, n.getGroup().GetDatabase().DB.Flush())
			editFile(t, n, "MANIFEST-*", func(contents []byte) []byte { return contents[:length] })
		},
		"altered options": func(t *testing.T, n *testNode) {
			editFile(t, n, "OPTIONS-*", func(contents []byte) []byte {
				return bytes.ReplaceAll(contents, []byte("kshard.v1"), []byte("kshard.v0"))
			})
		},
		"marker of a missing manifest": func(t *testing.T, n *testNode) {
			marker := n.findDatabaseFile(t, "marker.manifest.*")
			require.NoError(t, n.disk.Rename(marker, marker+"9"))
		},
		"owner file of another replica": func(t *testing.T, n *testNode) {
			owner := n.findDatabaseFile(t, raftstore.OwnerPrefix+"*")
			require.NoError(t, n.disk.Rename(owner, owner+"9"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
			damageDatabase(t, followers[0])
			c.requireRepaired(followers[0], cluster.AlarmDamaged, leader, followers[1])
		})
	}
}

func TestFlushIntoAMissingDirectoryStartsARebuild(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	targetNode, flushed := followers[0], make(chan error, 1)
	require.NoError(t, targetNode.disk.RemoveAll(path.Dir(targetNode.findDatabaseFile(t, "MANIFEST-*"))))
	go func() { flushed <- targetNode.getGroup().GetDatabase().DB.Flush() }()
	require.Eventually(t, func() bool { return len(flushed) > 0 }, 30*time.Second, time.Millisecond, "the flush has not returned")
	c.requireRepaired(targetNode, cluster.AlarmDamaged, leader, followers[1])
}

func TestNodesScrubSmallDatabasesAtDifferentTimes(t *testing.T) {
	c := startCluster(t, 5, rafthost.Options{})
	countFinishedNodes := func() (count uint64) {
		for _, node := range c.nodes {
			count += node.host.GetStatistics().Scrub.PassCount
		}
		return count
	}
	c.waitUntil("a node has finished a pass", func() bool { return countFinishedNodes() > 0 })
	c.RunFor(100 * time.Millisecond)
	require.Less(t, countFinishedNodes(), uint64(len(c.nodes)))
}
