package sequencer

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// stride separates the values of one member. Member i offers those congruent to i.
const stride = cluster.MaxSequencerMembers

func getMajority(memberCount int) int { return memberCount/2 + 1 }

// allocateRequest raises a member's counter to Floor and then reserves Count values above it. It is
// one-way, so that an allocation needs one timer rather than one for each member.
type allocateRequest struct {
	Epoch uint64
	// Allocation is unique for the sending node, across restarts too.
	Allocation uint64
	Floor      wire.Revision
	Count      int64
	Claims     []Claim
	// SendTime is the client's clock, which the reply repeats.
	SendTime time.Duration
	// IsDeclared is false only in version 2, which lacks the fields from here on.
	IsDeclared bool
	// The member raises the bounds of WrittenKeys to Floor and all bounds to MinBound. It reports those of ReadKeys.
	WrittenKeys, ReadKeys []KeyHash
	MinBound              wire.Revision
}

// Code implements wire.Coder.
func (m *allocateRequest) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Epoch)
	wire.CodeInt(c, &m.Allocation)
	wire.CodeInt(c, &m.Floor)
	wire.CodeInt(c, &m.Count)
	wire.CodeList(c, &m.Claims, (*Claim).Code)
	wire.CodeInt(c, &m.SendTime)
	if c.HasVersion(wire.Version3) {
		c.CodeBool(&m.IsDeclared)
		wire.CodeList(c, &m.WrittenKeys, (*KeyHash).Code)
		wire.CodeList(c, &m.ReadKeys, (*KeyHash).Code)
		wire.CodeInt(c, &m.MinBound)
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
	Counter  wire.Revision
	SendTime time.Duration
	// Interval is the time that each client should leave between requests like this one.
	Interval time.Duration
	// Attester is the member's incarnation, or zero if it knows a later term than one of the claims.
	Attester incarnation
	// Bounds has an element for each read key, or none if the epoch has no bounds.
	Bounds []wire.Revision
}

// Code implements wire.Coder.
func (m *allocateReply) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Epoch)
	wire.CodeInt(c, &m.Allocation)
	wire.CodeInt(c, &m.Count)
	wire.CodeInt(c, &m.Counter)
	wire.CodeInt(c, &m.SendTime)
	wire.CodeInt(c, &m.Interval)
	wire.CodeInt(c, &m.Attester)
	if c.HasVersion(wire.Version3) {
		wire.CodeList(c, &m.Bounds, func(bound *wire.Revision, c *wire.Codec) { wire.CodeInt(c, bound) })
	}
}

// GetKind implements wire.Message.
func (*allocateReply) GetKind() wire.Kind { return 61 }

// allocateRefusal tells a client that the node cannot serve its request now, and which epoch the
// node knows. Clients thus learn of a new epoch without waiting for the catalog.
type allocateRefusal struct {
	Epoch   uint64
	Members []wire.NodeID
}

// Code implements wire.Coder.
func (m *allocateRefusal) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Epoch)
	wire.CodeList(c, &m.Members, func(id *wire.NodeID, c *wire.Codec) { wire.CodeInt(c, id) })
}

// GetKind implements wire.Message.
func (*allocateRefusal) GetKind() wire.Kind { return 62 }

// stopRequest asks the member that is bound to Disk never to answer in the sealed Epoch again.
type stopRequest struct {
	Epoch uint64
	Disk  wire.DiskID
}

// Code implements wire.Coder.
func (m *stopRequest) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Epoch)
	wire.CodeInt(c, &m.Disk)
}

// GetKind implements wire.Message.
func (*stopRequest) GetKind() wire.Kind { return 63 }

// stopReply answers a stopRequest.
type stopReply struct {
	IsStopped bool
}

// Code implements wire.Coder.
func (m *stopReply) Code(c *wire.Codec) {
	c.CodeBool(&m.IsStopped)
}

// GetKind implements wire.Message.
func (*stopReply) GetKind() wire.Kind { return 64 }

func listMemberNodes(members []cluster.SequencerMember) []wire.NodeID {
	nodes := make([]wire.NodeID, len(members))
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
