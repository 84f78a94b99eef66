package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

func (c *simulatedCluster) read(key string) (*wire.ReadReply, error) {
	return callGateway(c, func(done func(*wire.ReadReply, error)) {
		c.gateway.Read(key, func(reply *wire.ReadReply, err error) {
			if err == nil {
				reply = new(*reply)
			}
			done(reply, err)
		})
	})
}

func (c *simulatedCluster) crashShard(shard domain.ShardID) {
	for _, replica := range c.components.View.GetState().FindShard(shard).Replicas {
		c.nodes[replica.ID.GetNode()].Crash()
	}
}

func TestPinsAndCompaction(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	key := getNamespaceSpan(2).Start + "a"
	creation := c.write(key, wire.MutationPut)
	update := c.write(key, wire.MutationPut)
	deletion := c.write(key, wire.MutationDelete)
	for _, revision := range []domain.Revision{creation - 1, creation, update, deletion - 1, deletion} {
		request := gateway.ListRequest{Span: keyspace.NewKeySpan(key), Revision: revision}
		result, err := c.list(request)
		require.NoError(t, err)
		c.checkList(request, result)
	}
	_, err := c.list(gateway.ListRequest{Span: typeSpan, Revision: deletion + 1<<30})
	require.ErrorIs(t, err, gateway.ErrFutureRevision)
	require.ErrorIs(t, c.compact(deletion+1<<30), gateway.ErrFutureRevision)

	require.NoError(t, c.compact(deletion))
	require.ErrorIs(t, c.compact(deletion), gateway.ErrCompacted)
	c.RunFor(30 * time.Second)
	_, err = c.list(gateway.ListRequest{Span: typeSpan, Revision: deletion - 1})
	require.ErrorIs(t, err, gateway.ErrCompacted)
	_, err = c.list(gateway.ListRequest{Span: typeSpan, Revision: deletion})
	require.NoError(t, err)

	for _, test := range []struct {
		span                           keyspace.Span
		startRevision, compactRevision domain.Revision
		eventCount                     int
	}{
		{typeSpan, update, deletion, 0}, {typeSpan, deletion, 0, 1}, {typeSpan, deletion + 1, 0, 0}, {getNamespaceSpan(3), 1, 0, 0},
	} {
		w := c.startWatch(test.span, test.startRevision, time.Millisecond)
		c.checkWatch(w)
		require.Equal(t, test.compactRevision, w.compactRevision, "%+v", test)
		require.Len(t, w.events, test.eventCount, "%+v", test)
	}
}

func TestDeadShardAffectsOnlyItsKeys(t *testing.T) {
	c := startCluster(t, 1, 3*shardCount, gateway.Options{})
	healthy, stalled := c.startWatch(getNamespaceSpan(2), 1, time.Millisecond), c.startWatch(typeSpan, 1, time.Millisecond)
	c.crashShard(1)
	revision := c.write(getNamespaceSpan(2).Start+"a", wire.MutationPut)
	c.checkWatch(healthy)
	require.Len(t, healthy.events, 1)
	result, err := c.list(gateway.ListRequest{Span: getNamespaceSpan(2)})
	require.NoError(t, err)
	require.Len(t, result.KeyValues, 1)
	require.NoError(t, c.compact(revision))

	// Shard 1 owns the probe keys.
	for _, key := range []string{"/registry/health", "/registry/secrets"} {
		reply, err := c.read(key)
		require.NoError(t, err)
		require.GreaterOrEqual(t, reply.Revision, revision)
		_, err = c.list(gateway.ListRequest{Span: keyspace.NewKeySpan(key), Revision: revision})
		require.NoError(t, err)
		_, err = callGateway(c, func(done func(*wire.WriteReply, error)) {
			c.gateway.Write(wire.Write{Key: key, Mutation: wire.MutationPut}, done)
		})
		require.ErrorIs(t, err, gateway.ErrReservedKey)
	}
	_, err = c.read(getNamespaceSpan(1).Start + "a")
	require.ErrorIs(t, err, gateway.ErrUnavailable)
	_, err = c.list(gateway.ListRequest{Span: typeSpan})
	require.ErrorIs(t, err, gateway.ErrUnavailable)
	require.Empty(t, stalled.events)
	require.Zero(t, stalled.compactRevision)
}

func (c *simulatedCluster) drawSpan(namespace int) keyspace.Span {
	spans := []keyspace.Span{typeSpan, typeSpan, getNamespaceSpan(namespace), {Start: getNamespaceSpan(namespace).Start + "3", End: typeSpan.End}}
	return spans[c.Random.IntN(len(spans))]
}

