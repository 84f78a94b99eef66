package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFeedEndsAtAFence(t *testing.T) {
	c := startCluster(t)
	require.Equal(t, wire.StatusOK, c.openFeed(c.followers[0], 1))
	c.runMoveStep(wire.StepPrepare)
	revision := c.putKey()
	fence := c.runMoveStep(wire.StepFence).Fence
	c.waitUntil("the feed ends", func() bool { return c.getLastUpdate().Status == wire.StatusNotOwner })

	var revisions []domain.Revision
	through := c.updates[0].After
	for _, update := range c.updates[:len(c.updates)-1] {
		require.Equal(t, through, update.After)
		through = update.Through
		for _, event := range update.Events {
			revisions = append(revisions, event.Current.ModRevision)
		}
	}
	require.Equal(t, []domain.Revision{revision}, revisions)
	require.Equal(t, fence, through)
	require.Equal(t, wire.StatusNotOwner, c.openFeed(c.followers[0], 2))
}

// Heartbeats of a follower that hears its leader but applies nothing would keep the gateway's
// watches on it, without events.
func TestFollowerThatAppliesNothingEndsItsFeeds(t *testing.T) {
	c := startCluster(t)
	stalled := c.followers[0]
	require.Equal(t, wire.StatusOK, c.openFeed(stalled, 1))
	stalled.MaxDiskDelay = time.Hour
	c.putKey()
	c.RunFor(2 * maxAcceptedLag)
	require.Equal(t, wire.StatusBusy, c.openFeed(stalled, 3))
	c.RunFor(3*time.Second - 2*maxAcceptedLag)
	require.EqualValues(t, 1, c.getLastUpdate().Feed)
	require.Equal(t, wire.StatusBusy, c.getLastUpdate().Status)
	require.Equal(t, wire.StatusBusy, c.openFeed(stalled, 2))
}

func TestFollowerThatReceivesNoEntriesEndsItsFeedsUntilItCatchesUp(t *testing.T) {
	c := startCluster(t)
	lagging := c.followers[0]
	require.Equal(t, wire.StatusOK, c.openFeed(lagging, 1))
	// As during a snapshot, only the leader's heartbeats arrive.
	request := c.newPutRequest()
	request.Value = payload.AddChecksum(testKey, make([]byte, 1<<10))
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != lagging.Loop.ID || len(codec.Append(nil, message)) < len(request.Value)
	}
	c.callNode(c.leader, request)
	c.RunFor(3 * time.Second)
	require.Equal(t, wire.StatusBusy, c.getLastUpdate().Status)

	c.Filter = nil
	c.RunFor(time.Second)
	require.Equal(t, wire.StatusOK, c.openFeed(lagging, 2))
}

func TestMergedFeedReportsOnlyTheWritesOfItsType(t *testing.T) {
	c := startCluster(t)
	require.Equal(t, wire.StatusOK, c.sendSubscribe(c.leader, wire.Subscribe{Feed: 1, IsMerged: true}))
	writeKey := func(key string, compares ...wire.Compare) domain.Revision {
		request := c.newPutRequest()
		request.Key, request.Value, request.Compares = key, payload.AddChecksum(key, nil), compares
		revision := c.callNode(c.leader, request).(*wire.WriteReply).Revision
		c.RunFor(10 * time.Millisecond)
		return revision
	}
	unreportedCount := 0
	for range 20 {
		revision := writeKey(testKey, wire.Compare{Field: wire.CompareModRevision, Operand: -1})
		require.GreaterOrEqual(t, c.getLastUpdate().Closed, revision)
		require.Empty(t, c.getLastUpdate().Events)
		if writeKey("/registry/nodes/test") > c.getLastUpdate().Through {
			unreportedCount++
		}
	}
	require.Greater(t, unreportedCount, 15, "only heartbeats may report the writes of another type")
}

// The fence may share a round with writes, so a closed revision above that round's base would not show that the span is unfenced.
func TestPreparedSourceReportsNoClosedRevision(t *testing.T) {
	c := startCluster(t)
	require.Equal(t, wire.StatusOK, c.openFeed(c.followers[0], 1))
	readClosed := func() domain.Revision {
		revision := c.putKey()
		c.waitUntil("the feed has the write", func() bool { return c.getLastUpdate().Through >= revision })
		return c.getLastUpdate().Closed
	}
	require.Positive(t, readClosed())
	c.runMoveStep(wire.StepPrepare)
	require.Zero(t, readClosed())
	c.runMoveStep(wire.StepAbort)
	require.Positive(t, readClosed())
}

