package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func (c *testCluster) runGatewayTask(body func(*Node, *eventloop.Task)) {
	c.runUntilDone(2, func(node *Node, done func()) {
		node.Loop.StartTask(func(task *eventloop.Task) {
			body(node, task)
			done()
		})
	})
}

func (c *testCluster) callIngest(request ingest.Request) (reply ingest.Reply, err error) {
	c.runGatewayTask(func(node *Node, task *eventloop.Task) { reply, err = node.NewIngestServer().Execute(task, &request) })
	return reply, err
}

func (c *testCluster) requireIngest(request ingest.Request) ingest.Reply {
	reply, err := c.callIngest(request)
	require.NoError(c.t, err)
	return reply
}

// listObjects returns the objects of a cluster with one shard. Revision zero is the current one.
func (c *testCluster) listObjects(revision domain.Revision) []domain.KeyValue {
	if revision == 0 {
		revision = c.requireIngest(ingest.Request{Operation: ingest.Describe}).Revision
	}
	return c.requireIngest(ingest.Request{Operation: ingest.ReadPage, Revision: revision}).KeyValues
}

func newVersions(key string, revision domain.Revision) []domain.KeyValue {
	return []domain.KeyValue{{Key: key, Value: payload.AddChecksum(key, payload.Encode([]byte(key))), CreateRevision: revision, ModRevision: revision, Version: 1}}
}

func TestLaterIngestDeletesAndFencesEarlierOne(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
	c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: append(newVersions("a", 900), newVersions("b", 901)...)})
	require.NoError(t, c.restartNode(1))
	for range 2 {
		c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 2, PreviousID: 1})
		c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 2, KeyValues: newVersions("a", 500)})
	}
	for _, operation := range []ingest.Operation{ingest.Store, ingest.Finish} {
		_, err := c.callIngest(ingest.Request{Operation: operation, ID: 1, KeyValues: newVersions("c", 902)})
		require.ErrorIs(t, err, ingest.ErrReplaced)
	}
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		delayed := &wire.IngestRequest{Target: wire.Target{Shard: 1}, ID: 1, Versions: []domain.StoredVersion{{KeyValue: newVersions("c", 902)[0]}}}
		require.Equal(t, wire.StatusNotOwner, node.Shards.CallLeader(task, delayed, time.Second).GetHeader().Status)
	})
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 2, Revision: 500, HistoryFloor: 500})
	require.Equal(t, newVersions("a", 500), c.listObjects(0))

	_, err := c.callIngest(ingest.Request{Operation: ingest.Begin, ID: 3, PreviousID: 2})
	require.ErrorIs(t, err, ingest.ErrNotEmpty)
}

func TestIngestKeepsWriteThatPrecededItsCatalogCommand(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.writeValue(payload.Encode([]byte("value")))
	expected := c.listObjects(0)
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		_, err := node.Catalog.Execute(task, catalogstate.BeginIngest{ID: 1})
		require.NoError(t, err)
	})
	_, err := c.callIngest(ingest.Request{Operation: ingest.Begin, ID: 2, PreviousID: 1})
	require.ErrorIs(t, err, ingest.ErrNotEmpty)
	require.Equal(t, expected, c.listObjects(0))
}

func TestWriteOfStaleGatewayWaitsForEndOfIngest(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
	c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: newVersions(testKey, 1<<40)})
	var reply *wire.WriteReply
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		node.Shards.Write(wire.Write{Key: testKey, Mutation: wire.MutationPut}, func(result *wire.WriteReply) { reply = result })
		task.Sleep(time.Second)
	})
	require.Nil(t, reply)
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: 1 << 40, HistoryFloor: -1})
	require.True(t, c.RunUntil(testTimeout, func() bool { return reply != nil }))
	require.NoError(t, c.processes[1].HaltError)
	if reply.Status != wire.StatusUnavailable {
		require.Greater(t, reply.Revision, domain.Revision(1<<40))
	}
}
