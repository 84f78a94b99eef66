package progress

import "github.com/rovana-cloud/kshard/internal/wire"

// query asks a peer for its penalty. The sequencer always counts.
type query struct {
	NeedsShards bool
	// SuspectShards are those that the sender may lack. The peer checks them continuously.
	SuspectShards []wire.ShardID
}

// Code implements wire.Coder.
func (m *query) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version3, true)
	c.CodeBool(&m.NeedsShards)
	wire.CodeList(c, &m.SuspectShards, func(id *wire.ShardID, c *wire.Codec) { wire.CodeInt(c, id) })
}

// GetKind implements wire.Message.
func (*query) GetKind() wire.Kind { return 120 }

// answer is the reply to a query.
type answer struct {
	// Penalty is the upper bound of the sender's penalty.
	Penalty penalty
}

// Code implements wire.Coder.
func (m *answer) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version3, true)
	wire.CodeInt(c, &m.Penalty)
}

// GetKind implements wire.Message.
func (*answer) GetKind() wire.Kind { return 121 }

func init() {
	wire.Register[query]()
	wire.Register[answer]()
}
