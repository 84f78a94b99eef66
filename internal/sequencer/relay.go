package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Every member sees every direct allocation, which saturates the members of a large cluster. There,
// a client asks one member's node, its relay, whose own client combines the requests into one
// allocation. That allocation starts after the request and ends before the reply, so both invariants
// hold. A relay costs about 1.5 round trips more; see journal/scale-sequencer-relays.md.
const (
	// relayTimeout is how long a client waits before it allocates directly and changes its relay.
	relayTimeout = 40 * time.Millisecond
	// A direct allocation costs the members several times the packets of a relayed one. While a majority
	// of them is slow, the timeout is therefore this multiple of their latency, or of a stretched tick; see journal/congestion.md.
	relayTimeoutFactor = 4
)

// relayRequest asks the receiver's client to allocate Count revisions under Claims.
type relayRequest struct {
	Count  int64
	Claims []Claim
	// The remaining fields are those of allocateRequest.
	IsDeclared  bool
	Floor       domain.Revision
	WrittenKeys []KeyHash
}

// Code implements codec.Coder.
func (m *relayRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Count)
	codec.CodeList(c, &m.Claims, (*Claim).Code)
	c.CodeBool(&m.IsDeclared)
	codec.CodeInt(c, &m.Floor)
	codec.CodeList(c, &m.WrittenKeys, (*KeyHash).Code)
}

// GetKind implements wire.Message.
func (*relayRequest) GetKind() wire.Kind { return 65 }

// relayReply holds the Range of a relayRequest.
type relayReply struct {
	Last         domain.Revision
	Attestations attestations
	// CompactRevision is the result of the relay's GetCompactRevision.
	CompactRevision domain.Revision
	// Load is what the members have reported to the relay. The caller derives its tick interval from it.
	Load load
}

// Code implements codec.Coder.
func (m *relayReply) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Last)
	m.Attestations.Code(c)
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.CompactRevision)
	}
	if c.HasVersion(codec.Version6) {
		codec.CodeInt(c, &m.Load.OperationRate)
		codec.CodeInt(c, &m.Load.ClientCount)
	}
}

// GetKind implements wire.Message.
func (*relayReply) GetKind() wire.Kind { return 66 }

func (c *Client) needsRelays(state *cluster.State) bool {
	return min(len(state.Shards), len(state.Nodes)) >= c.loop.Tuning.Sequencer.MinRelayClientCount
}

func (c *Client) hasRelay() bool {
	return c.usesRelays && len(c.members) > 0 && !slices.Contains(c.members, c.loop.ID)
}

// getRelayIndex shifts each run of relayRunLength IDs by one. IDs are often assigned to zones in turn, so
// the nodes of one zone would otherwise share a third of the members.
func (c *Client) getRelayIndex() int {
	const relayRunLength = 32
	return (int(c.loop.ID+c.loop.ID/relayRunLength) + c.relayOffset) % len(c.members)
}

// GetRelay returns the member through which the client currently allocates, or zero.
func (c *Client) GetRelay() domain.NodeID {
	if !c.hasRelay() {
		return 0
	}
	return c.members[c.getRelayIndex()]
}

// isUsableRelay reports whether the member at index is neither slow nor silent.
func (c *Client) isUsableRelay(index int) bool {
	return !c.slowMembers.hasMember(index) && !c.loop.GetPath(c.members[index]).IsSilent()
}

// changeRelay takes a random step, which spreads the clients of a failed relay over all others. It prefers the usable ones.
func (c *Client) changeRelay() {
	current := c.getRelayIndex()
	steps := c.loop.Random.Perm(max(len(c.members)-1, 1))
	usable := slices.IndexFunc(steps, func(step int) bool { return c.isUsableRelay((current + 1 + step) % len(c.members)) })
	c.relayOffset += 1 + steps[max(usable, 0)]
}

// relayAllocation sends a to the relay, and reports whether the client has one.
func (c *Client) relayAllocation(a *allocation) bool {
	if !c.hasRelay() {
		return false
	}
	if !c.isUsableRelay(c.getRelayIndex()) {
		c.changeRelay()
	}
	sendTime, timeout := c.loop.GetTime(), max(relayTimeout, relayTimeoutFactor*max(c.quorumLatency, c.tick.stretch.minInterval))
	request := &relayRequest{Count: a.count, Claims: a.claims, IsDeclared: true, Floor: a.floor, WrittenKeys: a.writtenKeys}
	c.loop.Call(c.GetRelay(), request, timeout, func(message wire.Message, _ error) {
		if reply, ok := message.(*relayReply); ok && len(reply.Attestations) <= cluster.MaxSequencerMembers {
			c.tick.reportedLoad, c.compactRevision = reply.Load, max(c.compactRevision, reply.CompactRevision)
			// The reply may show that the members are fast again, but one slow relay says nothing about the others.
			c.recordQuorumLatency(min((c.loop.GetTime()-sendTime)/2, c.quorumLatency))
			c.completeAllocation(a, reply.Last, reply.Attestations)
			return
		}
		c.changeRelay()
		c.startAllocation(a)
	})
	return true
}

func (c *Client) handleRelayRequest(caller eventloop.Caller, request *relayRequest) {
	// A node that is no member might relay the request again.
	if request.Count < 0 || request.Count > int64(cluster.CeilingStep) || !slices.Contains(c.members, c.loop.ID) {
		c.loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
		return
	}
	c.claims, c.writtenKeys = append(c.claims, request.Claims...), append(c.writtenKeys, request.WrittenKeys...)
	// The floor is a result of the caller, and the base of the combined allocation must not be lower.
	if failpoint.IsEnabled("relay-uses-own-floor") {
		request.Floor = 0
	}
	c.knownRevision = max(c.knownRevision, request.Floor)
	// The caller has waited for its tick.
	c.triggerStart()
	c.Allocate(int(request.Count), func(result Range) {
		// A caller gets its first revision after a recovery directly, which shows that it knows of that recovery.
		if request.Floor < c.recoveryRevision {
			c.loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
			return
		}
		c.loop.Reply(caller, &relayReply{Last: result.Last, Attestations: result.attestations, CompactRevision: c.compactRevision, Load: c.tick.reportedLoad})
	})
}

func init() {
	wire.Register[relayRequest]()
	wire.Register[relayReply]()
}
