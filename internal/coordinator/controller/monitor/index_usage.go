package monitor

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// RefreshIndexUsage asks the owners of the keys of indexes for their progress.
func (o Observer) RefreshIndexUsage(task *eventloop.Task, indexes ...domain.Index) {
	state := o.View.GetState()
	isOwner := map[domain.ShardID]bool{}
	for _, index := range indexes {
		for _, shard := range balancer.ListOwners(state.Routing, index.GetSpan()) {
			isOwner[shard] = true
		}
	}
	owners := slices.DeleteFunc(slices.Clone(state.Shards), func(shard cluster.Shard) bool { return !isOwner[shard.ID] })
	eventloop.RunInParallel(task, owners, usageTimeout, func(task *eventloop.Task, shard cluster.Shard) { o.Groups.refreshUsage(task, shard.ID) })
}

// DescribeIndexes uses the last report of each shard.
func (o Observer) DescribeIndexes() []admin.Index {
	described := []admin.Index{}
	for _, index := range o.View.GetState().ListIndexes() {
		described = append(described, o.DescribeIndex(index))
	}
	return described
}

// DescribeIndex sums the last reports of the shards about index.
func (o Observer) DescribeIndex(index domain.Index) admin.Index {
	state := o.View.GetState()
	described := admin.Index{
		Index: index, Resource: admin.GetResourceName(state.GetLayout().GetTypeName(index.Prefix)), IsDefault: slices.Contains(state.ListDefaultIndexes(), index),
	}
	for _, shard := range balancer.ListOwners(state.Routing, index.GetSpan()) {
		var usage wire.IndexUsage
		for _, reported := range o.Groups.ObserveShard(shard).Usage.Indexes {
			if reported.Definition == index {
				usage = reported
			}
		}
		if !usage.IsComplete {
			described.IncompleteShards, described.RemainingKeyCount = append(described.IncompleteShards, shard), described.RemainingKeyCount+usage.RemainingKeyCount
		}
	}
	described.IsComplete = len(described.IncompleteShards) == 0
	return described
}
