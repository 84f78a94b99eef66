package wire

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// CompareTarget is the field of a key that a compare examines.
type CompareTarget uint8

// The fields that a compare can examine. All are zero for an absent key.
const (
	CompareModRevision CompareTarget = iota
	CompareCreateRevision
	CompareVersion
	CompareLease
)

// CompareLastChange is CompareModRevision, except that it also sees the deletion of an absent key. It supports only
// OperatorLess, and is false if compaction may have discarded a deletion at or above the operand.
//
// In a write with MutationNone it is a fence, and raises the shard's undo floor to the operand, or at most to the write's
// revision. In any other write it is false unless the operand is above that floor.
const CompareLastChange CompareTarget = 100

// CompareOperator relates the key's field, on the left, to the operand.
type CompareOperator uint8

// The operators of a compare.
const (
	OperatorEqual CompareOperator = iota
	OperatorNotEqual
	OperatorLess
	OperatorGreater
)

// Compare is one condition of a write.
type Compare struct {
	Field    CompareTarget
	Operator CompareOperator
	Operand  int64
}

// Code implements codec.Coder.
func (m *Compare) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, m.Field == CompareLastChange)
	codec.CodeInt(c, &m.Field)
	codec.CodeInt(c, &m.Operator)
	codec.CodeInt(c, &m.Operand)
}

// Mutation is the effect of a write whose compares all hold.
type Mutation uint8

// The effects of a write.
const (
	MutationNone Mutation = iota
	MutationPut
	MutationDelete
)

// Write is a single-key transaction.
type Write struct {
	Key      string
	Compares []Compare
	Mutation Mutation
	Value    []byte
	Lease    int64
	TTL      time.Duration
	// WithPrevious requests the previous value also when the compares hold.
	WithPrevious bool

	// The shard client sets the remaining fields.

	Request domain.RequestID
	// RoutingVersion is the catalog version that routed this attempt. A shard refuses the
	// attempt if it acquired the key at a later version.
	RoutingVersion uint64
	// IsRetry makes the shard search the versions above Since for Request before it compares.
	IsRetry bool
	Since   domain.Revision
}

// Code implements codec.Coder.
func (m *Write) Code(c *codec.Codec) {
	c.CodeString(&m.Key)
	codec.CodeList(c, &m.Compares, (*Compare).Code)
	codec.CodeInt(c, &m.Mutation)
	c.CodeBytes(&m.Value)
	codec.CodeInt(c, &m.Lease)
	codec.CodeInt(c, &m.TTL)
	c.CodeBool(&m.WithPrevious)
	m.Request.Code(c)
	codec.CodeInt(c, &m.RoutingVersion)
	c.CodeBool(&m.IsRetry)
	codec.CodeInt(c, &m.Since)
}

// WriteRequest is one attempt at a write. Only the leader of Term accepts it. That leader executes
// an attempt at most once and repeats its reply, so a copy may be sent again.
type WriteRequest struct {
	Target
	Term uint64
	// Attempt numbers the attempts of one session on one shard.
	Attempt uint64
	// OldestAttempt is the lowest attempt whose reply the session still awaits.
	OldestAttempt uint64
	Write
}

// Code implements codec.Coder.
func (m *WriteRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Term)
	codec.CodeInt(c, &m.Attempt)
	codec.CodeInt(c, &m.OldestAttempt)
	m.Write.Code(c)
}

// GetKind implements Message.
func (*WriteRequest) GetKind() Kind { return 1 }

// WriteReply answers a WriteRequest.
type WriteReply struct {
	Header
	// Revision is the write's position in the order, also if nothing changed.
	Revision  domain.Revision
	Succeeded bool
	// Previous is the key before the write. Its Value is omitted if Succeeded is true and
	// WithPrevious was false.
	Previous domain.KeyValue
	Stages   WriteStages
}

// Code implements codec.Coder.
func (m *WriteReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.Header.Code(c)
	codec.CodeInt(c, &m.Revision)
	c.CodeBool(&m.Succeeded)
	m.Previous.Code(c)
	m.Stages.Code(c)
}

// GetKind implements Message.
func (*WriteReply) GetKind() Kind { return 2 }

// ReadRequest asks the leader for a linearizable point read.
type ReadRequest struct {
	Target
	Key string
}

// Code implements codec.Coder.
func (m *ReadRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	c.CodeString(&m.Key)
}

// GetKind implements Message.
func (*ReadRequest) GetKind() Kind { return 3 }

// ReadReply holds the state of the key at Revision. KeyValue is zero if the key is absent.
type ReadReply struct {
	Header
	Revision domain.Revision
	KeyValue domain.KeyValue
}

// Code implements codec.Coder.
func (m *ReadReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	codec.CodeInt(c, &m.Revision)
	m.KeyValue.Code(c)
}

// GetKind implements Message.
func (*ReadReply) GetKind() Kind { return 4 }

// LeaderWaitTimeout is how long a replica delays the reply to a LeaderRequest, rounded up to its next tick.
const LeaderWaitTimeout = 500 * time.Millisecond

// LeaderRequest asks any replica who leads. The reply is a Refusal with StatusNotLeader.
type LeaderRequest struct {
	Target
	// MinTerm, unless it is zero, makes a replica that does not lead delay its reply until it knows a
	// leader of that term or a later one, or LeaderWaitTimeout has passed.
	MinTerm uint64
}

// Code implements codec.Coder.
func (m *LeaderRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.MinTerm)
}

// GetKind implements Message.
func (*LeaderRequest) GetKind() Kind { return 5 }

// Refusal is the reply to any shard request that carries only a header.
type Refusal struct {
	Header
}

// Code implements codec.Coder.
func (m *Refusal) Code(c *codec.Codec) {
	m.Header.Code(c)
}

// GetKind implements Message.
func (*Refusal) GetKind() Kind { return 6 }

func init() {
	Register[WriteRequest]()
	Register[WriteReply]()
	Register[ReadRequest]()
	Register[ReadReply]()
	Register[LeaderRequest]()
	Register[Refusal]()
}
