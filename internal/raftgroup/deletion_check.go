package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// DeletionQueryTimeout is the timeout of each call whose reply is a DeletionReply.
const DeletionQueryTimeout = 2 * time.Second

// DeletionQuery asks a voter whether its group can do without Replica, whose last applied entry is Last.
type DeletionQuery struct {
	Shard   domain.ShardID
	Replica domain.ReplicaID
	Last    raftstore.HistoryPoint
}

// Code implements codec.Coder.
func (m *DeletionQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Replica)
	m.Last.Code(c)
}

// GetKind implements wire.Message.
func (*DeletionQuery) GetKind() wire.Kind { return 47 }

// DeletionReply has neither field set if the node has no replica that has come so far.
type DeletionReply struct {
	IsRedundant, IsForked bool
}

// Code implements codec.Coder.
func (m *DeletionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	c.CodeBool(&m.IsRedundant)
	c.CodeBool(&m.IsForked)
}

// GetKind implements wire.Message.
func (*DeletionReply) GetKind() wire.Kind { return 48 }

func init() {
	wire.Register[DeletionQuery]()
	wire.Register[DeletionReply]()
}

func (s *Set) handleDeletionQuery(caller eventloop.Caller, query *DeletionQuery) {
	group, reply := s.FindGroup(query.Shard), &DeletionReply{}
	if group == nil || group.isStopped || group.forkDetector.isForked {
		s.loop.Reply(caller, reply)
		return
	}
	db, applied := group.database.DB, group.applied
	group.RunInBackground(func() (err error) {
		reply.IsForked, err = query.Last.IsContradictedBy(db)
		reply.IsRedundant = !reply.IsForked && applied.Index >= query.Last.Index && applied.Term >= query.Last.Term &&
			!slices.Contains(applied.ListMembers(), query.Replica)
		return err
	}, func(err error) {
		if err == nil {
			s.loop.Reply(caller, reply)
		}
	})
}

// IsRemovalConfirmed reports whether voter has applied the replica's removal and all its entries. The catalog cannot know either.
func (g *Group) IsRemovalConfirmed(task *eventloop.Task, voter domain.ReplicaID) bool {
	last, isRead := g.ReadHistoryPoint(task)
	if !isRead || last.Index < g.hardState.GetCommit() || voter.GetNode() == g.loop.ID || g.forkDetector.isForked {
		return false
	}
	message, _ := task.Call(voter.GetNode(), &DeletionQuery{Shard: g.Shard, Replica: g.ID, Last: last}, DeletionQueryTimeout)
	reply, ok := message.(*DeletionReply)
	if ok && reply.IsForked {
		g.forkDetector.reportFork(last.Index, 0)
	}
	return ok && reply.IsRedundant
}
