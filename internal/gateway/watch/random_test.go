package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

const randomNamespaceCount = 6

func (m *model) drawRequest() Request {
	namespace := m.Random.IntN(randomNamespaceCount)
	spans := []keyspace.Span{
		typeSpan, {}, getNamespaceSpan(namespace), keyspace.NewKeySpan(getNamespacePrefix(namespace) + "a"),
		{Start: getNamespacePrefix(namespace), End: getNamespacePrefix(namespace + 2)},
	}
	starts := []domain.Revision{0, m.revision + 1, m.revision + 200, 1 + domain.Revision(m.Random.Int64N(int64(m.revision)))}
	return Request{
		Span: spans[m.Random.IntN(len(spans))], StartRevision: starts[m.Random.IntN(len(starts))],
		WithProgress: m.Random.IntN(4) == 0, SkipsPuts: m.Random.IntN(10) == 0, SkipsDeletes: m.Random.IntN(10) == 0,
	}
}

func (m *model) performRandomAction(clients []*client) {
	c := clients[m.Random.IntN(len(clients))]
	namespace := m.Random.IntN(randomNamespaceCount)
	shard := m.shards[domain.ShardID(1+m.Random.IntN(modelShardCount))]
	switch action := m.Random.IntN(1000); {
	case action < 700:
		keys := []string{getNamespacePrefix(namespace) + "a", getNamespacePrefix(namespace) + "b"}
		m.commit(m.Random.IntN(5) == 0, keys[:1+m.Random.IntN(2)]...)
	case action < 730:
		c.create(m.drawRequest())
	case action < 745 && len(c.watches) > 0:
		m.gateway.Run(func() { c.stream.Cancel(c.watches[m.Random.IntN(len(c.watches))].ID) })
	case action < 755:
		c.setPaused(!c.isPaused)
	case action < 760:
		m.moveNamespace(namespace, shard.id, m.DrawDuration(0, 50*time.Millisecond))
	case action < 762:
		shard.isDown = true
		m.Schedule(m.DrawDuration(0, 3*time.Second), func() { shard.isDown = false })
	case action < 764:
		m.updateState(func(state *cluster.State) { state.CompactRevision = max(state.CompactRevision, m.revision-500) })
	default:
		c.requestProgress()
	}
}

// runModelSeeds runs each seed twice. In the second run, even a feed with one source reads its own gaps.
func runModelSeeds(t *testing.T, seedCount uint64, getOptions func(seed uint64) Options, run func(t *testing.T, m *model, seed uint64)) {
	for seed := range seedCount {
		for _, sourcesPerRead := range []int{tuning.NewDefault().FeedGaps.SourcesPerRead, 1} {
			t.Run(fmt.Sprintf("seed %d with %d sources per read", seed, sourcesPerRead), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, seed, getOptions(seed))
				m.gateway.Loop.Tuning.FeedGaps.SourcesPerRead = sourcesPerRead
				run(t, m, seed)
			})
		}
	}
}

// The client checks every response. This test adds that nothing stays stuck or allocated.
func TestWatchesAreExactUnderRandomFaults(t *testing.T) {
	getOptions := func(seed uint64) Options {
		return Options{
			BufferBytes: 64 << 10 << (seed % 3 * 4), CatchUpBytesPerSecond: 256 << 10, CatchUpBurstBytes: 256 << 10,
			ProgressInterval: 300 * time.Millisecond,
		}
	}
	runModelSeeds(t, firstSeedWithBounds+6, getOptions, func(t *testing.T, m *model, seed uint64) {
		m.LossRate, m.DuplicationRate = 0.03*float64(seed%2), 0.03
		m.DelayRate, m.MaxDelay = 0.03*float64(seed%2), 30*time.Millisecond
		clients := []*client{m.openClient(), m.openClient(), m.openClient()}
		for range 2000 {
			m.performRandomAction(clients)
			m.RunFor(m.DrawDuration(0, 15*time.Millisecond))
		}
		for _, c := range clients {
			c.setPaused(false)
		}
		m.RunFor(30 * time.Second)
		require.Positive(t, m.hub.GetStatistics().DeliveredEvents)
		for _, c := range clients {
			c.requireComplete()
			for _, w := range c.watches {
				if w.compactRevision != 0 {
					require.NotEmpty(t, m.selectEvents(w.Span, w.position, w.compactRevision-1), "needless expiry")
				}
			}
			m.gateway.Run(c.stream.Close)
		}
		m.RunFor(time.Second)
		statistics := m.hub.GetStatistics()
		require.Equal(t, []int64{0, 0, 0}, []int64{statistics.BufferedBytes, statistics.UnmergedBytes, statistics.UnreadBytes})
		require.Equal(t, []int{0, 0, 0}, []int{statistics.Streams, statistics.Watches, statistics.Feeds})
		require.Zero(t, m.hub.urgentReads.activeBytes+m.hub.bulkReads.activeBytes)
		require.Zero(t, len(m.hub.urgentReads.slowShards)+len(m.hub.bulkReads.slowShards))
		require.Zero(t, len(m.hub.topics)+len(m.hub.topicsBySpan))
	})
}

