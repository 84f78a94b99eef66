package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The shards read history at four times the write rate, so one pass over 9 s of it catches up in 3 s.
func TestWatchesFromDifferentRevisionsCatchUp(t *testing.T) {
	const watchCount, lagSeconds, writeRate = 40, 9, 1000
	for _, spreadSeconds := range []int{0, lagSeconds} {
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
		for index, w := range c.watches {
			require.LessOrEqual(t, len(m.events)-startIndexes[index]-w.eventCount, writeRate, "watch %d, spread of %d s", index, spreadSeconds)
		}
	}
}

// resumeModel writes pods with long names at resumeWriteRate to each of its spans, which are all on shard 1.
type resumeModel struct {
	*model
	spans []keyspace.Span
}

const resumeWriteRate, resumeNodeCount = 100, 4

// newResumeModel returns a model that has been written for lag. Its shards read history at capacityRatio times the write rate of
// one span, and its memory holds so few events that a replay also has to read those that are written while it runs.
func newResumeModel(t *testing.T, spanCount int, capacityRatio float64, lag time.Duration) *resumeModel {
	m := &resumeModel{model: newModel(t, 1, Options{BufferBytes: 8 << 20, CatchUpBytesPerSecond: 1 << 40})}
	m.value, m.eventReadTime = make([]byte, busyValueSize), time.Duration(float64(time.Second)/resumeWriteRate/capacityRatio)
	for index := range spanCount {
		m.spans = append(m.spans, getNamespaceSpan(100+index))
	}
	m.writeFor(lag)
	m.knownRevision = m.revision
	return m
}

func (m *resumeModel) writeFor(duration time.Duration) {
	for range duration * resumeWriteRate / time.Second {
		for _, span := range m.spans {
			value := encodePod(m.Random.IntN(resumeNodeCount), 0)
			m.commitEvents(domain.Event{Current: domain.KeyValue{Key: span.Start + string(m.value), Version: 1, Value: value}})
		}
		m.RunFor(time.Second / resumeWriteRate)
	}
}

// countCurrentWatches counts the watches that lack no event that is older than a second.
func (m *resumeModel) countCurrentWatches(c *client) (currentCount int) {
	revision := m.events[len(m.events)-resumeWriteRate*len(m.spans)].Current.ModRevision
	for _, w := range c.watches {
		if !w.isCanceled && len(c.selectExpected(w, revision)) == 0 {
			currentCount++
		}
	}
	return currentCount
}

// resumeWatches starts watchCount watches of each span, one in each interval, at revisions that are spread over the history.
func (m *resumeModel) resumeWatches(watchCount int, order string, isHinted bool, interval time.Duration) *client {
	c, starts := m.openClient(), make([]domain.Revision, watchCount)
	for index := range starts {
		starts[index] = m.events[index*len(m.events)/watchCount].Current.ModRevision
	}
	switch order {
	case "newest first":
		slices.Reverse(starts)
	case "shuffled":
		m.Random.Shuffle(watchCount, func(a, b int) { starts[a], starts[b] = starts[b], starts[a] })
	}
	for index, start := range starts {
		for _, span := range m.spans {
			request := Request{Span: span, StartRevision: start}
			if isHinted {
				request.Hint = newNodeHint(index % resumeNodeCount)
			}
			c.create(request)
		}
		m.writeFor(interval)
	}
	return c
}

// One pass needs lag / (capacityRatio - 1), and two passes that share the capacity never end.
func TestWatchesOfOneSpanCatchUpWithLittleSpareCapacity(t *testing.T) {
	const watchCount, lag, capacityRatio = 20, 10 * time.Second, 1.25
	for _, order := range []string{"oldest first", "newest first", "shuffled"} {
		for _, isHinted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isHinted %t", order, isHinted), func(t *testing.T) {
				m := newResumeModel(t, 1, capacityRatio, lag)
				c := m.resumeWatches(watchCount, order, isHinted, 50*time.Millisecond)
				m.writeFor(7 * lag)
				require.Equal(t, watchCount, m.countCurrentWatches(c))
			})
		}
	}
}

