package controller

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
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
	if err == nil && !slices.Contains(c.View.GetState().ListIndexes(), index) {
		err = c.checkIndexSpace(task, index)
	}
	if err != nil {
		return admin.Goal{}, err
	}
	goal := admin.Goal{Index: &index, Warnings: c.listEmptyTargetWarnings(task, admin.Target{Name: request.Resource}, index.GetSpan())}
	return goal, c.Catalog.ExecuteWithReply(task, goal, catalogstate.SetIndex{Index: index})
}

// checkIndexSpace fails if index and the incomplete indexes would leave a node nearly full, where its shards refuse new keys.
func (c *adminController) checkIndexSpace(task *eventloop.Task, index domain.Index) error {
	c.RefreshIndexUsage(task, append(c.View.GetState().ListIndexes(), index)...)
	state := c.View.GetState()
	addedBytes, pendingBytes := map[domain.NodeID]int64{}, map[domain.NodeID]int64{}
	for _, shard := range state.ListDataShards() {
		usage := &c.Groups.ObserveShard(shard.ID).Usage
		added, pending := estimateIndexBytes(usage.Blocks, index), int64(0)
		for _, other := range usage.Indexes {
			if !other.IsComplete {
				pending += estimateIndexBytes(usage.Blocks, other.Definition)
			}
		}
		for _, replica := range shard.ListVoters() {
			addedBytes[replica.GetNode()] += added
			pendingBytes[replica.GetNode()] += pending
		}
	}
	usableBytes := c.ListUsableBytes(state)
	for _, node := range state.Nodes {
		if byteCount, isKnown := usableBytes[node.ID]; isKnown && addedBytes[node.ID] > max(byteCount-pendingBytes[node.ID], 0) {
			return fmt.Errorf("the index does not fit on node %d: it needs about %d MiB, and %d MiB remain after the indexes that are being built; add disk space or nodes",
				node.ID, addedBytes[node.ID]>>20+1, max(byteCount-pendingBytes[node.ID], 0)>>20)
		}
	}
	return nil
}

// estimateIndexBytes returns the uncompressed size of the two records of each key in the blocks that overlap index.
func estimateIndexBytes(blocks []wire.Block, index domain.Index) (byteCount int64) {
	const recordOverheadBytes = 64
	span := index.GetSpan()
	for position, block := range blocks {
		if block.Start < span.End && (position+1 == len(blocks) || blocks[position+1].Start > span.Start) {
			byteCount += 2 * block.KeyCount * int64(len(block.Start)+recordOverheadBytes)
		}
	}
	return byteCount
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
