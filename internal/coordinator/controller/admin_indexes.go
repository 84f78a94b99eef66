package controller

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// enterIndexScope returns the index of request.
func (c *adminController) enterIndexScope(task *eventloop.Task, request admin.IndexRequest) (domain.Index, error) {
	state := c.View.GetState()
	if version := state.GetFormatVersion(); version < codec.Version6 {
		return domain.Index{}, fmt.Errorf("indexes need format version %d, but version %d is active; upgrade all nodes and run `kshard finish-upgrade`", codec.Version6, version)
	}
	index, err := request.ResolveIndex(state.GetLayout())
	if err == nil {
		c.Catalog.EnterAdminScope(task, catalogstate.AdminScope{Object: "index of " + index.String()})
	}
	return index, err
}

func (c *adminController) addIndex(task *eventloop.Task, request admin.IndexRequest) (admin.Goal, error) {
	index, err := c.enterIndexScope(task, request)
	if err != nil {
		return admin.Goal{}, err
	}
	goal := admin.Goal{Index: &index, Warnings: c.listEmptyTargetWarnings(task, admin.Target{Name: request.Resource}, index.GetSpan())}
	return goal, c.Catalog.ExecuteWithReply(task, goal, catalogstate.SetIndex{Index: index})
}

func (c *adminController) removeIndex(task *eventloop.Task, request admin.IndexRequest) (removed *domain.Index, err error) {
	index, err := c.enterIndexScope(task, request)
	if err != nil {
		return nil, err
	}
	if slices.Contains(c.View.GetState().ListIndexes(), index) {
		removed = &index
	}
	return removed, c.Catalog.ExecuteWithReply(task, removed, catalogstate.SetIndex{Index: index, IsRemoved: true})
}

func (c *adminController) listIndexes(task *eventloop.Task, _ struct{}) ([]admin.Index, error) {
	c.refreshIndexUsage(task, c.View.GetState().ListIndexes()...)
	return c.describeIndexes(), nil
}

func (c *adminController) getIndexProgress(task *eventloop.Task, index domain.Index) (admin.Progress, error) {
	c.refreshIndexUsage(task, index)
	if !slices.Contains(c.View.GetState().ListIndexes(), index) {
		return admin.Progress{}, errGoalAbandoned
	}
	described := c.describeIndex(index)
	progress := admin.Progress{IsDone: described.IsComplete, Remaining: described.DescribeState()}
	for _, shard := range described.IncompleteShards {
		if observation := c.groups.observeShard(shard); !observation.hasLeader() {
			progress.Obstacles = append(progress.Obstacles, fmt.Sprintf("shard %d has no leader", shard))
		} else if observation.usage.IsNearFull {
			progress.Obstacles = append(progress.Obstacles, fmt.Sprintf("shard %d is nearly full", shard))
		}
	}
	if c.View.GetState().IsIngesting {
		progress.Obstacles = append(progress.Obstacles, "a restore or an import is running")
	}
	return progress, nil
}

// refreshIndexUsage asks the owners of the keys of indexes for their progress.
func (o *observer) refreshIndexUsage(task *eventloop.Task, indexes ...domain.Index) {
	state := o.View.GetState()
	isOwner := map[domain.ShardID]bool{}
	for _, index := range indexes {
		for _, shard := range balancer.ListOwners(state.Routing, index.GetSpan()) {
			isOwner[shard] = true
		}
	}
	owners := slices.DeleteFunc(slices.Clone(state.Shards), func(shard cluster.Shard) bool { return !isOwner[shard.ID] })
	runInParallel(task, owners, usageTimeout, func(task *eventloop.Task, shard cluster.Shard) { o.groups.refreshUsage(task, shard.ID) })
}

// describeIndexes uses the last report of each shard.
func (o *observer) describeIndexes() []admin.Index {
	described := []admin.Index{}
	for _, index := range o.View.GetState().ListIndexes() {
		described = append(described, o.describeIndex(index))
	}
	return described
}

func (o *observer) describeIndex(index domain.Index) admin.Index {
	state := o.View.GetState()
	described := admin.Index{
		Index: index, Resource: admin.GetResourceName(state.GetLayout().GetTypeName(index.Prefix)), IsDefault: slices.Contains(state.ListDefaultIndexes(), index),
	}
	for _, shard := range balancer.ListOwners(state.Routing, index.GetSpan()) {
		var usage wire.IndexUsage
		for _, reported := range o.groups.observeShard(shard).usage.Indexes {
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
