package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

func TestWatchFromAClusterThatWasAheadExpires(t *testing.T) {
	const floor, replacedRevision = 1000, 1 << 17
	m := newModel(t, 1, Options{})
	c := m.openClient()
	before := c.create(Request{Span: typeSpan, StartRevision: replacedRevision})
	m.RunFor(settleTime)
	require.Zero(t, before.compactRevision, "a new cluster has replaced none")
	m.revision = floor
	m.updateState(func(state *cluster.State) { state.HistoryFloor = floor })
	after := c.create(Request{Span: typeSpan, StartRevision: replacedRevision})
	nearFuture := c.create(Request{Span: typeSpan, StartRevision: floor + 100})
	m.RunFor(settleTime)
	require.Greater(t, int(before.compactRevision), replacedRevision)
	require.Greater(t, int(after.compactRevision), replacedRevision)
	require.Zero(t, nearFuture.compactRevision)

	m.revision = 1 << 30 // Only another gateway has seen this revision.
	current := c.create(Request{Span: typeSpan, StartRevision: m.revision + 1})
	m.RunFor(settleTime)
	require.Zero(t, current.compactRevision)
}
