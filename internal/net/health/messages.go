package health

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// query asks a peer for its score. The sequencer always counts.
type query struct {
	// No supported release reads the fields.
	NeedsShards   bool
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
	// Score is the upper bound of the sender's score.
	Score score
}

// Code implements codec.Coder.
func (m *answer) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Score)
}

// GetKind implements wire.Message.
func (*answer) GetKind() wire.Kind { return 121 }

func init() {
	wire.Register[query]()
	wire.Register[answer]()
}