func TestBusyReplicaShedsOnlyOptionalFeedsAtFirst(t *testing.T) {
	c := startCluster(t)
	r := c.leader.service.findReplica(testShard)
	require.Equal(t, wire.StatusOK, c.sendSubscribe(c.leader, wire.Subscribe{Feed: 1, IsOptional: true}))
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 2))
	r.sentBytes = 100 * int(r.loop.Tuning.Feeds.ShedRate)
	c.RunFor(3 * tickInterval)
	require.NotContains(t, r.feeds, feedKey{clientNode, 1})
	require.Contains(t, r.feeds, feedKey{clientNode, 2})
	require.Equal(t, wire.StatusBusy, c.sendSubscribe(c.leader, wire.Subscribe{Feed: 3, IsOptional: true}))
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 4))
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.StatusOK, c.sendSubscribe(c.leader, wire.Subscribe{Feed: 5, IsOptional: true}))
}

func TestBusyLeaderShedsItsBusiestOldFeed(t *testing.T) {
	c := startCluster(t)
	follower := c.followers[0]
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 1))
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 2))
	require.Equal(t, wire.StatusOK, c.openFeed(follower, 3))
	c.RunFor(tuning.NewDefault().Feeds.MinShedAge)
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 4))
	leaderReplica, followerReplica := c.leader.service.findReplica(testShard), follower.service.findReplica(testShard)
	for _, r := range []*replica{leaderReplica, followerReplica} {
		for key, f := range r.feeds {
			f.sentBytes = int(key.id)
		}
		r.sentBytes = 100 * int(r.loop.Tuning.Feeds.ShedRate)
	}
	c.RunFor(3 * tickInterval)
	require.Len(t, leaderReplica.feeds, 2)
	require.NotContains(t, leaderReplica.feeds, feedKey{clientNode, 2})
	require.Len(t, followerReplica.feeds, 1)
}

func TestBusyFeedLeavesACongestedConnection(t *testing.T) {
	c := startCluster(t)
	require.Equal(t, wire.StatusOK, c.sendSubscribe(c.leader, wire.Subscribe{Feed: 1, IsOptional: true}))
	writeValues := func(size int) wire.Status {
		for range 8 {
			request := c.newPutRequest()
			request.Value = payload.AddChecksum(testKey, make([]byte, size))
			c.callNode(c.leader, request)
			c.RunFor(tickInterval / 2)
		}
		return c.getLastUpdate().Status
	}
	require.Equal(t, wire.StatusOK, writeValues(100<<10))
	c.leader.UnsentBytes = 1 << 20
	c.RunFor(2 * tickInterval)
	require.Equal(t, wire.StatusOK, writeValues(100), "a quiet feed is not the cause")
	require.Equal(t, wire.StatusBusy, writeValues(100<<10))
}

func TestReplicaAcceptsFeedsOnlyEarlyInAnElection(t *testing.T) {
	c := startCluster(t)
	follower := c.followers[0]
	c.RunFor(tickInterval)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return to != follower.Loop.ID || from == clientNode }
	c.waitUntil("the follower has no leader", func() bool { return !follower.service.findReplica(testShard).isCurrent() })
	require.Equal(t, wire.StatusOK, c.openFeed(follower, 1))
	c.RunFor(maxElectionTime)
	require.Equal(t, wire.StatusBusy, c.openFeed(follower, 2))
}

// Each gap makes a gateway read the store for every topic of the feed.
func TestOmittedEventsLeaveAGapOnlyInTheFeedsOfTheirKeys(t *testing.T) {
	const keyCount, valueSize = 16, 1 << 20
	c := startCluster(t)
	node := c.followers[0]
	newRequest := func(index int, mutation wire.Mutation) *wire.WriteRequest {
		request := c.newPutRequest()
		request.Key, request.Mutation, request.OldestAttempt = fmt.Sprint(testKey, index), mutation, 1
		return request
	}
	for index := range keyCount {
		request := newRequest(index, wire.MutationPut)
		request.Value = payload.AddChecksum(request.Key, make([]byte, valueSize))
		c.callNode(c.leader, request)
	}
	c.RunFor(time.Second)
	c.client.Run(func() {
		c.client.Loop.Notify(node.Loop.ID, &wire.Subscribe{Target: testTarget, Feed: 2, Span: keyspace.NewKeySpan(testKey)})
	})
	require.Equal(t, wire.StatusOK, c.openFeed(node, 1))
	c.client.Run(func() {
		for index := range keyCount {
			c.client.Loop.Call(c.leader.Loop.ID, newRequest(index, wire.MutationDelete), testTimeout, func(wire.Message, error) {})
		}
	})
	c.RunFor(2 * time.Second)
	hasGap, through := map[uint64]bool{}, map[uint64]domain.Revision{}
	for _, update := range c.updates {
		previous, hasStarted := through[update.Feed]
		hasGap[update.Feed], through[update.Feed] = hasGap[update.Feed] || (hasStarted && update.After > previous), update.Through
	}
	require.Equal(t, map[uint64]bool{1: true, 2: false}, hasGap)
}
