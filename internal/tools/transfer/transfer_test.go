package transfer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

type silentReporter struct{}

func (silentReporter) ReportProgress(string, Totals) {}
func (silentReporter) ReportMessage(string, ...any)  {}

func listPages(pageSize int, objects ...domain.KeyValue) pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page := range slices.Chunk(objects, pageSize) {
			if !yield(nil, nil) || !yield(page, nil) {
				return
			}
		}
	}
}

func TestComparisonFindsEveryKindOfDifference(t *testing.T) {
	a := domain.KeyValue{Key: "a", Value: []byte("1"), CreateRevision: 1, ModRevision: 2, Version: 2}
	b := domain.KeyValue{Key: "b", CreateRevision: 3, ModRevision: 3, Version: 1, Lease: 5, Deadline: time.Second}
	scan := &etcdScan{}
	compare := func(stored ...domain.KeyValue) error {
		_, err := compareSnapshots(listPages(2, a, b), listPages(1, stored...), scan, silentReporter{})
		return err
	}
	require.NoError(t, compare(a, b))
	require.ErrorContains(t, compare(a), `"b" is in etcd but not`)
	require.ErrorContains(t, compare(b), `"a" is in etcd but not`)
	require.ErrorContains(t, compare(a, domain.KeyValue{Key: "aa"}, b), `"aa" is in kshard but not`)
	require.ErrorContains(t, compare(a, b, domain.KeyValue{Key: "c"}), `"c" is in kshard but not`)
	for _, change := range []func(*domain.KeyValue){
		func(kv *domain.KeyValue) { kv.Value = []byte("2") }, func(kv *domain.KeyValue) { kv.CreateRevision-- },
		func(kv *domain.KeyValue) { kv.ModRevision++ }, func(kv *domain.KeyValue) { kv.Version++ },
		func(kv *domain.KeyValue) { kv.Lease++ }, func(kv *domain.KeyValue) { kv.Deadline = 0 },
	} {
		changed := b
		change(&changed)
		require.ErrorContains(t, compare(a, changed), `key "b" has`)
	}
	scan.nextKey = "d"
	require.ErrorContains(t, compare(a, b, domain.KeyValue{Key: "c"}), `"c" is in kshard but not`)
	require.NoError(t, compare(a, b, domain.KeyValue{Key: "d"}), "the key belongs to the next section")
}

func TestMissingRevisionOfSourceIsDetected(t *testing.T) {
	changes := []domain.KeyValue{{ModRevision: 5}, {ModRevision: 6}, {ModRevision: 6}, {ModRevision: 8}}
	revision, err := findLastRevision(4, changes[:3])
	require.NoError(t, err)
	require.EqualValues(t, 6, revision)
	_, err = findLastRevision(4, changes)
	require.ErrorContains(t, err, "revision 8 after revision 6")
	_, err = findLastRevision(3, changes)
	require.ErrorContains(t, err, "revision 5 after revision 3")
}

func TestPlanSpreadsLargeTypesAndObeysRules(t *testing.T) {
	state := &cluster.State{Routing: keyspace.Table{{Shard: 1}}, Rules: []cluster.PlacementRule{{Prefix: "/registry/events/", Shards: []domain.ShardID{5}, IsExclusive: true}}}
	state.Routing = state.Routing.Assign(keyspace.NewPrefixSpan("/registry/events/"), 5)
	for id := range domain.ShardID(6) {
		state.Shards = append(state.Shards, cluster.Shard{ID: id})
	}
	var keys []string
	addKeys := func(format string, namespaceCount, nameCount int) {
		for index := range namespaceCount * nameCount {
			keys = append(keys, fmt.Sprintf(format, index/nameCount, index))
		}
	}
	addKeys("/registry/configmaps/%03d/%06d", 10, 10)
	addKeys("/registry/events/%03d/%06d", 10, 1000)
	addKeys("/registry/leases/%03d/%06d", 1, 30_000)
	addKeys("/registry/minions/%03d-%06d", 1, 5000)
	addKeys("/registry/pods/%03d/%06d", 200, 300)
	sizes := sizeProfile{layout: keyspace.Layout{Prefix: "/registry"}}
	for _, key := range keys {
		sizes.addObject(key, 3000)
	}
	routing := state.Routing
	for _, route := range sizes.planRoutes(state) {
		routing = routing.Assign(route.Span, route.Shard)
	}
	counts := map[domain.ShardID]int{}
	for _, key := range keys {
		counts[routing.FindRoute(key).Shard]++
	}
	require.Equal(t, 10_000, counts[5], "the reserved shard holds only events")
	for shard := range domain.ShardID(4) {
		require.InEpsilon(t, 95_100/4, counts[shard+1], 0.3, "%v", counts)
	}
	require.Len(t, routing.Partition(keyspace.NewPrefixSpan("/registry/minions/")), 1)
	for _, route := range routing.Partition(keyspace.NewPrefixSpan("/registry/pods/")) {
		require.Regexp(t, "/$", route.Start, "a boundary divides a namespace")
	}
}
