package snapshot

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// A snapshot is pulled. The leader's MsgSnap only invites the follower, which copies a Pebble
// snapshot chunk by chunk into a new database, flushes it, and then presents it to its own raft.
// One log write resets the log and switches the manifest to the new database.
const (
	chunkTimeout    = 2 * time.Second
	minChunkTimeout = 400 * time.Millisecond
	chunkRetryCount = 4
	// On a link with little bandwidth, the timeout rises to twice the previous call's duration, up to maxChunkTimeout.
	maxChunkTimeout = TransferTimeout - time.Second
	// offerTimeout and TransferTimeout are the silence after which a leader abandons a
	// follower that has not started, or has started, to fetch.
	offerTimeout    = 500 * time.Millisecond
	TransferTimeout = 10 * time.Second
	// While it writes one chunk, a follower keeps its transfer alive for at most maxKeepaliveDuration.
	KeepaliveInterval    = 2 * time.Second
	maxKeepaliveDuration = 5 * time.Minute
	// AnyReplicaTerm, as the term of a ChunkRequest, asks for the state of a replica that need not lead.
	AnyReplicaTerm = 0
)

// ChunkRequest asks for the keys from Cursor on. The leader of Term opens a snapshot for a new
// Transfer with an empty Cursor.
//
// In format version 5, a request whose To is zero wraps a position query of package raftgroup.
type ChunkRequest struct {
	raftstore.PeerHeader
	Transfer uint64
	Cursor   []byte
	// IsSizeQuery asks only for ChunkReply.TotalBytes, and opens no snapshot.
	IsSizeQuery bool
}

// Code implements codec.Coder.
func (m *ChunkRequest) Code(c *codec.Codec) {
	m.PeerHeader.Code(c)
	codec.CodeInt(c, &m.Transfer)
	c.CodeBytes(&m.Cursor)
	if c.RequireVersion(codec.Version5, m.IsSizeQuery) {
		c.CodeBool(&m.IsSizeQuery)
	}
}

// GetKind implements wire.Message.
func (*ChunkRequest) GetKind() wire.Kind { return 45 }

// ChunkReply holds a Pebble batch. NextCursor is empty after the last chunk.
type ChunkReply struct {
	IsRefused  bool
	Batch      []byte
	NextCursor []byte
	// Checksum is that of Batch, and Lineage that of the source.
	Checksum uint32
	Lineage  raftstore.Lineage
	// TotalBytes is the estimated size of a snapshot. It is zero except in the reply to a size query.
	TotalBytes int64
	// IsDisputed is that of the source.
	IsDisputed bool
}

// Code implements codec.Coder.
func (m *ChunkReply) Code(c *codec.Codec) {
	c.CodeBool(&m.IsRefused)
	c.CodeBytes(&m.Batch)
	c.CodeBytes(&m.NextCursor)
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.Checksum)
		m.Lineage.Code(c)
	}
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.TotalBytes)
		c.CodeBool(&m.IsDisputed)
	}
}

// GetKind implements wire.Message.
func (*ChunkReply) GetKind() wire.Kind { return 46 }

// MarkBulk implements wire.BulkMessage.
func (*ChunkReply) MarkBulk() {}

func init() {
	wire.Register[ChunkRequest]()
	wire.Register[ChunkReply]()
}
