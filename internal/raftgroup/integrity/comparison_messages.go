package integrity

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// ChecksumRequest asks for the recipient's checksum in a comparison, or starts that comparison.
type ChecksumRequest struct {
	raftstore.PeerHeader
	// Comparison is zero if the sender asks its leader for a new comparison.
	Comparison uint64
	// StartIndex is zero unless the request starts the comparison.
	StartIndex uint64
}

// Code implements codec.Coder.
func (m *ChecksumRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.PeerHeader.Code(c)
	codec.CodeInt(c, &m.Comparison)
	codec.CodeInt(c, &m.StartIndex)
}

// GetKind implements wire.Message.
func (*ChecksumRequest) GetKind() wire.Kind { return 58 }

// ChecksumReply is zero if the replica takes no part in the comparison.
type ChecksumReply struct {
	Checksum  string
	IsPending bool
	Lineage   raftstore.Lineage
}

// Code implements codec.Coder.
func (m *ChecksumReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	c.CodeString(&m.Checksum)
	c.CodeBool(&m.IsPending)
	if c.HasVersion(codec.Version4) {
		m.Lineage.Code(c)
	}
}

// GetKind implements wire.Message.
func (*ChecksumReply) GetKind() wire.Kind { return 59 }

func init() {
	wire.Register[ChecksumRequest]()
	wire.Register[ChecksumReply]()
}
