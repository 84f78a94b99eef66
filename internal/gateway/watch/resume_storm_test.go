package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// checkResumedWatches resumes watches, newest first, from revisions that are spread over spreadSeconds. The shards
// read history at four times the write rate, so one pass over 9 s of it catches up in 3 s.
func checkResumedWatches(t *testing.T, spreadSeconds int) error {
	const watchCount, lagSeconds, writeRate = 40, 9, 1000
	m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 40})
	m.eventReadTime = time.Second / (4 * writeRate)
	m.putEachMillisecond(2, writeRate/1000, lagSeconds*time.Second)
	c, historyLength := m.openClient(), len(m.events)
	startIndexes := make([]int, watchCount)
	for index := range startIndexes {
		startIndexes[index] = (watchCount - 1 - index) * spreadSeconds * writeRate / watchCount
		c.create(Request{Span: typeSpan, StartRevision: m.events[startIndexes[index]].Current.ModRevision})
	}
	m.putEachMillisecond(2, writeRate/1000, lagSeconds*time.Second)
	require.Len(t, m.events, 2*historyLength)
	laggingCount := 0
	for index, w := range c.watches {
		if len(m.events)-startIndexes[index]-w.eventCount > writeRate {
			laggingCount++
		}
	}
	if laggingCount > 0 {
		return fmt.Errorf("%d of %d watches lag by over 1 s after %d s", laggingCount, watchCount, lagSeconds)
	}
	return nil
}

func TestKnownIssueWatchesFromDifferentRevisionsDoNotCatchUp(t *testing.T) {
	require.NoError(t, checkResumedWatches(t, 0))
	knownissue.ExpectFailure(t, checkResumedWatches(t, 9), "watches lag")
}
