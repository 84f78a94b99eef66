package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	deletionQueryTimeout  = 2 * time.Second
	deletionRetryInterval = 100 * time.Millisecond
)

// deletionQuery asks a voter whether its group can do without Replica, whose last applied entry is Last.
type deletionQuery struct {
	Shard   domain.ShardID
	Replica domain.ReplicaID
	Last    historyPoint
}

// Code implements codec.Coder.
func (m *deletionQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Replica)
	m.Last.Code(c)
}

// GetKind implements wire.Message.
func (*deletionQuery) GetKind() wire.Kind { return 47 }

// deletionReply has neither field set if the node has no replica that has come so far.
type deletionReply struct {
	IsRedundant, IsForked bool
}

// Code implements codec.Coder.
func (m *deletionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	c.CodeBool(&m.IsRedundant)
	c.CodeBool(&m.IsForked)
}

// GetKind implements wire.Message.
func (*deletionReply) GetKind() wire.Kind { return 48 }

func init() {
	wire.Register[deletionQuery]()
	wire.Register[deletionReply]()
}

func (i *inbox) handleDeletionQuery(caller eventloop.Caller, query *deletionQuery) {
	group, reply := i.host.FindGroup(query.Shard), &deletionReply{}
	if group == nil || group.isStopped || group.forkDetector.isForked {
		i.loop.Reply(caller, reply)
		return
	}
	db, applied := group.database.db, group.applied
	group.RunInBackground(func() (err error) {
		reply.IsForked, err = query.Last.isContradictedBy(db)
		reply.IsRedundant = !reply.IsForked && applied.Index >= query.Last.Index && applied.Term >= query.Last.Term &&
			!slices.Contains(applied.listMembers(), query.Replica)
		return err
	}, func(err error) {
		if err == nil {
			i.loop.Reply(caller, reply)
		}
	})
}

// canDeleteReplica takes a shard that no longer lists the node's replica, or nil for a removed shard. It
// reports whether a voter has applied that replica's removal and all its entries. The catalog cannot
// know either. Without an answer, it schedules another reconciliation.
func (c *reconciler) canDeleteReplica(task *eventloop.Task, shard *cluster.Shard) bool {
	if shard == nil || c.host.FindGroup(shard.ID) == nil {
		return true
	}
	group := c.host.FindGroup(shard.ID)
	last, isRead := group.forkDetector.readHistoryPoint(task)
	for _, voter := range shard.ListVoters() {
		if !isRead || last.Index < group.hardState.GetCommit() || voter.GetNode() == c.loop.ID || c.host.isStopping() {
			continue
		}
		query := &deletionQuery{Shard: shard.ID, Replica: group.ID, Last: last}
		message, _ := task.Call(voter.GetNode(), query, deletionQueryTimeout)
		if reply, ok := message.(*deletionReply); ok && reply.IsForked {
			group.forkDetector.reportFork(query.Last.Index, 0)
			return false
		} else if ok && reply.IsRedundant {
			return true
		}
	}
	c.loop.RunAfter(deletionRetryInterval, c.host.wakeLifecycle)
	return false
}
