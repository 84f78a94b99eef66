package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// CompactShards is ForceCompaction for the listed shards only. It ignores those that do not exist.
type CompactShards struct {
	_ struct{} `since:"3"`
	ForceCompaction
	Shards []domain.ShardID
}

func (c CompactShards) apply(t *transaction) error {
	forced := *t
	if err := c.ForceCompaction.apply(&forced); err != nil {
		return err
	}
	for _, id := range c.Shards {
		shard, err := t.editShard(id)
		if err == nil && forced.CompactRevision > t.GetShardCompactRevision(id) {
			shard.CompactRevision = forced.CompactRevision
		}
	}
	return nil
}

// SetSlowResource sets or clears Node.SlowResource.
type SetSlowResource struct {
	_        struct{} `since:"3"`
	Node     domain.NodeID
	Resource cluster.Resource
}

func (c SetSlowResource) apply(t *transaction) error {
	return t.editNode(c.Node, func(node *cluster.Node) { node.SlowResource = c.Resource })
}

// AnnounceStop sets Node.StoppedID.
type AnnounceStop struct {
	_       struct{} `since:"4"`
	Node    domain.NodeID
	StartID uint64
}

func (c AnnounceStop) apply(t *transaction) error {
	return t.editNode(c.Node, func(node *cluster.Node) { node.StoppedID = c.StartID })
}

// SetNodeFailures sets Node.Failures. It ignores the nodes that are not registered.
type SetNodeFailures struct {
	_       struct{} `since:"4"`
	Updates []FailureUpdate
}

// FailureUpdate is one element of SetNodeFailures.
type FailureUpdate struct {
	Node     domain.NodeID
	Failures cluster.NodeFailures
}

func (c SetNodeFailures) apply(t *transaction) error {
	t.Nodes = slices.Clone(t.Nodes)
	for _, update := range c.Updates {
		if node := t.FindNode(update.Node); node != nil {
			node.Failures = update.Failures
		}
	}
	return nil
}
