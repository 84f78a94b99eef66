package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFirstMoveSucceedsUnderWritesOverSlowLinksWithANodeDown(t *testing.T) {
	const roundTrip = 1200 * time.Millisecond
	c := startCluster(t, 2, 3)
	c.stopNode(firstStorageID)
	c.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return roundTrip / 2 }
	c.RunFor(time.Minute)
	writers := c.startPodWriters(4, 10, time.Second)
	c.submitCommand(admin.MethodMove, movePods)
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return c.nodes[gatewayID].View.GetState().Routing.FindRoute(podKey).Shard == 2 }))
	c.GetExtraDelay = nil
	c.requireMovedPods(writers)
}

func TestDistantFollowersOfTheSourceAllowTheMinimumCopyRate(t *testing.T) {
	const mebibyteCount, minMebibytesPerSecond = 16, 4
	c := startCluster(t, 2, 3)
	for index := range 8 * mebibyteCount {
		c.putKey(fmt.Sprint(podKey, index), 128<<10)
	}
	checksumCount := 0
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if fmt.Sprintf("%T", message) != "*replica.exportChecksumReply" {
			return 0
		}
		checksumCount++
		return 300 * time.Millisecond
	}
	startTime := c.GetTime()
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	require.Positive(t, checksumCount)
	require.Less(t, c.GetTime()-startTime, mebibyteCount/minMebibytesPerSecond*time.Second)
}

// delayLinks raises the round trip of the selected links in steps, because a sudden delay would cause elections.
func (c *testCluster) delayLinks(roundTrip time.Duration, isSelected func(from, to domain.NodeID) bool) {
	for step := range 10 {
		c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
			if from == to || !isSelected(from, to) {
				return 0
			}
			return roundTrip / 20 * time.Duration(step+1)
		}
		c.RunFor(1500 * time.Millisecond)
	}
	c.RunFor(5 * time.Second)
}

func (c *testCluster) requireMovedPodsWithin(timeout time.Duration) {
	c.submitCommand(admin.MethodMove, movePods)
	require.True(c.t, c.RunUntil(timeout, func() bool { return c.getState().Routing.FindRoute(podKey).Shard == 2 }))
}

func TestIdleKeysMoveToDistantReplicas(t *testing.T) {
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond} {
		c := startCluster(t, 2, 6)
		c.putKey(podKey, 10)
		destination := c.getState().FindShard(2)
		c.delayLinks(roundTrip, func(from, to domain.NodeID) bool {
			return destination.HasReplicaOn(from) && destination.HasReplicaOn(to)
		})
		c.requireMovedPodsWithin(30 * time.Second)
	}
}

func TestIdleKeysMoveFromADistantShard(t *testing.T) {
	for name, isControllerNear := range map[string]bool{"far from all nodes": false, "far from the destination": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, 6)
			c.putKey(podKey, 10)
			source := c.getState().FindShard(1)
			c.delayLinks(1200*time.Millisecond, func(from, to domain.NodeID) bool {
				return source.HasReplicaOn(from) != source.HasReplicaOn(to) && (!isControllerNear || min(from, to) >= firstStorageID)
			})
			c.requireMovedPodsWithin(time.Minute)
		})
	}
}

// limitSendBuffers models TCP on the delayed links: each of the transport's connections carries at most windowBytes for each roundTrip.
func (c *testCluster) limitSendBuffers(windowBytes int, roundTrip time.Duration) {
	type connection struct {
		from, to domain.NodeID
		isBulk   bool
	}
	c.MinLatency = c.MaxLatency // Jitter would reorder the queued messages.
	getLinkDelay, idleTimes := c.GetExtraDelay, map[connection]time.Duration{}
	c.GetExtraDelay = func(from, to domain.NodeID, message wire.Message) time.Duration {
		delay := getLinkDelay(from, to, message)
		if delay == 0 {
			return 0
		}
		_, isBulk := message.(wire.BulkMessage)
		key, byteCount := connection{from, to, isBulk}, len(codec.Append(nil, message))
		idleTimes[key] = max(idleTimes[key], c.GetTime()) + roundTrip*time.Duration(byteCount)/time.Duration(windowBytes)
		// The first windowBytes need no acknowledgement.
		return delay + max(idleTimes[key]-c.GetTime()-roundTrip, 0)
	}
}

const (
	distantRoundTrip = 1200 * time.Millisecond
	slowCopySymptom  = "the move copied less than 4 MiB/s"
)

// startDistantDestination also returns the duration of a move of its pods at the minimum copy rate.
func startDistantDestination(t *testing.T) (*testCluster, time.Duration) {
	const mebibyteCount, minMebibytesPerSecond = 32, 4
	c := startCluster(t, 2, 6)
	for index := range 8 * mebibyteCount {
		c.putKey(fmt.Sprint(podKey, index), 128<<10)
	}
	destination := c.getState().FindShard(2)
	c.delayLinks(distantRoundTrip, func(from, to domain.NodeID) bool {
		return destination.HasReplicaOn(from) && destination.HasReplicaOn(to)
	})
	// The steps before and after the copy take a few round trips.
	return c, mebibyteCount/minMebibytesPerSecond*time.Second + 4*distantRoundTrip
}

func TestDistantFollowersOfTheDestinationAllowTheMinimumCopyRate(t *testing.T) {
	c, timeout := startDistantDestination(t)
	c.requireMovedPodsWithin(timeout)
}

func checkDistantCopyRate(t *testing.T, sendBufferBytes int) error {
	c, maxDuration := startDistantDestination(t)
	// Linux charges its overhead to the buffer: one of 4 MiB was measured to carry 2.3 MiB for each round trip.
	c.limitSendBuffers(sendBufferBytes*23/40, distantRoundTrip)
	startTime := c.GetTime()
	c.requireMovedPodsWithin(5 * time.Minute)
	if duration := c.GetTime() - startTime; duration > maxDuration {
		return fmt.Errorf("%s: it took %v, and the limit is %v", slowCopySymptom, duration, maxDuration)
	}
	return nil
}

func TestDocumentedSendBufferAllowsTheMinimumCopyRate(t *testing.T) {
	require.NoError(t, checkDistantCopyRate(t, 32<<20))
}

func TestKnownIssueDefaultSendBufferLimitsTheCopyRate(t *testing.T) {
	knownissue.ExpectFailure(t, checkDistantCopyRate(t, 4<<20), slowCopySymptom)
}
