package replication

import "github.com/rovana-cloud/kshard/internal/wire"

// checksumRequest asks for the recipient's checksum in a comparison, or starts that comparison.
type checksumRequest struct {
	peerHeader
	// Comparison is zero if the sender asks its leader for a new comparison.
	Comparison uint64
	// StartIndex is zero unless the request starts the comparison.
	StartIndex uint64
}

// Code implements wire.Coder.
func (m *checksumRequest) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version3, true)
	m.peerHeader.Code(c)
	wire.CodeInt(c, &m.Comparison)
	wire.CodeInt(c, &m.StartIndex)
}

// GetKind implements wire.Message.
func (*checksumRequest) GetKind() wire.Kind { return 58 }

// checksumReply is zero if the replica takes no part in the comparison.
type checksumReply struct {
	Checksum  string
	IsPending bool
	Lineage   lineage
}

// Code implements wire.Coder.
func (m *checksumReply) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version3, true)
	c.CodeString(&m.Checksum)
	c.CodeBool(&m.IsPending)
	if c.HasVersion(wire.Version4) {
		m.Lineage.Code(c)
	}
}

// GetKind implements wire.Message.
func (*checksumReply) GetKind() wire.Kind { return 59 }

func init() {
	wire.Register[checksumRequest]()
	wire.Register[checksumReply]()
}
