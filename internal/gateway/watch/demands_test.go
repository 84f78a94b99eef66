package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func newModelWithManyShards(t *testing.T) *model {
	const firstShard, shardCount = 200, 60
	m := newModel(t, 1, Options{})
	for index := range domain.ShardID(shardCount) {
		id := firstShard + index + index/leaderNodeOffset*leaderNodeOffset // leaves the leaders' node IDs free
		m.routing = m.routing.Assign(keyspace.NewPrefixSpan(fmt.Sprintf("%sm%d/", typeSpan.Start, id)), id)
		m.startShard(id)
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
	return m
}

func TestBusyTopicSendsNoDemandsToShardsWithoutWrites(t *testing.T) {
	m := newModelWithManyShards(t)
	m.hub.bounds.reader = m
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	m.putEachMillisecond(2, 1, time.Second)
	demandCount, fetchCount := m.hub.GetStatistics().Demands, m.fetchCount
	m.putEachMillisecond(2, 1, time.Second)
	m.putEachMillisecond(3, 1, time.Second)
	require.Equal(t, demandCount, m.hub.GetStatistics().Demands)
	require.Less(t, m.fetchCount-fetchCount, int(2*time.Second/minDemandInterval))
	require.Greater(t, w.eventCount, len(m.events)-20)
}

func TestBoundDelaysEventsBehindAnUnreportedWrite(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.hub.bounds.reader = m
	c := m.openClient()
	w := c.create(Request{Span: typeSpan, StartRevision: 1})
	m.putEachMillisecond(2, 1, time.Second)
	m.RunFor(settleTime)
	m.Filter = func(from, _ domain.NodeID, _ wire.Message) bool { return from%leaderNodeOffset != 3 }
	m.put(3)
	m.put(2)
	m.RunFor(100 * time.Millisecond)
	require.Equal(t, len(m.events)-2, w.eventCount)
	m.Filter = nil
	m.RunFor(time.Second)
	c.requireComplete()
}

func TestBusyTopicOnManyNodesReceivesABoundedRateOfUpdates(t *testing.T) {
	m := newModelWithManyShards(t)
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	m.putEachMillisecond(2, 1, time.Second)
	updateCount := 0
	m.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
		if to == gatewayNodeID {
			updateCount++
		}
		return true
	}
	m.putEachMillisecond(2, 1, time.Second)
	require.Less(t, updateCount, 3*int(time.Second/demandSpacing))
	require.Greater(t, w.eventCount, len(m.events)-100)
	m.RunFor(time.Second)
	require.Equal(t, len(m.events), w.eventCount)
}
