package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	manyPartCount        = 64
	manyPartsBufferBytes = 512 << 10
)

// newModelWithManyParts has one event in each of manyPartCount namespaces, four times over.
func newModelWithManyParts(t *testing.T) (m *model, revisions []domain.Revision) {
	m = newModel(t, 1, Options{BufferBytes: manyPartsBufferBytes})
	for namespace := range manyPartCount {
		m.routing = m.routing.Assign(getNamespaceSpan(namespace), domain.ShardID(1+namespace%modelShardCount))
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
	for index := range 4 * manyPartCount {
		revisions = append(revisions, m.put(index%manyPartCount))
	}
	m.RunFor(settleTime)
	return m, revisions
}

func (m *model) requireBoundedSources() {
	sourceCount := 0
	for _, t := range m.hub.topics {
		sourceCount += len(t.sources)
	}
	require.Less(m.t, sourceCount*512, 3*manyPartsBufferBytes)
}

func TestResumedWatchesOfManyPartsShareTheirReplays(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	c := m.openClient()
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(revisions)) {
		c.create(Request{Span: keyspace.NewPrefixSpan("/registry/pods/"), StartRevision: revisions[index]})
		m.requireBoundedSources()
	}
	empty := c.create(Request{Span: keyspace.Span{Start: "b", End: "a"}, StartRevision: 1})
	m.RunFor(10 * time.Second)
	c.requireComplete()
	for _, w := range c.watches {
		require.Equal(t, w == empty, w.isCanceled, w.cancelReason)
	}
	m.gateway.Run(c.stream.Close)
	m.RunFor(time.Second)
	require.Zero(t, m.hub.excessSourceBytes)
}

func TestDistinctWatchesOfManyPartsAreRefusedAtTheLimit(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	c := m.openClient()
	var last *clientWatch
	for index := range 100 {
		last = c.create(Request{Span: keyspace.Span{Start: fmt.Sprint("/registry/a", index), End: "/registry/z"}, StartRevision: revisions[len(revisions)-1]})
	}
	narrow := c.create(Request{Span: getNamespaceSpan(1), StartRevision: revisions[0]})
	m.RunFor(10 * time.Second)
	m.requireBoundedSources()
	require.Contains(t, last.cancelReason, "many parts")
	require.Equal(t, 4, narrow.eventCount)
	c.requireComplete()
}

func TestStreamKeepsNoCapacityForCanceledWatches(t *testing.T) {
	const watchCount = 2000
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for range watchCount {
		c.create(Request{Span: getNamespaceSpan(1), StartRevision: 1})
	}
	for id := range int64(watchCount - 1) {
		m.gateway.Run(func() { c.stream.Cancel(id) })
	}
	m.put(1)
	m.RunFor(settleTime)
	require.LessOrEqual(t, cap(c.stream.watchers), 8)
	require.Len(t, c.stream.watchersByID, 1)
	require.Equal(t, 1, c.watches[watchCount-1].eventCount)
}
