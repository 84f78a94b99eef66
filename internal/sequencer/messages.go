package sequencer

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// stride separates the values of one member. Member i offers those congruent to i.
const stride = cluster.MaxSequencerMembers

func getMajority(memberCount int) int { return memberCount/2 + 1 }

// getOfferQuorum returns the size of the smallest set that overlaps every majority. For an even memberCount, that is no majority.
func getOfferQuorum(memberCount int) int {
	if failpoint.IsEnabled("offer-quorum-misses-majority") {
		return max(memberCount-getMajority(memberCount), 1)
	}
	return max(memberCount-getMajority(memberCount)+1, 1)
}

// allocateRequest raises a member's counter to Floor and then reserves Count values above it. It is
// one-way, so that an allocation needs one timer rather than one for each member.
type allocateRequest struct {
	Epoch uint64
	// Allocation is unique for the sending node, across restarts too.
	Allocation uint64
	Floor      domain.Revision
	Count      int64
	Claims     []Claim
	// SendTime is the client's clock, which the reply repeats.
	SendTime time.Duration
	// IsDeclared is always true, because a member of v0.5.0 requires that.
	IsDeclared bool
	// The member raises the bounds of WrittenKeys to Floor and all bounds to MinBound. It reports those of ReadKeys.
	WrittenKeys, ReadKeys []KeyHash
	MinBound              domain.Revision
	// The bounds of ReadTypes follow those of ReadKeys in the reply.
	ReadTypes []ShardType `since:"6"`
}

// Code implements codec.Coder.
func (m *allocateRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Epoch)
	codec.CodeInt(c, &m.Allocation)
	codec.CodeInt(c, &m.Floor)
	codec.CodeInt(c, &m.Count)
	codec.CodeList(c, &m.Claims, (*Claim).Code)
	codec.CodeInt(c, &m.SendTime)
	c.CodeBool(&m.IsDeclared)
	codec.CodeList(c, &m.WrittenKeys, (*KeyHash).Code)
	codec.CodeList(c, &m.ReadKeys, (*KeyHash).Code)
	codec.CodeInt(c, &m.MinBound)
	if c.HasVersion(codec.Version6) {
		codec.CodeList(c, &m.ReadTypes, (*ShardType).Code)
	}
}

// GetKind implements wire.Message.
func (*allocateRequest) GetKind() wire.Kind { return 60 }

// allocateReply holds the member's counter after the request, which is the last reserved value.
type allocateReply struct {
	Epoch      uint64
	Allocation uint64
	// Count repeats the request's, to tell an offer from the acknowledgement of a floor.
	Count    int64
	Counter  domain.Revision
	SendTime time.Duration
	// Interval encodes load.ClientCount, as legacyIntervalPerClient for each client.
	Interval time.Duration
	// Attester is the member's incarnation, or zero if it knows a later term than one of the claims.
	Attester incarnation
	// Bounds has an element for each read key and type, or none if the epoch has no bounds.
	Bounds []domain.Revision
	// OperationRate is load.OperationRate.
	OperationRate int64
	// CompactRevision is that of the member's view.
	CompactRevision domain.Revision
}

// Code implements codec.Coder.
func (m *allocateReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Epoch)
	codec.CodeInt(c, &m.Allocation)
	codec.CodeInt(c, &m.Count)
	codec.CodeInt(c, &m.Counter)
	codec.CodeInt(c, &m.SendTime)
	codec.CodeInt(c, &m.Interval)
	codec.CodeInt(c, &m.Attester)
	codec.CodeList(c, &m.Bounds, func(bound *domain.Revision, c *codec.Codec) { codec.CodeInt(c, bound) })
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.OperationRate)
	}
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.CompactRevision)
	}
}

// GetKind implements wire.Message.
func (*allocateReply) GetKind() wire.Kind { return 61 }

// allocateRefusal tells a client that the node cannot serve its request now, and which epoch the
// node knows. Clients thus learn of a new epoch without waiting for the catalog.
type allocateRefusal struct {
	Epoch   uint64
	Members []domain.NodeID
}

// Code implements codec.Coder.
func (m *allocateRefusal) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Epoch)
	codec.CodeList(c, &m.Members, func(id *domain.NodeID, c *codec.Codec) { codec.CodeInt(c, id) })
}

// GetKind implements wire.Message.
func (*allocateRefusal) GetKind() wire.Kind { return 62 }

// stopRequest asks the member that is bound to Disk never to answer in the sealed Epoch again.
type stopRequest struct {
	Epoch uint64
	Disk  domain.DiskID
}

// Code implements codec.Coder.
func (m *stopRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Epoch)
	codec.CodeInt(c, &m.Disk)
}

// GetKind implements wire.Message.
func (*stopRequest) GetKind() wire.Kind { return 63 }

// stopReply answers a stopRequest.
type stopReply struct {
	IsStopped bool
}

// Code implements codec.Coder.
func (m *stopReply) Code(c *codec.Codec) {
	c.CodeBool(&m.IsStopped)
}

// GetKind implements wire.Message.
func (*stopReply) GetKind() wire.Kind { return 64 }

func listMemberNodes(members []cluster.SequencerMember) []domain.NodeID {
	nodes := make([]domain.NodeID, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}

func init() {
	wire.Register[allocateRequest]()
	wire.Register[allocateReply]()
	wire.Register[allocateRefusal]()
	wire.Register[stopRequest]()
	wire.Register[stopReply]()
}