// startRandomList returns a function that waits for the result and checks it.
func (c *simulatedCluster) startRandomList(span keyspace.Span) (check func()) {
	request := gateway.ListRequest{
		Span: span, Limit: int64(c.Random.IntN(3) * 40), IsStream: c.Random.IntN(2) == 0,
		IsKeysOnly: c.Random.IntN(5) == 0, IsCountOnly: c.Random.IntN(8) == 0,
	}
	acknowledgedRevision := c.getLastRevision()
	if c.Random.IntN(3) == 0 {
		request.Revision = acknowledgedRevision
	}
	var result *gateway.Chunk
	var err error
	c.gatewayNode.Run(func() {
		c.startList(request, 100*time.Millisecond, func(chunk *gateway.Chunk, listErr error) { result, err = chunk, listErr })
	})
	return func() {
		c.waitUntil("the list has ended", func() bool { return result != nil || err != nil })
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, result.HeaderRevision, acknowledgedRevision)
		c.checkList(request, result)
	}
}

func TestListsAndWatchesAreExactThroughMovesAndFailures(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCluster(t, seed, 3, gateway.Options{ListMemoryBytes: 1 << 20, Watch: watch.Options{BufferBytes: 1 << 20}})
			c.LossRate, c.DuplicationRate, c.DelayRate, c.MaxDelay = 0.005*float64(seed%2), 0.01, 0.01, 20*time.Millisecond
			var watches []*recordedWatch
			var listChecks []func()
			for step := range 1500 {
				namespace := c.Random.IntN(namespaceCount)
				key := fmt.Sprint(getNamespaceSpan(namespace).Start, c.Random.IntN(60))
				switch action := c.Random.IntN(100); {
				case step == 300:
					c.nodes[firstStorageID].Pause(3 * time.Second)
				case step == 1100:
					c.nodes[firstStorageID+1].Crash()
				case step%200 == 50:
					span := getNamespaceSpan(namespace)
					c.startMove(span, 1+(c.findOwner(span)+domain.ShardID(c.Random.IntN(shardCount-1)))%shardCount) // any other shard
				case action < 2:
					start := 1 + domain.Revision(c.Random.IntN(2))*c.getLastRevision()
					watches = append(watches, c.startWatch(c.drawSpan(namespace), start, c.DrawDuration(0, time.Second)))
				case action < 6:
					listChecks = append(listChecks, c.startRandomList(c.drawSpan(namespace)))
				case action < 20 && len(watches) > 0:
					c.gatewayNode.Run(watches[c.Random.IntN(len(watches))].stream.RequestProgress)
				case action < 30:
					c.startWrite(key, wire.MutationDelete)
				default:
					c.startWrite(key, wire.MutationPut)
				}
				c.RunFor(c.DrawDuration(0, 15*time.Millisecond))
			}
			c.waitForWrites()
			for _, check := range listChecks {
				check()
			}
			for _, w := range watches {
				c.checkWatch(w)
				require.Zero(t, w.compactRevision)
			}
			statistics := c.gateway.GetStatistics()
			require.Zero(t, statistics.ListBytes)
			require.Positive(t, statistics.Watch.FeedGaps)
			require.Greater(t, c.components.View.GetState().LastMoveID, domain.MoveID(shardCount))
		})
	}
}

func TestQuietFeedLeavesAPausedFollowerThatGetsNoRequests(t *testing.T) {
	c, span := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1)
	c.write(span.Start+"a", wire.MutationPut)
	leader := c.components.Shards.GetKnownLeader(c.findOwner(span))
	var follower domain.NodeID
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		if _, isUpdate := message.(*wire.FeedUpdate); isUpdate && from != leader {
			follower = from
		}
		return true
	}
	var recorded *recordedWatch
	for index := 0; follower == 0; index++ {
		span = keyspace.NewPrefixSpan(fmt.Sprint(getNamespaceSpan(1).Start, index))
		recorded = c.startWatch(span, c.getLastRevision()+1, 0)
		c.RunFor(2 * time.Second)
	}
	c.nodes[follower].Pause(time.Hour)
	c.startWrite(span.Start+"a", wire.MutationPut)
	require.True(t, c.RunUntil(2*wire.FeedHeartbeatInterval-100*time.Millisecond, func() bool { return len(recorded.events) > 0 }))
}
