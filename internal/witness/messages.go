package witness

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// query asks for the LSN of Disk, or with zero for all LSNs. The recipient first stores LSN and Coordinators, unless they are zero.
type query struct {
	Disk         domain.DiskID
	LSN          DurableLSN
	Coordinators coordinatorList
	// IsAccepted reports that the operator has given up the coordinators that do not answer the sender.
	IsAccepted bool
	legacyQueryFields
}

// Code implements codec.Coder.
func (m *query) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Disk)
	c.CodeBool(&m.IsNewWitness)
	m.LSN.Code(c)
	m.Coordinators.Code(c)
	m.codeLists(c)
	if c.HasVersion(codec.Version6) {
		c.CodeBool(&m.IsAccepted)
	}
}

// GetKind implements wire.Message.
func (*query) GetKind() wire.Kind { return 42 }

// reply answers a query or a batchQuery. As a one-way message, it tells the owner of a disk that its LSN was refused.
type reply struct {
	// LSN is the sender's for query.Disk, or zero.
	LSN DurableLSN
	// MayLackLSNs is true unless the sender is a witness in StateVerified.
	MayLackLSNs bool
	// LSNs holds all of the sender's if query.Disk is zero, and otherwise the incarnations of the coordinators.
	LSNs []DurableLSN
	// ReplacedShards are those of the recoveries in the sender's view. Their leaders must commit nothing more.
	ReplacedShards []domain.ShardID
	// MayLackRecoveries reports a coordinator whose ReplacedShards proves nothing.
	MayLackRecoveries bool
	Coordinators      coordinatorList
	// StartID is the DurableLSN.Incarnation of the sender's own disk.
	StartID uint64
	// State refines MayLackLSNs. IsListFinal is true if the sender's own view has Coordinators, and no leaving one.
	// Without these two, an even number of coordinators waits in more cases.
	State       State
	IsListFinal bool
	// RefusedIndexes names the LSNs of a batchQuery that the sender has not stored.
	RefusedIndexes []int
	legacyReplyFields
}

// Code implements codec.Coder.
func (m *reply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	m.LSN.Code(c)
	c.CodeBool(&m.MayLackLSNs)
	codec.CodeList(c, &m.LSNs, (*DurableLSN).Code)
	codeShards(&m.ReplacedShards, c)
	m.Coordinators.Code(c)
	codec.CodeList(c, &m.StorageLists, (*legacyList).code)
	codec.CodeInt(c, &m.StartID)
	c.CodeBool(&m.MayLackRecoveries)
	codec.CodeInt(c, &m.AdoptedEpoch)
	m.codeLists(c)
	if c.HasVersion(codec.Version6) {
		codec.CodeInt(c, &m.State)
		c.CodeBool(&m.IsListFinal)
	}
	if c.RequireVersion(codec.Version6, len(m.RefusedIndexes) > 0) {
		codec.CodeList(c, &m.RefusedIndexes, func(index *int, c *codec.Codec) { codec.CodeInt(c, index) })
	}
}

// GetKind implements wire.Message.
func (*reply) GetKind() wire.Kind { return 43 }

func (m *reply) getState() State {
	switch {
	case !m.MayLackLSNs:
		return StateVerified
	case m.State == StateVerified || m.State >= stateCount:
		return stateUnknown
	}
	return m.State
}

// Report passes LSN to a node, which stores it soon.
type Report struct {
	LSN       DurableLSN
	overrides []legacyOverride
}

// Code implements codec.Coder.
func (m *Report) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	m.LSN.Code(c)
	codec.CodeList(c, &m.overrides, (*legacyOverride).code)
}

// GetKind implements wire.Message.
func (*Report) GetKind() wire.Kind { return 44 }

// batchQuery makes a witness store LSNs.
type batchQuery lsnList

// Code implements codec.Coder.
func (m *batchQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	(*lsnList)(m).Code(c)
}

// GetKind implements wire.Message.
func (*batchQuery) GetKind() wire.Kind { return 51 }

// relayRequest asks a coordinator to have LSNs attested. It gets no reply unless all of them are.
type relayRequest lsnList

// Code implements codec.Coder.
func (m *relayRequest) Code(c *codec.Codec) { (*batchQuery)(m).Code(c) }

// GetKind implements wire.Message.
func (*relayRequest) GetKind() wire.Kind { return 52 }

// relayReply has the longest reply.ReplacedShards that the relay has received.
type relayReply struct{ ReplacedShards []domain.ShardID }

// Code implements codec.Coder.
func (m *relayReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codeShards(&m.ReplacedShards, c)
}

// GetKind implements wire.Message.
func (*relayReply) GetKind() wire.Kind { return 53 }

func codeShards(shards *[]domain.ShardID, c *codec.Codec) {
	codec.CodeList(c, shards, func(shard *domain.ShardID, c *codec.Codec) { codec.CodeInt(c, shard) })
}

func init() {
	wire.Register[batchQuery]()
	wire.Register[relayRequest]()
	wire.Register[relayReply]()
	wire.Register[query]()
	wire.Register[reply]()
	wire.Register[Report]()
}
