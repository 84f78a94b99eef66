package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

func TestDisconnectMovesAtMostOneWaiter(t *testing.T) {
	const watchCount = 100
	m := newModel(t, 1, Options{})
	c := m.openClient()
	c.create(Request{Span: getNamespaceSpan(2)})
	for index := range watchCount - 1 {
		c.create(Request{Span: keyspace.NewKeySpan(fmt.Sprint(getNamespacePrefix(2), index))})
	}
	m.RunFor(settleTime)
	m.gateway.Run(func() {
		f := m.hub.feeds[0]
		sources := slices.Clone(f.sources)
		require.Len(t, sources, watchCount)
		for _, s := range sources {
			s.awaitUpdate()
		}
		for removedCount, s := range sources {
			previous, movedCount := slices.Clone(f.waiters), 0
			s.disconnect()
			for index, waiter := range f.waiters {
				require.True(t, waiter.isWaiting)
				if waiter != previous[index] {
					movedCount++
				}
			}
			require.Len(t, f.waiters, watchCount-removedCount-1)
			require.LessOrEqual(t, movedCount, 1)
		}
	})
}

func TestPacedWatchersDecodeTheLastEventOnce(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for range 2 {
		c.create(Request{Span: getNamespaceSpan(2), SkipsPuts: true})
	}
	m.RunFor(settleTime)
	m.gateway.Run(func() {
		log, watchers := &m.hub.topics[0].Log, m.hub.topics[0].watchers
		require.Len(t, watchers, 2)
		event := merge.NewEvent(domain.Event{Current: domain.KeyValue{ModRevision: log.Through + 1, Version: 1, Value: []byte("\x00k8s\x00")}})
		log.AppendEvent(event)
		for _, w := range watchers {
			w.pace.isOverLimit = true
			w.waitForPace()
			require.True(t, w.pace.isProtobuf)
			event.Shared.Current.Value = nil // A second decoding would find no protobuf value.
		}
	})
}

func TestMaintenanceSkipsIdleTopicsAndClosesThemInSteps(t *testing.T) {
	const watchCount = 2*maxVisitsPerStep + 1
	m := newModel(t, 1, Options{})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	c, padding := m.openClient(), strings.Repeat("k", 4000) // Long keys widen the feed, which keeps the model fast.
	formatKey := func(index int) string { return fmt.Sprint(getNamespacePrefix(1), index, padding[:max(4000-index, 0)]) }
	for index := range watchCount {
		c.create(Request{Span: keyspace.NewKeySpan(formatKey(index))})
	}
	m.RunFor(time.Second)
	require.Empty(t, m.hub.listActiveTopics())
	m.commit(false, formatKey(7))
	m.RunFor(settleTime)
	require.Len(t, m.hub.listActiveTopics(), 1)
	m.RunFor(4 * logRetention)
	require.Empty(t, m.hub.listActiveTopics())
	require.Equal(t, 1, c.watches[7].eventCount)
	m.commit(false, getNamespacePrefix(2)+"k")
	m.gateway.Run(func() {
		for _, w := range c.stream.watchers {
			w.awaitProgress(m.revision)
		}
		m.hub.mergeChangedTopics()
		require.Len(t, m.hub.changedTopics, watchCount-maxVisitsPerStep)
		require.Empty(t, m.hub.listActiveTopics(), "topics that only report progress")
	})
	m.RunFor(time.Second)
	require.Equal(t, m.revision, c.stream.watchers[watchCount-1].lastSentRevision)
	m.gateway.Run(func() {
		c.stream.Close()
		require.Equal(t, watchCount-maxVisitsPerStep, m.hub.statistics.Watches)
	})
	for _, remainingCount := range []int{maxVisitsPerStep + 1, 1, 0} {
		m.RunFor(maintenanceInterval)
		require.Len(t, m.hub.topics, remainingCount)
	}
	require.Zero(t, m.hub.unread.GetUsed()+m.hub.watchMemory.total.GetUsed())
}

func TestKnownIssueEventReachesAllItsWatchersInOneStep(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for range 2 * maxVisitsPerStep {
		c.create(Request{Span: getNamespaceSpan(1)})
	}
	m.RunFor(time.Second)
	var violation error
	sink := c.stream.sink
	c.stream.sink = func(responses []etcdwire.WatchResponse, size int64) {
		if sink(responses, size); len(responses) > maxVisitsPerStep {
			violation = fmt.Errorf("one step has served %d watchers", len(responses))
		}
	}
	m.putValues(1, 1, 1)
	m.RunFor(time.Second)
	c.requireComplete()
	knownissue.ExpectFailure(t, violation, "one step has served")
}
