package raftstore

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// PeerHeader addresses a message from one replica to another.
type PeerHeader struct {
	Shard domain.ShardID
	From  domain.ReplicaID
	To    domain.ReplicaID
	Term  uint64
	LSN   witness.DurableLSN
}

// Code implements codec.Coder.
func (m *PeerHeader) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.From)
	codec.CodeInt(c, &m.To)
	codec.CodeInt(c, &m.Term)
	m.LSN.Code(c)
}

// NewPeerHeader returns the header of a message from the local replica sender to the replica to.
func (s *Store) NewPeerHeader(sender ReplicaRecord, to domain.ReplicaID, term uint64) PeerHeader {
	return PeerHeader{Shard: sender.Shard, From: sender.ID, To: to, Term: term, LSN: s.GetDurableLSN()}
}
