package wire

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ReplicaReadHeader identifies a ReplicaReadRequest in its replies.
type ReplicaReadHeader struct {
	// Batch is unique for the requesting node, across restarts too.
	Batch uint64
	// SendTime is the requesting node's clock.
	SendTime time.Duration
	// Revision is the revision to read at. Zero requests replica reads: each key at its replica's closed revision.
	Revision domain.Revision
}

// Code implements codec.Coder.
func (m *ReplicaReadHeader) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Batch)
	codec.CodeInt(c, &m.SendTime)
	codec.CodeInt(c, &m.Revision)
}

// ReplicaReadKey is one key of a ReplicaReadRequest.
type ReplicaReadKey struct {
	// Index is the key's position in the batch.
	Index int
	Shard domain.ShardID
	// Key aliases the received frames, so whoever keeps it must clone it.
	Key string
	// MinClosed is the revision that the replica closes first. The sequencer must have reached it.
	MinClosed domain.Revision
}

// Code implements codec.Coder.
func (m *ReplicaReadKey) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Shard)
	c.CodeAliasedString(&m.Key)
	codec.CodeInt(c, &m.MinClosed)
}

// ReplicaReadRequest asks a node for keys of any of its replicas. It is one-way. The node answers with as many
// ReplicaReadReply messages as it needs, and omits a key whose MinClosed does not close. A request without keys
// measures the latency.
type ReplicaReadRequest struct {
	ReplicaReadHeader
	Keys []ReplicaReadKey
}

// Code implements codec.Coder.
func (m *ReplicaReadRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.ReplicaReadHeader.Code(c)
	codec.CodeList(c, &m.Keys, (*ReplicaReadKey).Code)
}

// GetKind implements Message.
func (*ReplicaReadRequest) GetKind() Kind { return 7 }

// ReplicaReadOutcome tells whether a ReplicaRead holds its key.
type ReplicaReadOutcome uint8

// The outcomes for one key.
const (
	ReplicaReadOK ReplicaReadOutcome = iota
	// ReplicaReadRefused means that the node has no replica that can serve the key now.
	ReplicaReadRefused
	// ReplicaReadTooLarge means that the value needs the flow control of a ReadRequest.
	ReplicaReadTooLarge
	// ReplicaReadBusy means that the key is not cached, and that the node has more cache misses than it can read in time.
	ReplicaReadBusy
)

// ReplicaRead answers one ReplicaReadKey.
type ReplicaRead struct {
	Index   int
	Outcome ReplicaReadOutcome
	// Closed is the replica's closed revision at the time of the read.
	Closed domain.Revision
	// KeyValue is zero if the key is absent. Its Key is omitted.
	KeyValue domain.KeyValue
}

// Code implements codec.Coder.
func (m *ReplicaRead) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Outcome)
	codec.CodeInt(c, &m.Closed)
	// An unread response would otherwise retain the values of the whole reply, but be charged only for its own.
	m.KeyValue.CodeWithCopiedValue(c)
}

// ReplicaReadReply answers some keys of a ReplicaReadRequest.
type ReplicaReadReply struct {
	ReplicaReadHeader
	Reads []ReplicaRead
	// IsCold is true while the node loads its cache after a start, or catches up with a log. Its reads are slow until then.
	IsCold bool
	// IsLoading is the first of those cases, which an overload cannot cause. It is false before format version 7.
	IsLoading bool
}

// Code implements codec.Coder.
func (m *ReplicaReadReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.ReplicaReadHeader.Code(c)
	codec.CodeList(c, &m.Reads, (*ReplicaRead).Code)
	if c.HasVersion(codec.Version4) {
		c.CodeBool(&m.IsCold)
	}
	if c.HasVersion(codec.Version7) {
		c.CodeBool(&m.IsLoading)
	}
}

// GetKind implements Message.
func (*ReplicaReadReply) GetKind() Kind { return 8 }

func init() {
	Register[ReplicaReadRequest]()
	Register[ReplicaReadReply]()
}
