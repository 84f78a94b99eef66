package watch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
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
		log, watchers := &m.hub.topics[0].log, m.hub.topics[0].watchers
		require.Len(t, watchers, 2)
		event := newSizedEvent(domain.Event{Current: domain.KeyValue{ModRevision: log.through + 1, Version: 1, Value: []byte("\x00k8s\x00")}})
		log.appendEvent(event)
		for _, w := range watchers {
			w.pace.isOverLimit = true
			w.waitForPace()
			require.True(t, w.pace.isProtobuf)
			event.event.Current.Value = nil // A second decoding would find no protobuf value.
		}
	})
}

func TestFilterDoesNotVisitDiscardedEvents(t *testing.T) {
	for _, skipsPuts := range []bool{false, true} {
		w := &watcher{Request: Request{SkipsPuts: skipsPuts, SkipsDeletes: !skipsPuts}, topic: &topic{}}
		log := &w.topic.log
		for index := range 12 {
			log.appendEvent(newSizedEvent(domain.Event{Current: domain.KeyValue{ModRevision: domain.Revision(1 + index/2), Version: int64(index % 2)}}))
		}
		log.trimToOffset(1)
		require.Len(t, slices.Concat(log.puts, log.deletes), 10)
		for index, event := range log.events {
			if index > 2 && index < 7 && event.Current.IsLive() == skipsPuts {
				log.events[index] = nil // A visit would panic.
			}
		}
		var revisions []domain.Revision
		for _, event := range w.filterEvents(log.events[2:8]) {
			require.NotEqual(t, skipsPuts, event.Current.IsLive())
			revisions = append(revisions, event.Current.ModRevision)
		}
		require.Equal(t, []domain.Revision{3, 4, 5}, revisions)
		w.SkipsPuts, w.SkipsDeletes = true, true
		require.Empty(t, w.filterEvents(log.events[2:8]))
	}
}
