package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// measureReads reads key every 5 ms for duration while another shard takes writes, and returns the latencies.
func (c *simulatedCluster) measureReads(key string, expected domain.Revision, duration time.Duration) (latencies []time.Duration) {
	for end := c.GetTime() + duration; c.GetTime() < end; c.RunFor(5 * time.Millisecond) {
		c.startWrite(fmt.Sprint(getNamespaceSpan(2).Start, len(latencies)), wire.MutationPut)
		floor, startTime := c.getLastRevision(), c.GetTime()
		reply, err := c.read(key)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, reply.KeyValue.ModRevision)
		require.GreaterOrEqual(c.t, reply.Revision, floor)
		latencies = append(latencies, c.GetTime()-startTime)
	}
	return latencies
}

func TestReadsDoNotWaitForAFailedLeader(t *testing.T) {
	for name, injectFault := range map[string]func(*simulatedCluster, domain.NodeID){
		"paused": func(c *simulatedCluster, leader domain.NodeID) { c.nodes[leader].Pause(time.Hour) },
		"killed": func(c *simulatedCluster, leader domain.NodeID) { c.nodes[leader].Crash() },
		"delayed": func(c *simulatedCluster, leader domain.NodeID) {
			c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
				if from == leader {
					return 40 * time.Millisecond
				}
				return 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
			revision := c.write(key, wire.MutationPut)
			c.measureReads(key, revision, time.Second)
			injectFault(c, c.components.Shards.GetKnownLeader(1))
			// The times are simulated. An election takes hundreds of milliseconds.
			for _, latency := range c.measureReads(key, revision, 2*time.Second) {
				require.Less(t, latency, 10*time.Millisecond)
			}
			statistics := c.components.GetStatistics().PointReads
			require.Zero(t, statistics.LeaderCount)
			require.Positive(t, statistics.HedgeCount)
			require.Less(t, statistics.HedgeCount, uint64(10))
		})
	}
}

func TestLargeValueIsReadFromTheLeader(t *testing.T) {
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	for _, process := range c.nodes {
		process.Loop.Tuning.PointReads.MaxValueBytes = 1
	}
	latencies := c.measureReads(key, c.write(key, wire.MutationPut), 100*time.Millisecond)
	require.EqualValues(t, len(latencies), c.components.GetStatistics().PointReads.LeaderCount)
}

func TestReadsBeyondTheWindowWaitForALaterBatch(t *testing.T) {
	const windowSize, readCount = 8, 400
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	for _, process := range c.nodes {
		process.Loop.Tuning.PointReads.MaxOpenCount = windowSize
	}
	revision, answeredCount := c.write(key, wire.MutationPut), 0
	c.measureReads(key, revision, time.Second)
	c.gatewayNode.Run(func() {
		for range readCount {
			c.gateway.Read(key, func(reply *wire.ReadReply, err error) {
				require.NoError(t, err)
				require.Equal(t, revision, reply.KeyValue.ModRevision)
				answeredCount++
			})
		}
	})
	_, err := c.read(getNamespaceSpan(2).Start + "a")
	require.NoError(t, err)
	require.Less(t, answeredCount, 4*windowSize, "reads that preceded that of another namespace")
	c.RunFor(time.Second)
	require.Equal(t, readCount, answeredCount)
	require.Zero(t, c.components.GetStatistics().PointReads.LeaderCount)
}

// limitReadLink makes the answers to reads share one link, and returns their number.
func (c *simulatedCluster) limitReadLink(transferTime time.Duration) (transferCount *int) {
	var idleTime time.Duration
	transferCount = new(int)
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		count := 1
		switch reply := message.(type) {
		case *wire.ReplicaReadReply:
			count = len(reply.Reads)
		case *wire.ReadReply:
		default:
			return 0
		}
		idleTime, *transferCount = max(idleTime, c.GetTime())+time.Duration(count)*transferTime, *transferCount+count
		return idleTime - c.GetTime()
	}
	return transferCount
}

