package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

// beginIngestOfTestKey leaves ingest 1 unfinished.
func (c *testCluster) beginIngestOfTestKey(revision domain.Revision) {
	c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
	c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: newVersions(testKey, revision)})
}

// delayGatewayMessages delays the selected messages that the gateway sends within delay until its end.
func (c *testCluster) delayGatewayMessages(delay time.Duration, isSelected func(wire.Message) bool) {
	endTime := c.GetTime() + delay
	c.GetExtraDelay = func(from, _ domain.NodeID, message wire.Message) time.Duration {
		if from != c.nodes[2].Loop.ID || !isSelected(message) {
			return 0
		}
		return max(endTime-c.GetTime(), 0)
	}
}

// callShard sends request as a gateway with a stale view would, and returns the final status.
func (c *testCluster) callShard(request wire.ShardRequest) (status wire.Status) {
	request.GetTarget().Shard = 1
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		status = node.Shards.CallLeader(task, request, time.Second).GetHeader().Status
	})
	return status
}

func (c *testCluster) isWatchExpired(startRevision domain.Revision) (isExpired bool) {
	c.processes[2].Run(func() {
		c.nodes[2].Gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, _ int64) {
			isExpired = responses[len(responses)-1].CompactRevision > startRevision
		}).Create(watch.Request{StartRevision: startRevision})
	})
	c.RunFor(time.Second)
	return isExpired
}

func TestResumptionThatArrivesAfterTheFinishIsRefused(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.beginIngestOfTestKey(500)
	c.delayGatewayMessages(2*time.Second, func(message wire.Message) bool {
		return bytes.Contains(codec.Append(nil, message), []byte("BeginIngest"))
	})
	var err error
	c.processes[2].Run(func() {
		c.nodes[2].Loop.StartTask(func(task *eventloop.Task) {
			_, err = c.nodes[2].NewIngestServer().Execute(task, &ingest.Request{Operation: ingest.Begin, ID: 2, PreviousID: 1})
		})
	})
	c.RunFor(100 * time.Millisecond)
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 1 << 40, HistoryFloor: -1})
	c.RunFor(5 * time.Second)
	require.ErrorIs(t, err, catalogstate.ErrConflict)
	require.Equal(t, newVersions(testKey, 500), c.listObjects(0))
}

func TestShardHidesIngestFromStaleGateway(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.beginIngestOfTestKey(1)
	for _, request := range []wire.ShardRequest{&wire.ReadRequest{Key: testKey}, &wire.ScanRequest{Revision: 1, WithCount: true}, &wire.ChangesRequest{}} {
		require.NotEqual(t, wire.StatusOK, c.callShard(request), "%T", request)
	}
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 1 << 40, HistoryFloor: -1})
	for _, request := range []wire.ShardRequest{&wire.ScanRequest{Revision: 900}, &wire.ChangesRequest{After: 900}} {
		require.Equal(t, wire.StatusCompacted, c.callShard(request), "%T", request)
	}
	require.Equal(t, wire.StatusOK, c.callShard(&wire.ReadRequest{Key: testKey}))
}

func TestListThatOverlapsImportReturnsNoPartOfIt(t *testing.T) {
	for _, finishDelay := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(finishDelay), func(t *testing.T) {
			c := startCluster(t)
			c.waitUntilReady()
			c.delayGatewayMessages(2*time.Second, func(message wire.Message) bool {
				scan, isScan := message.(*wire.ScanRequest)
				return isScan && scan.WithCount
			})
			isAnswered, keyCount := false, 0
			c.processes[2].Run(func() {
				c.nodes[2].Gateway.StartList(gateway.ListRequest{}, func(chunk *gateway.Chunk, err error) {
					isAnswered = true
					if err == nil {
						keyCount = len(chunk.KeyValues)
					}
				})
			})
			c.beginIngestOfTestKey(1)
			c.RunFor(finishDelay)
			c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: newVersions("other", 900)})
			c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 900, HistoryFloor: 1})
			require.True(t, c.RunUntil(testTimeout, func() bool { return isAnswered }))
			require.Contains(t, []int{0, 2}, keyCount)
		})
	}
}

func TestImportExpiresRevisionsOfTheEmptyCluster(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	emptyRevision := c.requireIngest(ingest.Request{Operation: ingest.Advance, Revision: 1 << 20}).Revision
	c.beginIngestOfTestKey(500)
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 600, HistoryFloor: 500})
	require.True(t, c.isWatchExpired(emptyRevision+1))
	_, err := c.callIngest(ingest.Request{Operation: ingest.ReadPage, Revision: emptyRevision})
	require.ErrorContains(t, err, "compacted")
	for _, revision := range []domain.Revision{500, 600} {
		require.False(t, c.isWatchExpired(revision+1))
		require.Len(t, c.listObjects(revision), 1)
	}
}

func TestIngestKeepsHistoryThatFollowedItsEmptinessCheck(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.writeValue(payload.Encode(nil))
	c.runUntilDone(2, func(node *Node, done func()) {
		node.Gateway.Write(wire.Write{Key: testKey, Mutation: wire.MutationDelete}, func(*wire.WriteReply, error) { done() })
	})
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		_, err := node.Catalog.Execute(task, catalogstate.BeginIngest{ID: 1})
		require.NoError(t, err)
	})
	_, err := c.callIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
	require.ErrorIs(t, err, ingest.ErrNotEmpty)
	require.False(t, c.isWatchExpired(1))
	c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 2, PreviousID: 1})
	require.True(t, c.isWatchExpired(1))
}
