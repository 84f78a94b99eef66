package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestActiveFeedMovesToTheLeaderWithoutAGap(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	busy := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1})
	m.RunFor(settleTime)
	readCount := m.hub.GetStatistics().HistoryReads
	m.putEachMillisecond(2, 1, time.Second)
	m.RunFor(settleTime)
	require.Equal(t, 1000, busy.eventCount)
	require.Equal(t, readCount, m.hub.GetStatistics().HistoryReads)
	require.Len(t, m.shards[2].feeds, 1)
	require.EqualValues(t, 2+leaderNodeOffset, m.shards[2].feeds[0].node.Loop.ID)
	require.EqualValues(t, 3, m.shards[3].feeds[0].node.Loop.ID, "an idle feed stays")
}

func TestFeedLeavesASlowNodeWithoutAGap(t *testing.T) {
	m := newModel(t, 1, Options{})
	w := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.putEachMillisecond(2, 1, time.Second)
	require.EqualValues(t, 2+leaderNodeOffset, m.hub.feeds[0].node)
	readCount, state := m.hub.GetStatistics().HistoryReads, *m.view.GetState()
	state.Version, state.Nodes = state.Version+1, []cluster.Node{{ID: 2 + leaderNodeOffset, SlowResource: cluster.ResourceDisk}}
	m.gateway.Run(func() { m.view.Publish(&state) })
	for range 1 + sourceSwitchInterval/time.Second {
		m.putEachMillisecond(2, 1, time.Second)
		require.EqualValues(t, 2, m.hub.feeds[0].node)
	}
	m.RunFor(settleTime)
	require.Equal(t, len(m.events), w.eventCount)
	require.Equal(t, readCount, m.hub.GetStatistics().HistoryReads)
}

func TestUnreachableLeaderDelaysNoEvent(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.Filter = func(_, to domain.NodeID, _ wire.Message) bool { return to != 2+leaderNodeOffset }
	w := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	for index := range 100 {
		m.put(2)
		m.RunFor(settleTime)
		require.Equal(t, index+1, w.eventCount)
	}
}

func TestSourceSwitchCountsAsOneFeed(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.Filter = func(_, to domain.NodeID, _ wire.Message) bool { return to != 2+leaderNodeOffset }
	m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(settleTime)
	m.put(2)
	require.True(t, m.RunUntil(time.Second, func() bool { return m.hub.feeds[0].sourceSwitch != nil }))
	require.Equal(t, 1, m.hub.GetStatistics().Feeds)
}
