package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

// Format version 5 carries some values in fields and messages that have another purpose. This file translates them,
// and can be deleted once codec.MinActiveVersion is 6.

func (m *raftMessage) codeFormat5(c *codec.Codec) {
	commit, rejectHint := m.Commit, m.RejectHint
	if m.isPreVote() {
		commit, rejectHint = m.Applied.Index, m.Applied.Term
	} else if m.Type == int32(raftpb.MsgHeartbeatResp) {
		rejectHint = uint64(m.QuorumLatency)
	}
	m.codeCommonFields(c, &commit, &rejectHint)
	switch {
	case !c.IsDecoding():
	case m.isPreVote():
		m.Applied.Index, m.Applied.Term = commit, rejectHint
	case m.Type == int32(raftpb.MsgHeartbeatResp):
		m.Commit, m.QuorumLatency = commit, time.Duration(rejectHint)
	default:
		m.Commit, m.RejectHint = commit, rejectHint
	}
}

func (m *raftMessage) isPreVote() bool {
	return m.Type == int32(raftpb.MsgPreVote) || m.Type == int32(raftpb.MsgPreVoteResp)
}

// wrapPositionQuery returns a request without a recipient, whose Transfer names it.
func wrapPositionQuery(query positionQuery) *snapshot.ChunkRequest {
	request := &snapshot.ChunkRequest{PeerHeader: query.PeerHeader, Transfer: uint64(query.To)}
	request.To = 0
	return request
}

func (s *Set) handleWrappedPositionQuery(caller eventloop.Caller, request *snapshot.ChunkRequest) {
	query := &positionQuery{request.PeerHeader}
	query.To = domain.ReplicaID(request.Transfer)
	s.handlePositionQuery(query, func(reply *rollback.PositionReply) {
		s.loop.Reply(caller, &snapshot.ChunkReply{Batch: codec.Append(nil, reply)})
	})
}

// unwrapPositionReply returns any other message unchanged.
func unwrapPositionReply(message wire.Message) wire.Message {
	var answer rollback.PositionReply
	if reply, ok := message.(*snapshot.ChunkReply); ok && !reply.IsRefused && codec.Decode(reply.Batch, &answer) == nil {
		return &answer
	}
	return message
}
