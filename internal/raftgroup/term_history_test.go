package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

func TestFollowerGetsASnapshotInsteadOfTheEntriesOfAReleaseWithoutTermRecords(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		c := startCluster(t, 3, rafthost.Options{})
		leader, followers := c.waitForLeader(c.nodes)
		lagging := followers[0]
		c.waitUntilApplied(lagging, c.commitEntry(leader, []byte("received")))
		c.isolateNode(lagging)
		index := c.commitEntry(leader, []byte("missed"))
		c.waitUntilApplied(followers[1], index)
		for _, node := range c.nodes {
			db := node.getGroup().GetDatabase().DB
			if isLegacy {
				batch := db.NewBatch()
				batch.DeleteRange(raftstore.EncodeTermKey(0), []byte(raftstore.TermKeyPrefix+"\xff"))
				require.NoError(t, errors.Join(batch.Commit(), batch.Close()))
			}
			require.NoError(t, db.Flush())
		}
		c.RunFor(time.Second)
		for _, node := range c.nodes {
			node.Crash()
			require.NoError(t, c.restartNode(node, node.copyDisk()))
		}
		c.Filter = nil
		c.waitUntilApplied(lagging, index)
		require.Equal(t, isLegacy, lagging.getGroup().GetDatabase().Record.Generation > 0)
	}
}
