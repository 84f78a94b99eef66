package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// checksumRequest asks for the recipient's checksum in a comparison, or starts that comparison.
type checksumRequest struct {
	peerHeader
	// Comparison is zero if the sender asks its leader for a new comparison.
	Comparison uint64
	// StartIndex is zero unless the request starts the comparison.
	StartIndex uint64
}

// Code implements codec.Coder.
func (m *checksumRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.peerHeader.Code(c)
	codec.CodeInt(c, &m.Comparison)
	codec.CodeInt(c, &m.StartIndex)
}

// GetKind implements wire.Message.
func (*checksumRequest) GetKind() wire.Kind { return 58 }

// checksumReply is zero if the replica takes no part in the comparison.
type checksumReply struct {
	Checksum  string
	IsPending bool
	Lineage   lineage
}

// Code implements codec.Coder.
func (m *checksumReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	c.CodeString(&m.Checksum)
	c.CodeBool(&m.IsPending)
	if c.HasVersion(codec.Version4) {
		m.Lineage.Code(c)
	}
}

// GetKind implements wire.Message.
func (*checksumReply) GetKind() wire.Kind { return 59 }

func init() {
	wire.Register[checksumRequest]()
	wire.Register[checksumReply]()
}
