package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestTopicThatLeavesItsIdleStateDuringMaintenanceLeavesItsSpan(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	m.addDefaultIndexes()
	many, single, padding := m.openClient(), m.openClient(), strings.Repeat("k", 4000)
	for index := range maxVisitsPerStep {
		many.create(Request{Span: keyspace.NewKeySpan(fmt.Sprint(getNamespacePrefix(1), index, padding[:max(4000-index, 0)]))})
	}
	m.commitChange(2, nil, encodePod(0, 0))
	m.RunFor(time.Second)
	single.create(Request{Span: typeSpan})
	m.RunFor(time.Second)

	// The indexed replay ends while its watcher waits, as it does for a pace timer or an unread response.
	resumed := m.openClient()
	m.readDelay = 100 * time.Millisecond
	resumed.create(Request{Span: typeSpan, Hint: newNodeHint(0), StartRevision: m.revision})
	w := resumed.stream.watchers[0]
	require.True(t, w.topic.isIndexedReplay())
	m.gateway.Run(func() { w.state, w.pace.timer = statePaced, m.hub.loop.RunAfter(time.Hour, w.resume) })
	m.RunFor(time.Second)
	m.commitChange(2, nil, encodePod(1, 0))
	m.RunFor(5 * logRetention)
	require.True(t, m.hub.topicsBySpan[typeSpan][0].isIdle)

	// The maintenance timer precedes the merge.
	m.gateway.Run(func() {
		many.stream.Close()
		single.stream.Close()
		w.pace.timer.Stop()
		w.resume()
		m.hub.runMaintenance()
	})
	position := m.revision
	m.RunFor(time.Second)
	m.gateway.Run(resumed.stream.Close)
	m.RunFor(time.Second)
	assert.Empty(t, m.hub.topics)
	assert.Zero(t, len(m.hub.topicsBySpan[typeSpan]), "closed topics that a watcher can select")

	later := m.openClient()
	later.create(Request{Span: typeSpan, StartRevision: position + 1})
	m.commitChange(2, nil, encodePod(2, 0))
	m.RunFor(time.Minute)
	assert.Equal(t, 1, later.watches[0].eventCount)
}
