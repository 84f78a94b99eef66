package controller

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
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
	c.RefreshIndexUsage(task, c.View.GetState().ListIndexes()...)
	return c.DescribeIndexes(), nil
}

func (c *adminController) getIndexProgress(task *eventloop.Task, index domain.Index) (admin.Progress, error) {
	c.RefreshIndexUsage(task, index)
	if !slices.Contains(c.View.GetState().ListIndexes(), index) {
		return admin.Progress{}, errGoalAbandoned
	}
	described := c.DescribeIndex(index)
	progress := admin.Progress{IsDone: described.IsComplete, Remaining: described.DescribeState()}
	for _, shard := range described.IncompleteShards {
		if observation := c.Groups.ObserveShard(shard); !observation.HasLeader() {
			progress.Obstacles = append(progress.Obstacles, fmt.Sprintf("shard %d has no leader", shard))
		} else if observation.Usage.IsNearFull {
			progress.Obstacles = append(progress.Obstacles, fmt.Sprintf("shard %d is nearly full", shard))
		}
	}
	if c.View.GetState().IsIngesting {
		progress.Obstacles = append(progress.Obstacles, "a restore or an import is running")
	}
	return progress, nil
}