// The events exceed the memory, so topics are evicted all the time. No progress response revives a silent watch.
func TestWatchesWithoutProgressAreExactUnderEvictions(t *testing.T) {
	getOptions := func(seed uint64) Options {
		return Options{BufferBytes: 2 << 20 << (seed % 3), CatchUpBytesPerSecond: 64 << 20}
	}
	runModelSeeds(t, 6, getOptions, func(t *testing.T, m *model, seed uint64) {
		m.LossRate, m.replyInterval = 0.03*float64(seed%2), time.Duration(seed%4)*time.Millisecond
		clients, value := []*client{m.openClient(), m.openClient(), m.openClient()}, make([]byte, 3<<20)
		for range 300 {
			c, shard := clients[m.Random.IntN(len(clients))], m.shards[domain.ShardID(1+m.Random.IntN(modelShardCount))]
			m.value = value[:len(value)>>m.Random.IntN(8)]
			switch namespace, action := m.Random.IntN(randomNamespaceCount), m.Random.IntN(100); {
			case action < 10:
				request := m.drawRequest()
				request.WithProgress = false
				c.create(request)
			case action < 14:
				c.setPaused(!c.isPaused)
			case action < 16:
				m.moveNamespace(namespace, shard.id, m.DrawDuration(0, 50*time.Millisecond))
			case action < 17:
				shard.isDown = true
				m.Schedule(m.DrawDuration(0, 6*time.Second), func() { shard.isDown = false })
			case action < 20:
				m.readDelay = time.Duration(m.Random.IntN(2)) * 2 * slowReadTimeout
			default:
				m.put(namespace)
			}
			m.RunFor(m.DrawDuration(0, 50*time.Millisecond))
		}
		m.readDelay = 0
		for _, c := range clients {
			c.setPaused(false)
		}
		m.RunFor(30 * time.Second)
		for _, c := range clients {
			c.requireComplete()
		}
		require.Zero(t, m.hub.GetStatistics().ExpiredWatches)
	})
}

// The sources of one or two topics reach the limit, so most replays are deferred.
func TestWatchesOfManyPartsAreExactUnderRandomFaults(t *testing.T) {
	getOptions := func(seed uint64) Options {
		return Options{BufferBytes: 32 << 10 << (seed % 3), CatchUpBytesPerSecond: 256 << 10, CatchUpBurstBytes: 256 << 10}
	}
	runModelSeeds(t, 4, getOptions, func(t *testing.T, m *model, seed uint64) {
		m.LossRate = 0.03 * float64(seed%2)
		m.splitType()
		clients := []*client{m.openClient(), m.openClient(), m.openClient()}
		for range 2000 {
			m.performRandomAction(clients)
			m.RunFor(m.DrawDuration(0, 15*time.Millisecond))
		}
		clients[0].setPaused(true)
		for _, c := range slices.Backward(clients) {
			c.setPaused(false)
			m.RunFor(20 * time.Second)
			c.requireComplete()
			for _, w := range c.watches {
				if w.compactRevision != 0 {
					require.NotEmpty(t, m.selectEvents(w.Span, w.position, w.compactRevision-1), "needless expiry")
				}
			}
			m.gateway.Run(c.stream.Close)
		}
		m.RunFor(time.Second)
		require.Zero(t, m.hub.buffers.GetUsed())
		require.Zero(t, m.hub.eventMemory.GetUsed())
		require.Empty(t, m.hub.topics)
	})
}