func TestBacklogOfReadsCrossesASaturatedLinkOnce(t *testing.T) {
	// The link carries 2,500 reads a second, fewer than tuning.PointReads.MaxOpenCount.
	const readCount, transferTime = 12_000, 400 * time.Microsecond
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	c.measureReads(key, c.write(key, wire.MutationPut), time.Second)
	transferCount, answeredCount := c.limitReadLink(transferTime), 0
	c.gatewayNode.Run(func() {
		for range readCount {
			c.gateway.Read(key, func(_ *wire.ReadReply, err error) {
				require.NoError(t, err)
				answeredCount++
			})
		}
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return answeredCount == readCount }))
	require.Less(t, *transferCount, readCount*5/4)
}

func TestOverloadOfReadsKeepsTheRateOfAnswersAndIsRefusedPromptly(t *testing.T) {
	const capacity, stepCount, overloadFactor = 2500, 100, 4
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	revision := c.write(key, wire.MutationPut)
	c.limitReadLink(time.Second / capacity)
	var maxLatency time.Duration
	answeredCount := 0
	for second := range 8 {
		answeredCount, maxLatency = 0, 0
		for range stepCount {
			startTime := c.GetTime()
			c.gatewayNode.Run(func() {
				for range overloadFactor * capacity / stepCount {
					c.gateway.Read(key, func(_ *wire.ReadReply, err error) {
						if maxLatency = max(maxLatency, c.GetTime()-startTime); err == nil {
							answeredCount++
						} else {
							require.ErrorIs(t, err, gateway.ErrOverloaded)
						}
					})
				}
			})
			c.RunFor(time.Second / stepCount)
		}
		if second >= 4 {
			require.GreaterOrEqual(t, answeredCount, capacity*9/10, "second %d", second)
			require.Less(t, maxLatency, time.Second, "second %d", second)
		}
	}
	c.RunFor(time.Second)
	require.Less(t, slices.Max(c.measureReads(key, revision, time.Second)), 10*time.Millisecond)
}

// A follower that lags because of an overload is cold too, and must not delay the refusals.
func TestBacklogOfReadsIsNotRefusedWhileReplicasLoadTheirCaches(t *testing.T) {
	const capacity, stepCount, overloadFactor, overloadSeconds = 2500, 100, 2, 5
	for _, isLoading := range []bool{true, false} {
		c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
		c.write(key, wire.MutationPut)
		c.limitReadLink(time.Second / capacity)
		c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
			if reply, isReply := message.(*wire.ReplicaReadReply); isReply {
				reply.IsCold, reply.IsLoading = true, isLoading
			}
			return true
		}
		answeredCount := 0
		for range overloadSeconds * stepCount {
			c.gatewayNode.Run(func() {
				for range overloadFactor * capacity / stepCount {
					c.gateway.Read(key, func(_ *wire.ReadReply, err error) {
						if err == nil {
							answeredCount++
						}
					})
				}
			})
			c.RunFor(time.Second / stepCount)
		}
		c.RunFor(2 * overloadSeconds * time.Second)
		require.Equal(t, isLoading, answeredCount == overloadFactor*capacity*overloadSeconds, "%d reads were answered", answeredCount)
	}
}

func TestReadsAndScansAvoidANodeThatCatchesUpAlthoughItAnswersFirst(t *testing.T) {
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	revision := c.write(key, wire.MutationPut)
	lagging := firstStorageID + (c.components.Shards.GetKnownLeader(1)-firstStorageID+1)%3
	c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if from >= firstStorageID && from != lagging && to == gatewayID {
			return 5 * time.Millisecond
		}
		return 0
	}
	requestCount := 0
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		read, isRead := message.(*wire.ReplicaReadRequest)
		if _, isScan := message.(*wire.ScanRequest); to == lagging && (isScan || isRead && len(read.Keys) > 0) {
			requestCount++
		}
		return true
	}
	c.nodes[lagging].WorkStallRate = 1
	c.measureReads(key, revision, 1500*time.Millisecond)
	require.Positive(t, requestCount)
	requestCount = 0
	c.measureReads(key, revision, 100*time.Millisecond)
	for range 6 {
		_, err := c.list(gateway.ListRequest{Span: getNamespaceSpan(1)})
		require.NoError(t, err)
	}
	require.Zero(t, requestCount)
	c.nodes[lagging].WorkStallRate = 0
	c.nodes[lagging].ResumeWork()
	c.measureReads(key, revision, 2*time.Second)
	require.Positive(t, requestCount)
}
