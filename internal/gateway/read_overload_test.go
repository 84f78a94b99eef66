package gateway_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// readLoad is the result of offerReads. It counts until its last read is answered.
type readLoad struct {
	readCount, messageCount, requestedKeyCount, refusedCount int
	latencies                                                []time.Duration
}

// offerReads reads random keys of c.changes at 20,000 a second, and checks the answers.
func (c *simulatedCluster) offerReads(duration time.Duration) *readLoad {
	load := &readLoad{}
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		switch request := message.(type) {
		case *wire.ReplicaReadRequest:
			load.requestedKeyCount += len(request.Keys)
		case *wire.ReadRequest:
			load.requestedKeyCount++
		}
		if c.gateways[from] != nil {
			load.messageCount++
		}
		return true
	}
	for end := c.GetTime() + duration; c.GetTime() < end; c.RunFor(5 * time.Millisecond) {
		id := gatewayID
		for isDrawn := false; !isDrawn; isDrawn = c.gateways[id] != nil {
			id = domain.NodeID(1 + c.Random.IntN(len(c.nodes)))
		}
		c.nodes[id].Run(func() {
			for range 100 {
				expected, startTime := c.changes[c.Random.IntN(len(c.changes))], c.GetTime()
				load.readCount++
				c.gateways[id].Read(expected.Key, func(reply *wire.ReadReply, err error) {
					if errors.Is(err, gateway.ErrOverloaded) {
						load.refusedCount++
						return
					}
					require.NoError(c.t, err)
					require.Equal(c.t, expected.ModRevision, reply.KeyValue.ModRevision)
					load.latencies = append(load.latencies, c.GetTime()-startTime)
				})
			}
		})
	}
	return load
}

// startUncachedCluster returns a cluster in which nearly all reads miss the cache.
func startUncachedCluster(t *testing.T) *simulatedCluster {
	c := startCustomCluster(t, 1, 3, 12, 64<<10, gateway.Options{})
	for index := range 2000 {
		c.startWrite(fmt.Sprint(getNamespaceSpan(1+index%shardCount).Start, index), wire.MutationPut)
	}
	c.waitForWrites()
	c.offerReads(200 * time.Millisecond)
	return c
}

// slowDiskDelay limits a node to 2,560 cache misses a second.
const slowDiskDelay = 100 * time.Millisecond

func TestOverloadOfAllReplicasRepeatsFewReads(t *testing.T) {
	c := startUncachedCluster(t)
	setDiskDelay := func(delay time.Duration) {
		for id := firstStorageID; id < firstStorageID+3; id++ {
			c.nodes[id].MinDiskDelay = delay
		}
	}
	setDiskDelay(slowDiskDelay)
	load := c.offerReads(5 * time.Second)
	t.Logf("%d messages and %d requested keys for %d answers", load.messageCount, load.requestedKeyCount, len(load.latencies))
	require.Less(t, load.messageCount, len(load.latencies)/2)
	require.Less(t, load.requestedKeyCount, 4*len(load.latencies))
	require.Greater(t, len(load.latencies), 5*2*2560, "answers, against the capacity of two replicas")

	setDiskDelay(0)
	startTime := c.GetTime()
	c.waitUntil("all reads are answered", func() bool { return len(load.latencies)+load.refusedCount == load.readCount })
	require.Less(t, c.GetTime()-startTime, 500*time.Millisecond)
}

func TestReadsLeaveAnOverloadedLeader(t *testing.T) {
	c := startUncachedCluster(t)
	c.nodes[c.components.Shards.GetKnownLeader(1)].MinDiskDelay = slowDiskDelay
	load := c.offerReads(2 * time.Second)
	c.waitUntil("all reads are answered", func() bool { return len(load.latencies) == load.readCount })
	t.Logf("%d messages and %d requested keys for %d answers", load.messageCount, load.requestedKeyCount, len(load.latencies))
	require.Less(t, slices.Max(load.latencies), 3*slowDiskDelay)
	require.Less(t, load.requestedKeyCount, load.readCount*3/2)
}

func TestSlowCacheMissIsAnsweredBesideCacheHits(t *testing.T) {
	const diskDelay = 300 * time.Millisecond
	c := startUncachedCluster(t)
	// The value exceeds what the cache stores, so each attempt reads the disk.
	largeKey, value := c.changes[0].Key+"-large", make([]byte, 24<<10)
	for index := range value {
		value[index] = byte(c.Random.Uint64())
	}
	c.gatewayNode.Run(func() {
		write := wire.Write{Key: largeKey, Mutation: wire.MutationPut, Value: payload.EncodeWithChecksum(largeKey, value)}
		c.gateway.Write(write, func(_ *wire.WriteReply, err error) { require.NoError(t, err) })
	})
	c.RunFor(time.Second)
	read := func(key string, done func(*wire.ReadReply, error)) {
		c.nodes[gatewayID].Run(func() { c.gateways[gatewayID].Read(key, done) })
	}
	readCachedKey := func() {
		read(c.changes[0].Key, func(*wire.ReadReply, error) {})
		c.RunFor(2 * time.Millisecond)
	}
	readCachedKey()
	for id := firstStorageID; id < firstStorageID+3; id++ {
		c.nodes[id].MinDiskDelay = diskDelay
	}
	startTime, latency := c.GetTime(), time.Duration(0)
	read(largeKey, func(_ *wire.ReadReply, err error) {
		require.NoError(t, err)
		latency = c.GetTime() - startTime
	})
	for latency == 0 {
		readCachedKey()
	}
	require.Greater(t, latency, diskDelay)
	require.Less(t, latency, 3*diskDelay)
}
