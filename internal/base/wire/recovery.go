package wire

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// ReplicaLog describes the Raft state of one replica.
type ReplicaLog struct {
	ID domain.ReplicaID `json:"id"`
	// LastIndex is zero for a replica that has not received any data.
	LastIndex uint64             `json:"last_index"`
	LastTerm  uint64             `json:"last_term"`
	Voters    []domain.ReplicaID `json:"voters"`
}

// CompareLogs orders logs as an election does. The highest of a majority has every committed entry.
func CompareLogs(a, b ReplicaLog) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// HasMajority reports whether replicas include a majority of Voters.
func (m *ReplicaLog) HasMajority(replicas []domain.ReplicaID) bool {
	absent := slices.DeleteFunc(slices.Clone(m.Voters), func(id domain.ReplicaID) bool { return slices.Contains(replicas, id) })
	return 2*len(absent) < len(m.Voters)
}

// SurvivorRequest asks any replica of a shard what a recovery could take from it.
type SurvivorRequest struct {
	Target
}

// Code implements codec.Coder.
func (m *SurvivorRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
}

// GetKind implements Message.
func (*SurvivorRequest) GetKind() Kind { return 170 }

// SurvivorReply answers a SurvivorRequest. The fields after Log describe the applied state.
type SurvivorReply struct {
	Log          ReplicaLog
	LastRevision domain.Revision
	KeyCount     int64
	Spans        []keyspace.Span
	// DiskBytes is the size of the replica's database. It is zero before format version 7.
	DiskBytes int64
}

// Code implements codec.Coder.
func (m *SurvivorReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Log.ID)
	codec.CodeInt(c, &m.Log.LastIndex)
	codec.CodeInt(c, &m.Log.LastTerm)
	codec.CodeList(c, &m.Log.Voters, (*domain.ReplicaID).Code)
	codec.CodeInt(c, &m.LastRevision)
	codec.CodeInt(c, &m.KeyCount)
	codec.CodeList(c, &m.Spans, func(span *keyspace.Span, c *codec.Codec) { c.CodeSpan(span) })
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &m.DiskBytes)
	}
}

// GetKind implements Message.
func (*SurvivorReply) GetKind() Kind { return 171 }

// FillRoutingVersion is the Write.RoutingVersion of the writes that fill a recovered shard from a backup. It is below
// that of every client, and a shard accepts it only for its initial spans, until a SealFillRequest.
const FillRoutingVersion = 0

// SealFillRequest asks the leader to commit the end of a fill. The reply is a Refusal, with StatusOK on success.
type SealFillRequest struct {
	Target
}

// Code implements codec.Coder.
func (m *SealFillRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	codec.CodeInt(c, &m.Shard)
}

// GetKind implements Message.
func (*SealFillRequest) GetKind() Kind { return 172 }

func init() {
	Register[SealFillRequest]()
	Register[SurvivorRequest]()
	Register[SurvivorReply]()
}
