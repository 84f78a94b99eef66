package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

func TestDisputedReplicasAnswerNothingUntilTheyAgree(t *testing.T) {
	c := startCluster(t)
	revision, nodes, target := c.putKey(), append(c.followers, c.leader), wire.Target{Shard: testShard}
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 1))
	setRecords := func(isDisputed bool, timeout time.Duration, values ...byte) {
		for index, node := range nodes {
			require.NoError(t, node.service.findReplica(testShard).db.Set([]byte("\x01record"), values[index:index+1]))
		}
		for _, node := range nodes {
			require.True(t, c.RunUntil(timeout, func() bool { return node.service.findReplica(testShard).group.IsDisputed() == isDisputed }))
		}
	}
	requireStatus := func(expected wire.Status) {
		require.Equal(t, expected, c.callNode(c.leader, c.newPutRequest()).GetHeader().Status)
		require.Equal(t, expected, c.callNode(c.leader, &wire.ReadRequest{Target: target, Key: testKey}).GetHeader().Status)
		for _, node := range nodes {
			require.Equal(t, expected, c.callNode(node, &wire.ScanRequest{Target: target, Revision: revision, Limit: 1}).GetHeader().Status)
		}
	}
	setRecords(true, time.Minute, 1, 2, 3)
	requireStatus(wire.StatusUnavailable)
	c.RunFor(2 * tickInterval)
	require.Equal(t, wire.StatusBusy, c.getLastUpdate().Status)
	require.Equal(t, wire.StatusBusy, c.openFeed(c.followers[0], 2))
	setRecords(false, testTimeout, 1, 1, 1)
	requireStatus(wire.StatusOK)
}

// alterVersionNumber gives the leader's copy of testKey another version number, under valid checksums.
func (c *testCluster) alterVersionNumber() {
	c.putKey()
	version, db := c.readKey(), c.leader.service.findReplica(testShard).db
	version.Key = testKey
	value, err := engine.ReadValue(db, mvcc.EncodeRecordKey(&version))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, value)
	batch := db.NewBatch()
	batch.Delete(mvcc.EncodeRecordKey(&version))
	version.Version++
	batch.Set(mvcc.EncodeRecordKey(&version), value)
	require.NoError(c.t, errors.Join(batch.Commit(), batch.Close()))
	c.leader.service.findReplica(testShard).store.EvictKey(testKey)
}

func checkFirstVersion(version domain.KeyValue) error {
	if version.Version != 1 {
		return fmt.Errorf("the key has version %d after one put", version.Version)
	}
	return nil
}

func TestKnownIssueAlteredRecordIsServedUntilAComparison(t *testing.T) {
	c := startCluster(t)
	c.alterVersionNumber()
	knownissue.ExpectFailure(t, checkFirstVersion(c.readKey()), "version 2")
}

func TestMoveExportsOnlyWhatASecondReplicaHas(t *testing.T) {
	c := startCluster(t)
	c.alterVersionNumber()
	c.runMoveStep(wire.StepPrepare)
	exportVersions := func() (versions []domain.StoredVersion) {
		for progress := (copyProgress{}); progress.Through == 0; {
			reply, isExported := c.callNode(c.leader, &exportRequest{Target: wire.Target{Shard: testShard}, Move: 1, Progress: progress, ScanBytes: 1}).(*exportReply)
			if !isExported {
				break
			}
			progress, versions = reply.Progress, append(versions, reply.Chunk.Versions...)
		}
		return versions
	}
	require.Empty(t, exportVersions())

	// The refusal has started a comparison, which stops the leader.
	c.RunFor(time.Second)
	require.False(t, c.leader.isLeader())
	c.waitForLeader(c.followers)
	versions := exportVersions()
	require.Len(t, versions, 1)
	require.NoError(t, checkFirstVersion(versions[0].KeyValue))
}

func TestFeedOfADisputedReplicaEndsBelowTheEntryThatItOmits(t *testing.T) {
	c := startCluster(t)
	revision, follower := c.putKey(), c.followers[0]
	for index, node := range append(c.followers, c.leader) {
		require.NoError(t, node.service.findReplica(testShard).db.Set([]byte("\x01record"), []byte{byte(index)}))
	}
	r := follower.service.findReplica(testShard)
	for !c.RunUntil(time.Second, r.group.IsDisputed) {
		require.Less(t, c.GetTime(), time.Minute)
		c.openFeed(follower, 1)
	}
	require.NotEmpty(t, r.feeds)
	result := &applyResult{state: r.state}
	result.state.LastRevision = revision + 1000
	follower.Run(func() { r.OnApplied(raftgroup.Entry{}, result) })
	c.RunFor(tickInterval)
	for _, update := range c.updates {
		require.Less(t, update.Through, result.state.LastRevision)
	}
}
