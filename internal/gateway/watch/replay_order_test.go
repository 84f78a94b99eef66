package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The recent watch needs more than LongReplayBytes. The old one ends after about 30 s at the first ratio, and 100 s at the second.
func TestRecentReplayIsNotPostponedForAMuchOlderOne(t *testing.T) {
	const recentLagSeconds = 5
	for capacityRatio, timeout := range map[float64]time.Duration{4: 8 * time.Second, 2: 50 * time.Second} {
		m := newResumeModel(t, 1, capacityRatio, 100*time.Second)
		old := m.resumeWatches(1, "oldest first", false, 5*time.Second)
		recent := m.openClient()
		m.knownRevision = m.revision
		recent.create(Request{Span: m.spans[0], StartRevision: m.events[len(m.events)-recentLagSeconds*resumeWriteRate].Current.ModRevision})
		m.writeFor(timeout)
		require.Equal(t, 1, m.countCurrentWatches(recent), "capacityRatio %v", capacityRatio)
		m.writeFor(3 * timeout)
		require.Equal(t, 1, m.countCurrentWatches(old), "capacityRatio %v", capacityRatio)
	}
}
