package rafthost

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// rankQuery asks whether the node's replica of the replaced Shard outranks Replica, whose log ends at Last: its log is longer, or equal with a
// higher replica ID. The reply is a raftgroup.DeletionReply.
type rankQuery struct{ raftgroup.DeletionQuery }

// Code implements codec.Coder.
func (m *rankQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	m.DeletionQuery.Code(c)
}

// GetKind implements wire.Message.
func (*rankQuery) GetKind() wire.Kind { return 55 }

func init() { wire.Register[rankQuery]() }

// canYieldSpace reports whether the replaced replica id may be deleted before its successor has a majority with data. The successor's
// snapshot must wait for space, and a majority of its other nodes must have the entries of id, in it or in a replica that outranks id.
// The ranks are a total order, so the highest majority never yields.
func (c *reconciler) canYieldSpace(task *eventloop.Task, state *cluster.State, recovery *cluster.Recovery, id domain.ReplicaID) bool {
	successor, log := state.FindShard(recovery.Successor), c.store.DescribeLog(id, nil)
	last := raftstore.HistoryPoint{Index: log.LastIndex, Term: log.LastTerm}
	if !c.store.Alarms.IsActive(successor.ID, cluster.AlarmNoSpace) || !c.isSourcePrefix(recovery, id) {
		return false
	}
	// Otherwise a copy would not fit in the space of id either.
	if usage := c.store.Space.MeasureUsage(task); !usage.HasFreeBytes(usage.GetThresholdBytes(diskspace.ThresholdSnapshot)) {
		return false
	}
	voters, successorCount, holderCount := successor.ListVoters(), 0, 0
	task.RunParallel(len(voters), func(task *eventloop.Task, index int) {
		isRedundant := func(query wire.Message) bool {
			message, _ := task.Call(voters[index].GetNode(), query, raftgroup.DeletionQueryTimeout)
			reply, ok := message.(*raftgroup.DeletionReply)
			return ok && reply.IsRedundant
		}
		if isRedundant(&raftgroup.DeletionQuery{Shard: successor.ID, Last: last}) {
			successorCount++
		} else if isRedundant(&rankQuery{raftgroup.DeletionQuery{Shard: recovery.Shard, Replica: id, Last: last}}) {
			holderCount++
		}
	})
	return successorCount > 0 && 2*(successorCount+holderCount) > len(voters)
}

func (c *reconciler) handleRankQuery(caller eventloop.Caller, query *rankQuery) {
	reply := &raftgroup.DeletionReply{}
	if record := c.store.FindReplica(query.Shard); record != nil && slices.Contains(c.listReplacedShards(), query.Shard) {
		order := wire.CompareLogs(c.store.DescribeLog(record.ID, nil), wire.ReplicaLog{LastTerm: query.Last.Term, LastIndex: query.Last.Index})
		// Of two prefixes of one log, the later one contains the other.
		reply.IsRedundant = c.isSourcePrefix(c.desiredState.FindRecovery(query.Shard), record.ID) && (order > 0 || order == 0 && record.ID > query.Replica)
	}
	c.loop.Reply(caller, reply)
}
