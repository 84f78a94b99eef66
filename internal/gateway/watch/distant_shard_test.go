package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// newDistantModel returns a model with a round trip of 1.2 s to shard 2.
func newDistantModel(t *testing.T, options Options) *model {
	const roundTrip = 1200 * time.Millisecond
	m := newModel(t, 1, options)
	m.updateState(func(state *cluster.State) {
		state.Shards = []cluster.Shard{{ID: 2, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 2)}}}}
	})
	m.readDelay, m.gateway.Loop.GetPath(2).RoundTrip = roundTrip, roundTrip
	m.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return roundTrip / 2 }
	return m
}

func TestSuspendedWatchOfADistantShardCatchesUp(t *testing.T) {
	m := newDistantModel(t, Options{BufferBytes: 64 << 20})
	m.value = make([]byte, 4000)
	w := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.putEachMillisecond(2, 1, 3*time.Second)
	m.gateway.Run(m.hub.topics[0].evictEvents)
	m.putEachMillisecond(2, 1, 30*time.Second)
	require.Less(t, len(m.events)-w.eventCount, 1000, "the watch is over 1 s behind")
}

func TestReplayKeepsItsReadAheadAcrossAMove(t *testing.T) {
	m := newDistantModel(t, Options{})
	m.value = make([]byte, 4000)
	m.putEachMillisecond(2, 1, 10*time.Second)
	c := m.openClient()
	w := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount > 0 }))
	m.moveNamespace(2, 3, 0)
	m.RunFor(m.readDelay * 5 / 2)
	require.Greater(t, w.eventCount, 500, "events after the subscription and one round of reads")
	m.RunFor(time.Minute)
	c.requireComplete()
}

func TestFeedOfADistantShardOutlastsADelayOfTwoRoundTrips(t *testing.T) {
	m := newDistantModel(t, Options{})
	m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(5 * time.Second)
	feedID := m.hub.lastFeedID
	m.Filter = func(_, to domain.NodeID, _ wire.Message) bool { return to != gatewayNodeID }
	m.RunFor(2 * m.readDelay)
	require.Equal(t, feedID, m.hub.lastFeedID)
}
