package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const writeBatchInterval = 5 * time.Millisecond

// createKeys sends rate puts of new keys per second for duration, without waiting for replies.
func (c *testCluster) createKeys(rate int, duration time.Duration, getTTL func() time.Duration) {
	for range duration / writeBatchInterval {
		c.client.Run(func() {
			for range rate / int(time.Second/writeBatchInterval) {
				request := c.newPutRequest()
				request.Key, request.TTL, request.OldestAttempt = fmt.Sprintf("/registry/events/default/%08d", request.Attempt), getTTL(), 1
				c.client.Loop.Call(c.leader.Loop.ID, request, testTimeout, func(reply wire.Message, err error) {
					require.NoError(c.t, err)
					require.Equal(c.t, wire.StatusOK, reply.(wire.ShardReply).GetHeader().Status)
				})
			}
		})
		c.RunFor(writeBatchInterval)
	}
}

func (c *testCluster) getUsage() *wire.UsageReply {
	return c.callNode(c.leader, &wire.UsageRequest{Target: testTarget}).(*wire.UsageReply)
}

// startSlowCluster returns a cluster in which an allocation and a commit take 50 ms each.
func startSlowCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t)
	c.MinLatency, c.MaxLatency = 25*time.Millisecond, 26*time.Millisecond
	return c
}

func TestExpiryKeepsPaceWithWritesAtHighLatency(t *testing.T) {
	const rate = 15_000
	c := startSlowCluster(t)
	c.createKeys(rate, 3*time.Second, func() time.Duration { return 100 * time.Millisecond })
	require.Less(t, c.getUsage().KeyCount, int64(rate), "the keys that are live or overdue")
}

func TestMassExpiryIsNotLimitedByLatency(t *testing.T) {
	c := startSlowCluster(t)
	deadline := c.client.Loop.GetTime() + 2*time.Second
	c.createKeys(30_000, time.Second, func() time.Duration { return deadline - c.client.Loop.GetTime() })
	c.RunFor(2 * time.Second)
	require.Greater(t, c.leader.service.GetStatistics().Replicas[0].ExpiryLag, 500*time.Millisecond)
	c.RunFor(2 * time.Second)
	require.Zero(t, c.getUsage().KeyCount)
	require.LessOrEqual(t, c.leader.service.GetStatistics().Replicas[0].ExpiryLag, tickInterval)
}

func TestDiscardOutpacesWritesAtHighLatency(t *testing.T) {
	const rate = 31_000
	c, getTTL := startSlowCluster(t), func() time.Duration { return 0 }
	c.createKeys(rate, 1200*time.Millisecond, getTTL)
	state := *c.leader.service.view.GetState()
	state.Version, state.CompactRevision = state.Version+1, c.putKey()
	c.leader.Run(func() { c.leader.service.view.Publish(&state) })

	c.createKeys(rate, 500*time.Millisecond, getTTL)
	require.Greater(t, c.leader.service.GetStatistics().Replicas[0].DiscardLag, 300*time.Millisecond)
	c.createKeys(rate, 500*time.Millisecond, getTTL)
	require.Equal(t, state.CompactRevision, c.getUsage().DiscardedRevision)
	require.Zero(t, c.leader.service.GetStatistics().Replicas[0].DiscardLag)
}

func TestMassExpiryOfLongKeysHoldsFewAtATime(t *testing.T) {
	const keyCount, keySize = 1200, 4000
	c := startCluster(t)
	deadline := c.GetTime() + time.Minute
	for index := range keyCount {
		request := c.newPutRequest()
		request.Key, request.TTL = fmt.Sprintf("/registry/events/default/%0*d", keySize, index), deadline-c.GetTime()
		c.callNode(c.leader, request)
	}
	e, peakCount := &c.leader.service.findReplica(testShard).leader.cleanup.expirer, 0
	c.RunUntil(deadline+2*time.Second-c.GetTime(), func() bool {
		peakCount = max(peakCount, len(e.listed)+e.pendingCount)
		return false
	})
	require.Zero(t, c.getUsage().KeyCount)
	require.Positive(t, peakCount)
	require.Less(t, peakCount*keySize, 2<<20)
}
