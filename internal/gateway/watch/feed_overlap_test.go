package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A replica sends an event once for each feed that contains its key.
func TestOverlappingWatchesShareFewFeeds(t *testing.T) {
	const watchCount = 100
	for name, formats := range map[string][2]string{
		"shifted":       {"/registry/pods/n1/%03d", "/registry/pods/n1/z%03d"},
		"growing":       {"/registry/pods/n1/%T", "/registry/pods/n1/z%03d"},
		"several types": {"/registry/a%03d", "/registry/pods/n1/z%03d"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, Options{})
			m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
			c, key := m.openClient(), getNamespacePrefix(1)+"k"
			for index := range watchCount {
				c.create(Request{Span: keyspace.Span{Start: fmt.Sprintf(formats[0], index), End: fmt.Sprintf(formats[1], index)}})
			}
			m.RunFor(settleTime)
			require.LessOrEqual(t, len(m.hub.feedIndex.appendMatches(nil, key)), 8)
			m.commit(false, key)
			m.RunFor(2 * replacementDelay)
			lastFeedID := m.hub.lastFeedID
			m.RunFor(2 * replacementDelay)
			require.Equal(t, lastFeedID, m.hub.lastFeedID, "the feeds have not settled")
			m.moveNamespace(1, 2, settleTime)
			m.commit(false, key)
			m.RunFor(replacementDelay)
			c.requireComplete()
		})
	}
}
