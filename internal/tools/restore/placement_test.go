package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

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
	addKeys("/registry/jobs/%03d/%06d", 1, 30_000)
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

func TestPlanKeepsTheLeasesOnOneShard(t *testing.T) {
	state := &cluster.State{Routing: keyspace.Table{{Shard: 1}}, Shards: []cluster.Shard{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}}
	sizes := sizeProfile{layout: keyspace.Layout{Prefix: "/registry"}}
	for index := range 30_000 {
		sizes.addObject(fmt.Sprintf("/registry/leases/%03d/%06d", index/10_000, index), 3000)
	}
	routing := state.Routing
	for _, route := range sizes.planRoutes(state) {
		routing = routing.Assign(route.Span, route.Shard)
	}
	require.Len(t, routing.Partition(keyspace.NewPrefixSpan("/registry/leases/")), 1)
}
