package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// RecoverShard replaces Shard by a new shard on Nodes, which takes over its spans and rules; see cluster.Recovery.
// It seals the sequencer's epoch, and the next one starts at the recovery's revision. Result.Value is the new ID.
type RecoverShard struct {
	_     struct{} `since:"3"`
	Shard domain.ShardID
	// Source is cluster.Recovery.Source. Its node must be among Nodes.
	Source domain.ReplicaID
	Nodes  []domain.NodeID
	// With HasSpans, Shard must still own exactly the Spans of the confirmed plan.
	HasSpans bool            `json:",omitempty" since:"4"`
	Spans    []keyspace.Span `json:",omitempty" since:"4"`
	// The remaining fields are those of cluster.Recovery.
	IsRestoring             bool `json:"IsFilling"`
	Confirmation            string
	SourceTerm, SourceIndex uint64
}

func (c RecoverShard) apply(t *transaction) error {
	lost, err := t.getDataShard(c.Shard)
	if err != nil {
		return err
	}
	isSource := func(r cluster.Replica) bool {
		return r.ID == c.Source && r.Disk == t.FindNode(r.ID.GetNode()).Disk && slices.Contains(c.Nodes, r.ID.GetNode())
	}
	switch {
	case t.IsIngesting:
		return NewError(ErrConflict, "a restore or an import is unfinished; repeat it on a new cluster")
	case c.HasSpans && !slices.Equal(c.Spans, t.ListShardSpans(c.Shard)):
		return NewError(ErrConflict, "a move has changed the keys of shard %d since the plan; repeat the command without --confirm", c.Shard)
	case c.Source != 0 && !slices.ContainsFunc(lost.Replicas, isSource):
		return NewError(ErrConflict, "node %d no longer has replica %x of shard %d", c.Source.GetNode(), c.Source, c.Shard)
	}
	recovery := cluster.Recovery{
		Shard: c.Shard, Successor: t.LastShardID + 1, Source: c.Source, Spans: t.ListShardSpans(c.Shard),
		Revision: t.Sequencer.Ceiling + 1, LastMoveID: t.LastMoveID,
		IsRestoring: c.IsRestoring, Confirmation: c.Confirmation, SourceTerm: c.SourceTerm, SourceIndex: c.SourceIndex,
	}
	for _, replica := range lost.Replicas {
		recovery.Nodes = append(recovery.Nodes, replica.ID.GetNode())
	}
	if err := t.withdrawFromMove(c.Shard); err != nil {
		return err
	}
	if err := (AddShards{FirstID: recovery.Successor, Nodes: [][]domain.NodeID{c.Nodes}}).apply(t); err != nil {
		return err
	}
	t.transferDeletions(c.Shard, recovery.Successor)
	successor := t.FindShard(recovery.Successor)
	successor.InitialSpans, successor.IsDraining = recovery.Spans, lost.IsDraining
	if t.GetFormatVersion() < codec.Version5 {
		// This also compacts the spans that arrive later. Gateways expire the recovered ones in any case.
		successor.CompactRevision = recovery.Revision
	}
	t.Shards = slices.DeleteFunc(t.Shards, func(s cluster.Shard) bool { return s.ID == c.Shard })
	t.Routing, t.Rules = slices.Clone(t.Routing), RenameShardInRules(t.Rules, c.Shard, recovery.Successor)
	for index := range t.Routing {
		if t.Routing[index].Shard == c.Shard {
			t.Routing[index].Shard = recovery.Successor
		}
	}
	t.Recoveries, t.Sequencer.IsSealed = append(slices.Clip(t.Recoveries), recovery), true
	return nil
}

// FinishFill opens the keys of the replaced Shard to clients, unless they are open.
type FinishFill struct {
	_     struct{} `since:"3"`
	Shard domain.ShardID
	// Revision is cluster.Recovery.FilledRevision.
	Revision domain.Revision
}

func (c FinishFill) apply(t *transaction) error {
	t.Recoveries = slices.Clone(t.Recoveries)
	if recovery := t.FindReplacement(c.Shard); recovery != nil && recovery.IsRestoring {
		recovery.IsRestoring, recovery.FilledRevision = false, c.Revision
	}
	return nil
}

// withdrawFromMove ends the part of shard in its unfinished move, which is aborted unless it is decided.
func (t *transaction) withdrawFromMove(shard domain.ShardID) error {
	move := t.FindActiveMove(shard)
	if move == nil {
		return nil
	}
	if move.Phase == cluster.MoveCopying {
		if err := (DecideMove{Move: move.ID, Phase: cluster.MoveAborted}).apply(t); err != nil {
			return err
		}
	}
	return FinishMove{Move: move.ID, Shard: shard}.apply(t)
}

// RenameShardInRules returns a copy of rules that names successor instead of shard.
func RenameShardInRules(rules []cluster.PlacementRule, shard, successor domain.ShardID) []cluster.PlacementRule {
	rules = slices.Clone(rules)
	for index, rule := range rules {
		if position := slices.Index(rule.Shards, shard); position >= 0 {
			rules[index].Shards = slices.Concat(rule.Shards[:position], rule.Shards[position+1:], []domain.ShardID{successor})
		}
	}
	return rules
}
