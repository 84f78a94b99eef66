package gateway_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	coordinatorID  domain.NodeID = 1
	gatewayID      domain.NodeID = 2
	firstStorageID domain.NodeID = 3
	shardCount                   = 3
	namespaceCount               = 4
	timeout                      = time.Minute
)

var typeSpan = keyspace.NewPrefixSpan("/registry/secrets/")

func getNamespaceSpan(index int) keyspace.Span {
	return keyspace.NewPrefixSpan(fmt.Sprintf("%sn%d/", typeSpan.Start, index))
}

// simulatedCluster runs real nodes, with namespace i on shard i for i in 1 to shardCount. It records
// every acknowledged write, as the reference for lists and watches.
type simulatedCluster struct {
	*world.World
	t           *testing.T
	gatewayNode *world.Node
	components  *node.Node
	gateway     *gateway.Gateway
	nodes       map[domain.NodeID]*world.Node
	// gateways has nil for a node without that role.
	gateways map[domain.NodeID]*gateway.Gateway

	changes           []domain.KeyValue
	pendingWriteCount int
}

func startCluster(t *testing.T, seed uint64, storageNodeCount int, options gateway.Options) *simulatedCluster {
	return startCustomCluster(t, seed, storageNodeCount, 1, 0, options)
}

func startCustomCluster(t *testing.T, seed uint64, storageNodeCount, gatewayCount int, valueCacheBytes int64, options gateway.Options) *simulatedCluster {
	c := &simulatedCluster{World: world.New(seed), t: t, nodes: map[domain.NodeID]*world.Node{}, gateways: map[domain.NodeID]*gateway.Gateway{}}
	c.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	records := []cluster.Node{
		{ID: coordinatorID, Roles: []cluster.Role{cluster.RoleCoordinator}}, {ID: gatewayID, Roles: []cluster.Role{cluster.RoleGateway}},
	}
	for index := range storageNodeCount {
		records = append(records, cluster.Node{ID: firstStorageID + domain.NodeID(index), Roles: []cluster.Role{cluster.RoleStorage}})
	}
	for range gatewayCount - 1 {
		records = append(records, cluster.Node{ID: domain.NodeID(len(records) + 1), Roles: []cluster.Role{cluster.RoleGateway}})
	}
	for index := range records {
		records[index].PeerAddress = fmt.Sprintf("node%d:1", records[index].ID)
	}
	settings := cluster.Settings{ReplicaCount: 3, InitialShardCount: shardCount, InitialStorageNodeCount: storageNodeCount}
	for _, record := range records {
		process := c.StartNode(record.ID)
		c.nodes[record.ID] = process
		process.Run(func() {
			started, err := node.Start(process.Loop, node.Options{
				Nodes: records, KeyPrefix: keyspace.DefaultPrefix, Settings: settings, FS: vfs.NewMem(), Directory: "/data", Gateway: options,
				AdjustPebbleOptions: world.DisableBackgroundWork, ValueCacheBytes: valueCacheBytes,
			})
			require.NoError(t, err)
			c.gateways[record.ID] = started.Gateway
			if record.ID == gatewayID {
				c.gatewayNode, c.components, c.gateway = process, started, started.Gateway
			}
		})
	}
	t.Cleanup(func() {
		for _, process := range c.nodes {
			require.NoError(t, process.HaltError)
		}
		c.Close()
	})
	c.waitUntil("the gateway is ready", c.gateway.IsReady)
	for shard := domain.ShardID(2); shard <= shardCount; shard++ {
		span := getNamespaceSpan(int(shard))
		c.startMove(span, shard)
		c.waitUntil("the move has committed", func() bool { return c.findOwner(span) == shard })
	}
	return c
}

func (c *simulatedCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, condition), "timed out waiting until %s", description)
}

// callGateway runs start on the gateway's loop and returns what it passes to its callback.
func callGateway[T any](c *simulatedCluster, start func(done func(T, error))) (result T, err error) {
	isDone := false
	c.gatewayNode.Run(func() { start(func(value T, callErr error) { result, err, isDone = value, callErr, true }) })
	c.waitUntil("the gateway has answered", func() bool { return isDone })
	return result, err
}

func (c *simulatedCluster) findOwner(span keyspace.Span) domain.ShardID {
	return c.components.View.GetState().Routing.FindRoute(span.Start).Shard
}

func (c *simulatedCluster) startMove(span keyspace.Span, shard domain.ShardID) {
	c.gatewayNode.Run(func() {
		c.gatewayNode.Loop.StartTask(func(task *eventloop.Task) {
			// The catalog refuses a move while either shard has another.
			for ; c.findOwner(span) != shard; task.Sleep(50 * time.Millisecond) {
				if _, err := c.components.Catalog.Execute(task, catalogstate.StartMove{Span: span, Source: c.findOwner(span), Destination: shard}); err == nil {
					return
				}
			}
		})
	})
}