// The capacity is barely above the write rate of all spans, or below it. Equal shares are then slower than the writes.
func TestWatchesOfManySpansCatchUpInTurn(t *testing.T) {
	const spanCount, watchCount, lag = 4, 4, 5 * time.Second
	for capacityRatio, timeout := range map[float64]time.Duration{1.05 * spanCount: 25 * time.Second, 0.75 * spanCount: 60 * time.Second} {
		for _, isHinted := range []bool{false, true} {
			t.Run(fmt.Sprintf("capacityRatio %.1f, isHinted %t", capacityRatio, isHinted), func(t *testing.T) {
				m := newResumeModel(t, spanCount, capacityRatio, lag)
				c := m.resumeWatches(watchCount, "shuffled", isHinted, 50*time.Millisecond)
				m.writeFor(timeout)
				require.Equal(t, spanCount*watchCount, m.countCurrentWatches(c))
			})
		}
	}
}

func TestResumedWatchesReadHistoryOnce(t *testing.T) {
	const watchCount, lag = 50, 20 * time.Second
	for _, order := range []string{"oldest first", "newest first", "shuffled"} {
		m := newResumeModel(t, 1, 10, lag)
		c := m.resumeWatches(watchCount, order, true, 0)
		m.writeFor(lag / 5)
		require.Equal(t, watchCount, m.countCurrentWatches(c), order)
		require.Less(t, m.readEventCount, len(m.events)*5/4, order)
	}
}

func TestSlowClientDelaysNoWatchOfItsReplay(t *testing.T) {
	const lag = 30 * time.Second
	for _, readInterval := range []time.Duration{time.Hour, time.Second} {
		m := newResumeModel(t, 1, 10, lag)
		slow := m.openClient()
		slow.setPaused(true)
		m.gateway.Run(func() {
			m.gateway.Loop.RunEvery(readInterval, func() {
				slow.stream.Acknowledge(slow.unreadBytes)
				slow.unreadBytes = 0
			})
		})
		slow.create(Request{Span: m.spans[0], StartRevision: 1})
		c := m.resumeWatches(10, "oldest first", true, 0)
		m.writeFor(lag / 6)
		require.Equal(t, 10, m.countCurrentWatches(c), "readInterval %v", readInterval)
		slow.setPaused(false)
		m.writeFor(lag / 5)
		require.Equal(t, 1, m.countCurrentWatches(slow), "readInterval %v", readInterval)
	}
}

func TestRecentWatchDoesNotWaitForALongReplay(t *testing.T) {
	m := newResumeModel(t, 1, 4, time.Minute)
	m.resumeWatches(1, "oldest first", false, time.Second)
	c := m.openClient()
	c.create(Request{Span: m.spans[0], StartRevision: m.events[len(m.events)-3*resumeWriteRate/2].Current.ModRevision})
	m.writeFor(3 * time.Second)
	require.Equal(t, 1, m.countCurrentWatches(c))
}

func TestSeriesOfOldWatchesStarvesNoReplay(t *testing.T) {
	const lag = 20 * time.Second
	m := newResumeModel(t, 1, 4, lag)
	c := m.resumeWatches(1, "oldest first", true, time.Second)
	for range 60 {
		other := m.resumeWatches(1, "oldest first", true, time.Second)
		m.gateway.Run(other.stream.Close)
	}
	require.Equal(t, 1, m.countCurrentWatches(c))
}

// The writes of another span make the lags similar in revisions, although the recent watches need few events.
func TestWatchesWithLittleHistoryDoNotWaitForAnOldPass(t *testing.T) {
	const recentCount = 20
	m := newResumeModel(t, 1, 12, 3*time.Minute)
	m.gateway.Loop.Tuning.Watches.LongReplayBytes = 512 << 10
	span, bulkCount := m.spans[0], len(m.events)
	for range recentCount {
		m.writeFor(time.Second / resumeWriteRate)
	}
	m.spans = []keyspace.Span{getNamespaceSpan(101)}
	m.writeFor(time.Minute)
	m.knownRevision = m.revision
	old, recent := m.openClient(), m.openClient()
	for index := 0; index < bulkCount*2/3; index += bulkCount / recentCount {
		old.create(Request{Span: span, StartRevision: m.events[index].Current.ModRevision, Hint: newNodeHint(0)})
	}
	m.RunFor(time.Second)
	for _, event := range m.events[bulkCount:][:recentCount] {
		recent.create(Request{Span: span, StartRevision: event.Current.ModRevision})
	}
	m.RunFor(7 * time.Second)
	recent.requireComplete()
	require.Less(t, m.readEventCount, bulkCount*2/3)
}

