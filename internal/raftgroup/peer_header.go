package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// peerHeader addresses a message from one replica to another.
type peerHeader struct {
	Shard domain.ShardID
	From  domain.ReplicaID
	To    domain.ReplicaID
	Term  uint64
	Mark  witness.DurableLSN
}

// Code implements codec.Coder.
func (m *peerHeader) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.From)
	codec.CodeInt(c, &m.To)
	codec.CodeInt(c, &m.Term)
	m.Mark.Code(c)
}

// newPeerHeader returns the header of a message from the local replica sender to the replica to.
func (s *diskStore) newPeerHeader(sender replicaRecord, to domain.ReplicaID, term uint64) peerHeader {
	return peerHeader{Shard: sender.Shard, From: sender.ID, To: to, Term: term, Mark: s.getDurableLSN()}
}