// startWrite puts a unique value, or deletes the key.
func (c *simulatedCluster) startWrite(key string, mutation wire.Mutation) {
	write := wire.Write{Key: key, Mutation: mutation}
	if mutation == wire.MutationPut {
		write.Value = payload.AddChecksum(key, payload.Encode(fmt.Appendf(nil, "%0500d", c.Random.Uint64())))
	}
	c.pendingWriteCount++
	c.gatewayNode.Run(func() {
		c.gateway.Write(write, func(reply *wire.WriteReply, err error) {
			c.pendingWriteCount--
			require.NoError(c.t, err)
			if mutation == wire.MutationPut || reply.Previous.IsLive() {
				change := domain.KeyValue{Key: key, Value: write.Value, ModRevision: reply.Revision}
				index, _ := slices.BinarySearchFunc(c.changes, change, func(a, b domain.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
				c.changes = slices.Insert(c.changes, index, change)
			}
		})
	})
}

func (c *simulatedCluster) waitForWrites() {
	c.waitUntil("all writes are acknowledged", func() bool { return c.pendingWriteCount == 0 })
}

func (c *simulatedCluster) write(key string, mutation wire.Mutation) domain.Revision {
	c.startWrite(key, mutation)
	c.waitForWrites()
	return c.getLastRevision()
}

func (c *simulatedCluster) getLastRevision() domain.Revision {
	if len(c.changes) == 0 {
		return 0
	}
	return c.changes[len(c.changes)-1].ModRevision
}

func (c *simulatedCluster) compact(revision domain.Revision) error {
	_, err := callGateway(c, func(done func(domain.Revision, error)) { c.gateway.Compact(revision, done) })
	return err
}

// startList passes done the list as one chunk. The client takes readTime for each chunk.
func (c *simulatedCluster) startList(request gateway.ListRequest, readTime time.Duration, done func(*gateway.Chunk, error)) {
	var list *gateway.List
	var keyValues []domain.KeyValue
	list = c.gateway.StartList(request, func(chunk *gateway.Chunk, err error) {
		if err != nil {
			done(nil, err)
		} else if keyValues = append(keyValues, chunk.KeyValues...); chunk.IsLast {
			list.Close()
			done(&gateway.Chunk{HeaderRevision: chunk.HeaderRevision, KeyValues: keyValues, Count: chunk.Count, HasMore: chunk.HasMore}, nil)
		} else {
			c.gatewayNode.Loop.RunAfter(readTime, list.Acknowledge)
		}
	})
}

func (c *simulatedCluster) list(request gateway.ListRequest) (*gateway.Chunk, error) {
	return callGateway(c, func(done func(*gateway.Chunk, error)) { c.startList(request, time.Millisecond, done) })
}

func describeVersion(kv domain.KeyValue) string {
	return fmt.Sprintf("%q@%d=%x", kv.Key, kv.ModRevision, kv.Value)
}

// checkList compares a result with the recorded writes, which must all have been acknowledged.
func (c *simulatedCluster) checkList(request gateway.ListRequest, result *gateway.Chunk) {
	require.GreaterOrEqual(c.t, result.HeaderRevision, request.Revision)
	versions := map[string]domain.KeyValue{}
	for _, change := range c.changes {
		if change.ModRevision <= cmp.Or(request.Revision, result.HeaderRevision) && request.Span.ContainsKey(change.Key) {
			if versions[change.Key] = change; change.Value == nil {
				delete(versions, change.Key)
			}
		}
	}
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		version := versions[key]
		if request.IsKeysOnly {
			version.Value = nil
		}
		if !request.IsCountOnly && (request.Limit == 0 || int64(len(expected)) < request.Limit) {
			expected = append(expected, describeVersion(version))
		}
	}
	for _, kv := range result.KeyValues {
		actual = append(actual, describeVersion(kv))
	}
	require.Equal(c.t, expected, actual, "%+v", request)
	require.EqualValues(c.t, len(versions), result.Count)
	require.Equal(c.t, !request.IsCountOnly && len(expected) < len(versions), result.HasMore)
}

// recordedWatch is a watch on a stream of its own.
type recordedWatch struct {
	request watch.Request
	stream  *watch.Stream
	events  []*etcdwire.Event
	// position is the revision that a client would resume after.
	position, compactRevision domain.Revision
}

func (c *simulatedCluster) startWatch(span keyspace.Span, startRevision domain.Revision, readTime time.Duration) *recordedWatch {
	w := &recordedWatch{request: watch.Request{Span: span, StartRevision: startRevision, WithPrevious: true}, position: startRevision - 1}
	c.gatewayNode.Run(func() {
		w.stream = c.gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, size int64) {
			for _, response := range responses {
				w.recordResponse(c.t, response)
			}
			c.gatewayNode.Loop.RunAfter(readTime, func() { w.stream.Acknowledge(size) })
		})
		w.stream.Create(w.request)
	})
	return w
}

func (w *recordedWatch) recordResponse(t *testing.T, response etcdwire.WatchResponse) {
	switch {
	case response.IsCreated:
	case response.IsCanceled:
		w.compactRevision = response.CompactRevision
	case len(response.Events) == 0:
		require.GreaterOrEqual(t, response.Header.Revision, w.position)
		w.position = response.Header.Revision
	}
	for _, event := range response.Events {
		require.Greater(t, event.Current.ModRevision, w.position, "an event follows a later event or progress response")
		w.position, w.events = event.Current.ModRevision, append(w.events, event)
	}
}

// checkWatch waits until the watch has expired or caught up, and compares its events and their
// previous values with the recorded writes.
func (c *simulatedCluster) checkWatch(w *recordedWatch) {
	c.gatewayNode.Run(w.stream.RequestProgress)
	c.waitUntil("the watch has caught up", func() bool { return w.position >= c.getLastRevision() || w.compactRevision != 0 })
	var expected, actual []string
	previous := map[string]domain.KeyValue{}
	for _, change := range c.changes {
		if change.ModRevision >= w.request.StartRevision && change.ModRevision <= w.position && w.request.Span.ContainsKey(change.Key) {
			expected = append(expected, describeVersion(change)+" after "+describeVersion(previous[change.Key]))
		}
		if previous[change.Key] = change; change.Value == nil {
			delete(previous, change.Key)
		}
	}
	for _, event := range w.events {
		replaced := event.Previous
		if !replaced.IsLive() {
			replaced = domain.KeyValue{}
		}
		actual = append(actual, describeVersion(event.Current)+" after "+describeVersion(replaced))
	}
	require.Equal(c.t, expected, actual, "%+v", w.request)
}
