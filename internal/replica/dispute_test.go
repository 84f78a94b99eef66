package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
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

// readStoredVersion returns the leader's version of testKey, from which mvcc.EncodeRecordKey can compute its record's key.
func (c *testCluster) readStoredVersion() domain.KeyValue {
	version, err := c.leader.service.findReplica(testShard).store.Get(testKey, cluster.MaxRevision)
	require.NoError(c.t, err)
	return version
}

// moveRecord puts testKey, and gives its record on the leader another key, under valid checksums of its block and its value.
func (c *testCluster) moveRecord(editKey func(version domain.KeyValue, recordKey []byte) []byte) {
	c.putKey()
	version, db := c.readStoredVersion(), c.leader.service.findReplica(testShard).db
	value, err := engine.ReadValue(db, mvcc.EncodeRecordKey(&version))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, value)
	batch := db.NewBatch()
	batch.Delete(mvcc.EncodeRecordKey(&version))
	batch.Set(editKey(version, mvcc.EncodeRecordKey(&version)), value)
	require.NoError(c.t, errors.Join(batch.Commit(), batch.Close()))
	c.leader.service.findReplica(testShard).store.EvictKey(testKey)
}

// alterVersionNumber is moveRecord for the version number. With updatesChecksum, the checksum of the record's key is valid too.
func (c *testCluster) alterVersionNumber(updatesChecksum bool) {
	const checksumSize = 4
	c.moveRecord(func(version domain.KeyValue, original []byte) []byte {
		version.Version++
		altered := mvcc.EncodeRecordKey(&version)
		if !updatesChecksum && version.HasKeyChecksum {
			copy(altered[len(altered)-checksumSize:], original[len(original)-checksumSize:])
		}
		return altered
	})
}

func checkFirstVersion(version domain.KeyValue) error {
	if version.Version != 1 {
		return fmt.Errorf("the key has version %d after one put", version.Version)
	}
	return nil
}

func TestAlteredMetadataIsNeverUsed(t *testing.T) {
	for name, newRequest := range map[string]func(c *testCluster, revision domain.Revision) wire.Message{
		"read": func(*testCluster, domain.Revision) wire.Message {
			return &wire.ReadRequest{Target: testTarget, Key: testKey}
		},
		"scan": func(_ *testCluster, revision domain.Revision) wire.Message {
			return &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: revision, Limit: 1, KeysOnly: true}
		},
		"write": func(c *testCluster, _ domain.Revision) wire.Message { return c.newPutRequest() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.alterVersionNumber(false)
			targetNode, others := c.leader, c.followers
			request := newRequest(c, targetNode.service.findReplica(testShard).state.LastRevision)
			require.NotEqual(t, wire.StatusOK, c.callNode(targetNode, request).GetHeader().Status)
			c.waitUntil("the replica is rebuilt", func() bool { return targetNode.hasAlarm(cluster.AlarmDamaged, true) })
			c.waitForLeader(others)
			c.RunFor(time.Second)
			rebuilt, err := targetNode.service.findReplica(testShard).store.Get(testKey, cluster.MaxRevision)
			require.NoError(t, err)
			require.Equal(t, c.readStoredVersion(), rebuilt)
		})
	}
}

func TestKnownIssueAlteredRecordIsServedUntilAComparison(t *testing.T) {
	c := startCluster(t)
	c.alterVersionNumber(true)
	knownissue.ExpectFailure(t, checkFirstVersion(c.readKey()), "version 2")
}

func TestKnownIssueRecordWithAnAlteredKeyIsAbsentUntilAComparison(t *testing.T) {
	c := startCluster(t)
	c.moveRecord(func(_ domain.KeyValue, recordKey []byte) []byte {
		recordKey[len(testKey)] ^= 1
		return recordKey
	})
	knownissue.ExpectFailure(t, checkFirstVersion(c.readKey()), "version 0")
}

func (c *testCluster) exportVersions() (versions []domain.StoredVersion) {
	for progress := (copyProgress{}); progress.Through == 0; {
		reply, isExported := c.callNode(c.leader, &exportRequest{Target: wire.Target{Shard: testShard}, Move: 1, Progress: progress, ScanBytes: 1}).(*exportReply)
		if !isExported {
			break
		}
		progress, versions = reply.Progress, append(versions, reply.Chunk.Versions...)
	}
	return versions
}

func TestKnownIssueCopyOfTheLeaderConfirmsItsAlteredRecord(t *testing.T) {
	c := startCluster(t)
	// The comparison of a large shard takes many minutes.
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isComparison := message.(*integrity.ChecksumRequest)
		return !isComparison
	}
	c.alterVersionNumber(true)
	copied := c.followers[0]
	copied.Run(func() { copied.service.findReplica(testShard).group.GetDatabase().RecordDamage(integrity.ErrDiverged) })
	c.RunFor(5 * time.Second)
	c.runMoveStep(wire.StepPrepare)
	var violation error
	for _, version := range c.exportVersions() {
		violation = checkFirstVersion(version.KeyValue)
	}
	knownissue.ExpectFailure(t, violation, "version 2")
}

func TestMoveExportsOnlyWhatASecondReplicaHas(t *testing.T) {
	c := startCluster(t)
	c.alterVersionNumber(true)
	c.runMoveStep(wire.StepPrepare)
	require.Empty(t, c.exportVersions())

	// The refusal has started a comparison, which stops the leader.
	c.RunFor(time.Second)
	require.False(t, c.leader.isLeader())
	c.waitForLeader(c.followers)
	versions := c.exportVersions()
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
	follower.Run(func() { r.OnApplied(raftstore.Entry{}, result) })
	c.RunFor(tickInterval)
	for _, update := range c.updates {
		require.Less(t, update.Through, result.state.LastRevision)
	}
}
