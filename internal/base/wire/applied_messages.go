package wire

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// AppliedRequest asks a node for the progress of its replica of the target. A node without one refuses.
type AppliedRequest struct {
	Target
}

// Code implements codec.Coder.
func (m *AppliedRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
}

// GetKind implements Message.
func (*AppliedRequest) GetKind() Kind { return 140 }

// AppliedReply holds the last log index that Replica has applied.
type AppliedReply struct {
	Replica domain.ReplicaID
	Index   uint64
}

// Code implements codec.Coder.
func (m *AppliedReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Replica)
	codec.CodeInt(c, &m.Index)
}

// GetKind implements Message.
func (*AppliedReply) GetKind() Kind { return 141 }

func init() {
	Register[AppliedRequest]()
	Register[AppliedReply]()
}
