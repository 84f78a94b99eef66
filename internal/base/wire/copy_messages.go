package wire

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// CopyHeader identifies a CopyRequest in its replies.
type CopyHeader struct {
	// Batch is unique for the requesting node, across restarts too.
	Batch uint64
	// SendTime is the requesting node's clock.
	SendTime time.Duration
	// Revision is the revision to read at. Zero requests copies: each key at its replica's closed revision.
	Revision domain.Revision
}

// Code implements codec.Coder.
func (m *CopyHeader) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Batch)
	codec.CodeInt(c, &m.SendTime)
	codec.CodeInt(c, &m.Revision)
}

// CopyKey is one key of a CopyRequest.
type CopyKey struct {
	// Index is the key's position in the batch.
	Index int
	Shard domain.ShardID
	// Key aliases the received frames, so whoever keeps it must clone it.
	Key string
	// MinClosed is the revision that the replica closes first. The sequencer must have reached it.
	MinClosed domain.Revision
}

// Code implements codec.Coder.
func (m *CopyKey) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Shard)
	c.CodeAliasedString(&m.Key)
	codec.CodeInt(c, &m.MinClosed)
}

// CopyRequest asks a node for keys of any of its replicas. It is one-way. The node answers with as many
// CopyReply messages as it needs, and omits a key whose MinClosed does not close. A request without keys
// measures the latency.
type CopyRequest struct {
	CopyHeader
	Keys []CopyKey
}

// Code implements codec.Coder.
func (m *CopyRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.CopyHeader.Code(c)
	codec.CodeList(c, &m.Keys, (*CopyKey).Code)
}

// GetKind implements Message.
func (*CopyRequest) GetKind() Kind { return 7 }

// CopyOutcome tells whether a Copy holds its key.
type CopyOutcome uint8

// The outcomes for one key.
const (
	CopyOK CopyOutcome = iota
	// CopyRefused means that the node has no replica that can serve the key now.
	CopyRefused
	// CopyTooLarge means that the value needs the flow control of a ReadRequest.
	CopyTooLarge
)

// Copy answers one CopyKey.
type Copy struct {
	Index   int
	Outcome CopyOutcome
	// Closed is the replica's closed revision at the time of the read.
	Closed domain.Revision
	// KeyValue is zero if the key is absent. Its Key is omitted.
	KeyValue domain.KeyValue
}

// Code implements codec.Coder.
func (m *Copy) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Outcome)
	codec.CodeInt(c, &m.Closed)
	m.KeyValue.Code(c)
}

// CopyReply answers some keys of a CopyRequest.
type CopyReply struct {
	CopyHeader
	Copies []Copy
	// IsCold is true while the node loads its cache after a start. Its reads are slow until then.
	IsCold bool
}

// Code implements codec.Coder.
func (m *CopyReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.CopyHeader.Code(c)
	codec.CodeList(c, &m.Copies, (*Copy).Code)
	if c.HasVersion(codec.Version4) {
		c.CodeBool(&m.IsCold)
	}
}

// GetKind implements Message.
func (*CopyReply) GetKind() Kind { return 8 }

func init() {
	Register[CopyRequest]()
	Register[CopyReply]()
}
