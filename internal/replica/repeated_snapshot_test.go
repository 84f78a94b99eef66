package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

func startClusterWithShortLog(t *testing.T) *testCluster {
	options := rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 16 << 10, SnapshotBytesPerSecond: 100 << 10}
	options.WAL.SegmentSize = 64 << 10
	return startClusterWithOptions(t, codec.MaxVersion, options)
}

// writeUntilDelayed makes a follower need a snapshot, and calls write until that returns StatusBusy. The snapshot then stalls.
func (c *testCluster) writeUntilDelayed(write func(key string, value []byte) wire.Status) {
	random, number, lagging := rand.NewChaCha8([32]byte{}), 0, c.followers[0].Loop.ID
	writeNext := func() wire.Status {
		key, value := fmt.Sprint(testIndex.Prefix, "a/", number), make([]byte, 32<<10)
		_, _ = random.Read(value)
		number++
		return write(key, payload.EncodeWithChecksum(key, value))
	}
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != lagging && to != lagging }
	for range 32 {
		require.Equal(c.t, wire.StatusOK, writeNext())
	}
	c.RunFor(5 * time.Second)
	c.leader.totalBytes.Store(10 << 20)
	c.leader.freeBytes.Store(4 << 20)
	c.Filter = nil
	for status := wire.StatusOK; status != wire.StatusBusy; status = writeNext() {
		require.Equal(c.t, wire.StatusOK, status)
		require.Less(c.t, number, 600, "the leader delays no write")
		c.RunFor(50 * time.Millisecond)
	}
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isChunk := message.(*snapshot.ChunkReply)
		return !isChunk
	}
}

func (c *testCluster) putValue(key string, value []byte) wire.Status {
	request := c.newPutRequest()
	request.Key, request.Value = key, value
	return c.callNode(c.leader, request).GetHeader().Status
}

func TestRepeatedSnapshotDelaysAnIngest(t *testing.T) {
	c := startClusterWithShortLog(t)
	sendBatch := func(versions ...domain.StoredVersion) wire.Status {
		return c.callNode(c.leader, &wire.IngestRequest{Target: testTarget, ID: 1, Versions: versions}).GetHeader().Status
	}
	c.publishIngest(1, true, 0)
	require.Equal(t, wire.StatusOK, sendBatch())
	revision := domain.Revision(0)
	c.writeUntilDelayed(func(key string, value []byte) wire.Status {
		revision++
		return sendBatch(domain.StoredVersion{KeyValue: domain.KeyValue{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: 1}})
	})
}

func TestRepeatedSnapshotDelaysABackfill(t *testing.T) {
	c := startClusterWithShortLog(t)
	c.writeUntilDelayed(c.putValue)
	c.publishIndexes(1, 2, testIndex)
	require.False(t, c.findIndexUsage().IsComplete)
	c.RunFor(2 * snapshot.TransferTimeout)
	require.True(t, c.findIndexUsage().IsComplete)
}

func TestRepeatedSnapshotDelaysARangeDeletion(t *testing.T) {
	c := startClusterWithShortLog(t)
	c.writeUntilDelayed(c.putValue)
	l := c.leader.service.findReplica(testShard).leader
	c.callNode(c.leader, &wire.DeletionRequest{Target: testTarget, Step: wire.DeletionCommit, ID: 1, Span: testSpan, Revision: l.state.LastRevision})
	c.RunFor(time.Second)
	require.Zero(t, l.deletedKeyCount)
	c.waitUntil("the deletion has finished", func() bool { return l.state.deletions.isFinished(1) })
}

func TestRepeatedSnapshotDelaysAMoveUntilItsFence(t *testing.T) {
	const source = testShard + 1
	c, exportCount := startClusterWithShortLog(t), 0
	span := keyspace.NewPrefixSpan("/registry/secrets/")
	for _, step := range []wire.MoveStep{wire.StepPrepare, wire.StepFence, wire.StepRelease} {
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, &wire.MoveRequest{Target: testTarget, Step: step, Move: 1, Span: span}).GetHeader().Status)
	}
	state := *c.leader.service.view.GetState()
	state.Version, state.Shards = state.Version+1, []cluster.Shard{{ID: source, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(clientNode, 1)}}}}
	c.leader.Run(func() { c.leader.service.view.Publish(&state) })
	c.writeUntilDelayed(c.putValue)
	filter := c.Filter
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if request, isRequest := message.(wire.ShardRequest); isRequest && request.GetTarget().Shard == source {
			exportCount++
			return false
		}
		return filter(from, to, message)
	}
	request := wire.MoveRequest{Target: testTarget, Step: wire.StepReceive, Move: 2, Span: span, Source: source}
	require.Equal(t, wire.StatusOK, c.callNode(c.leader, &request).GetHeader().Status)
	c.RunFor(time.Second)
	require.Zero(t, exportCount)

	request.Step, request.Fence = wire.StepConfirm, cluster.MaxRevision
	c.client.Run(func() { c.client.Loop.Call(c.leader.Loop.ID, &request, testTimeout, func(wire.Message, error) {}) })
	c.RunFor(100 * time.Millisecond)
	require.Positive(t, exportCount)
}
