package progress

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// query asks a peer for its penalty. The sequencer always counts.
type query struct {
	NeedsShards bool
	// SuspectShards are those that the sender may lack. The peer checks them continuously.
	SuspectShards []domain.ShardID
}

// Code implements codec.Coder.
func (m *query) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	c.CodeBool(&m.NeedsShards)
	codec.CodeList(c, &m.SuspectShards, func(id *domain.ShardID, c *codec.Codec) { codec.CodeInt(c, id) })
}

// GetKind implements wire.Message.
func (*query) GetKind() wire.Kind { return 120 }

// answer is the reply to a query.
type answer struct {
	// Penalty is the upper bound of the sender's penalty.
	Penalty penalty
}

// Code implements codec.Coder.
func (m *answer) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Penalty)
}

// GetKind implements wire.Message.
func (*answer) GetKind() wire.Kind { return 121 }

func init() {
	wire.Register[query]()
	wire.Register[answer]()
}