// The recent watches lack 4 to 12 times LongReplayBytes, so the first probe of each proves long.
func TestWatchesWithModerateHistoryDoNotWaitForAnOldPass(t *testing.T) {
	m := newResumeModel(t, 1, 12, 8*time.Minute)
	m.gateway.Loop.Tuning.Watches.LongReplayBytes = 512 << 10
	span, bulkCount := m.spans[0], len(m.events)
	m.spans = []keyspace.Span{getNamespaceSpan(101)}
	m.revision += domain.Revision(bulkCount)
	m.writeFor(time.Second)
	m.knownRevision = m.revision
	m.openClient().create(Request{Span: span, StartRevision: 1, Hint: newNodeHint(0)})
	m.RunFor(100 * time.Millisecond)
	recent := m.openClient()
	for _, eventCount := range []int{600, 400, 200} {
		recent.create(Request{Span: span, StartRevision: m.events[bulkCount-eventCount].Current.ModRevision})
	}
	m.RunFor(25 * time.Second)
	recent.requireComplete()
	require.Less(t, m.readEventCount, bulkCount*2/3)
}

// The pass of the recent watch waits for an earlier replay of another span on its shard.
func TestWatchWithLittleHistoryDoesNotWaitForAPostponedPass(t *testing.T) {
	m := newResumeModel(t, 2, 12, 3*time.Minute)
	m.gateway.Loop.Tuning.Watches.LongReplayBytes = 512 << 10
	spans, bulkCount := m.spans, len(m.events)
	m.revision += domain.Revision(bulkCount)
	m.knownRevision = m.put(1)
	for _, span := range spans {
		m.openClient().create(Request{Span: span, StartRevision: 1, Hint: newNodeHint(0)})
		m.RunFor(time.Second)
	}
	require.True(t, m.hub.topicsBySpan[spans[1]][0].replay.isPostponed)
	recent := m.openClient()
	recent.create(Request{Span: spans[1], StartRevision: m.events[bulkCount-20].Current.ModRevision})
	m.RunFor(5 * time.Second)
	recent.requireComplete()
	require.Less(t, m.readEventCount, bulkCount/3)
}

// The first span is written faster than the shard reads its history.
func TestReplayThatCannotCatchUpYieldsItsShard(t *testing.T) {
	m := newResumeModel(t, 2, 2, 5*time.Second)
	quietSpan := m.spans[1]
	m.spans = append(m.spans, m.spans[0], m.spans[0])
	m.openClient().create(Request{Span: m.spans[0], StartRevision: 1})
	m.writeFor(time.Second)
	c := m.openClient()
	c.create(Request{Span: quietSpan, StartRevision: 1})
	m.writeFor(50 * time.Second)
	require.Equal(t, 1, m.countCurrentWatches(c))
}

func TestLongReplayOfADeadShardReservesNoOtherShard(t *testing.T) {
	m := newResumeModel(t, 1, 4, 20*time.Second)
	m.put(2)
	m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	m.writeFor(2 * time.Second)
	m.shards[2].isDown = true
	c := m.resumeWatches(1, "oldest first", false, 0)
	m.writeFor(16 * time.Second)
	require.Equal(t, 1, m.countCurrentWatches(c))
}

// The shard could read all replays in 2 s, and the slow clients need 15 s.
func TestReplaysOfSlowClientsLeaveTheShardToTheNextOne(t *testing.T) {
	const slowCount, eventCount = 16, 4000
	m := newModel(t, 1, Options{BufferBytes: 128 << 20, CatchUpBytesPerSecond: 1 << 40})
	m.value, m.eventReadTime = make([]byte, 8<<10), 2*time.Second/(slowCount*eventCount)
	for index := range (slowCount + 1) * eventCount {
		m.commit(false, getNamespacePrefix(100+index%(slowCount+1))+"a")
	}
	m.knownRevision = m.revision
	var slowWatches []*clientWatch
	for index := range slowCount {
		slow := m.openClient()
		slow.setPaused(true)
		m.gateway.Run(func() {
			m.gateway.Loop.RunEvery(100*time.Millisecond, func() {
				size := min(slow.unreadBytes, int64(eventCount*len(m.value)/150))
				slow.unreadBytes -= size
				slow.stream.Acknowledge(size)
			})
		})
		slowWatches = append(slowWatches, slow.create(Request{Span: getNamespaceSpan(100 + index), StartRevision: 1}))
	}
	m.RunFor(time.Second)
	w := m.openClient().create(Request{Span: getNamespaceSpan(100 + slowCount), StartRevision: 1})
	m.RunFor(3 * time.Second)
	require.Equal(t, eventCount, w.eventCount)
	for index, slow := range slowWatches {
		require.Greater(t, slow.eventCount, eventCount*4/15, "events of slow watch %d after 4 s", index)
	}
}
