package watch

import (
	"fmt"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// BenchmarkDelivery measures the loop's share of a delivery: from a decoded feed update to the sink.
// Each of 80 streams holds an equal part of the watches.
func BenchmarkDelivery(b *testing.B) {
	for _, test := range []struct{ typeWideCount, objectCount, eventsPerUpdate int }{
		{50, 0, 1}, {50, 0, 16}, {5, 0, 1}, {5, 30_000, 1},
	} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			m := newModel(b, 1, Options{})
			streams := make([]*Stream, 80)
			m.gateway.Run(func() {
				for index := range streams {
					streams[index] = m.hub.OpenStream(func(_ []etcdwire.WatchResponse, size int64) { streams[index].Acknowledge(size) })
				}
				for index := range test.typeWideCount + test.objectCount {
					span := getNamespaceSpan(2)
					if index >= test.typeWideCount {
						span = keyspace.NewKeySpan(fmt.Sprint(span.Start, index))
					}
					streams[index%len(streams)].Create(Request{Span: span, StartRevision: 1, WithPrevious: true})
				}
			})
			m.RunFor(settleTime)
			keys := make([]string, 30_000)
			for index := range keys {
				keys[index] = fmt.Sprint(getNamespacePrefix(2), m.Random.IntN(len(keys)))
			}
			f, update := m.hub.feeds[0], &wire.FeedUpdate{Events: make([]domain.Event, test.eventsPerUpdate)}
			for b.Loop() {
				update.After, update.Through = f.through, f.through
				for index := range update.Events {
					update.Through++
					update.Events[index].Current = domain.KeyValue{Key: keys[int(update.Through)%len(keys)], Value: m.value, ModRevision: update.Through, Version: 1}
				}
				m.gateway.Run(func() { f.handleUpdate(update) })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(m.hub.GetStatistics().DeliveredEvents), "ns/delivery")
		})
	}
}
