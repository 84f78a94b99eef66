package wire

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// DeletionStep is one idempotent step of a range deletion.
type DeletionStep uint8

// The steps of a range deletion.
const (
	// DeletionFence makes the shard refuse requests for the span. The reply has the number of its keys.
	DeletionFence DeletionStep = iota + 1
	// DeletionCommit makes the shard delete the keys and then lift the fence. It must follow the commit in the catalog.
	DeletionCommit
	// DeletionAbort lifts the fence, and refuses a late one. It must follow the abort in the catalog.
	DeletionAbort
	// DeletionFinish is the leader's own step after the last delete.
	DeletionFinish
	// DeletionInherit gives the destination of a move the hidden intervals of the source.
	DeletionInherit
	// DeletionQuery changes nothing. The shard answers it once it has finished the deletion.
	DeletionQuery
)

// HiddenInterval holds the revisions above After and below End, at which Span may have a part of a deletion.
type HiddenInterval struct {
	DeletionID uint64
	Span       keyspace.Span
	After, End domain.Revision
}

// Code implements codec.Coder.
func (m *HiddenInterval) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.DeletionID)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.After)
	codec.CodeInt(c, &m.End)
}

// DeletionRequest asks a shard's leader to commit one step. ID, Span and Revision are those of cluster.Deletion.
type DeletionRequest struct {
	Target
	Step     DeletionStep
	ID       uint64
	Span     keyspace.Span
	Revision domain.Revision
	// Inherited belongs to DeletionInherit.
	Inherited []HiddenInterval
}

// Code implements codec.Coder.
func (m *DeletionRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Step)
	codec.CodeInt(c, &m.ID)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Revision)
	codec.CodeList(c, &m.Inherited, (*HiddenInterval).Code)
}

// GetKind implements Message.
func (*DeletionRequest) GetKind() Kind { return 230 }

// DeletionReply answers a DeletionRequest.
type DeletionReply struct {
	Header
	// IsFinished reports that the shard has no fence for the deletion, and never will.
	IsFinished bool
	// KeyCount is the number of fenced keys for DeletionFence. For DeletionCommit, it changes whenever the leader has deleted keys.
	KeyCount int64
	// End is that of the deletion's HiddenInterval, or zero if the shard has none.
	End domain.Revision
}

// Code implements codec.Coder.
func (m *DeletionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	m.Header.Code(c)
	c.CodeBool(&m.IsFinished)
	codec.CodeInt(c, &m.KeyCount)
	codec.CodeInt(c, &m.End)
}

// GetKind implements Message.
func (*DeletionReply) GetKind() Kind { return 231 }

func init() {
	Register[DeletionRequest]()
	Register[DeletionReply]()
}
