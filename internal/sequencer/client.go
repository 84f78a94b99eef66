package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/measure"
)

const (
	// hedgeDelay is how long an allocation with a quorum of offers waits for the remaining ones.
	hedgeDelay = 4 * time.Millisecond
	// idleHedgeDelay replaces hedgeDelay for a read while no other call waits behind it. A hedged
	// read can report more than an idle store's last write; see journal/quorum-sequencer.md.
	idleHedgeDelay = 20 * time.Millisecond
	// busyHedgeDelay replaces hedgeDelay for minBusyCount writes or reads, which show that the store is not idle.
	busyHedgeDelay = time.Millisecond
	minBusyCount   = 4
	minResendDelay = 10 * time.Millisecond
	maxResendDelay = 200 * time.Millisecond
)

// Range is the result of one Allocate call.
type Range struct {
	// Last is the caller's last revision, or the current revision if it requested none.
	Last         domain.Revision
	count        int
	attestations attestations
}

// GetRevision returns the caller's revision number index, counted from zero in ascending order.
func (r Range) GetRevision(index int) domain.Revision {
	return r.Last - domain.Revision(r.count-1-index)*stride
}

type waiter struct {
	count int
	done  func(Range)
}

// Client allocates revisions for all callers of one process.
type Client struct {
	loop *eventloop.Loop
	// epoch and members are the newest known membership. The epoch is zero before the first.
	epoch   uint64
	members []domain.NodeID
	// recoveryRevision is that of the last recovery in the view, or zero.
	recoveryRevision domain.Revision
	// suspected holds the members that no allocation waits for. They still get every request.
	suspected memberSet
	// slowMembers are those that the catalog marks as slow. They count as suspected however fast their last reply
	// was, and are no relays.
	slowMembers memberSet
	// relayOffset selects this client's relay among the members, if usesRelays is set.
	usesRelays  bool
	relayOffset int
	// maxAdvanceDelay is the maxResendDelay of Advance, which every storage node calls also while the members do not serve.
	maxAdvanceDelay time.Duration

	// waiters, claims and writtenKeys are those of the calls for the next allocation.
	waiters     []waiter
	claims      []Claim
	writtenKeys []KeyHash
	// triggerStart starts that allocation without waiting for a tick. isDue is set while it waits for collecting.
	triggerStart, triggerStartInTick func()
	isDue                            bool
	tick                             tickController
	// boundReads wait for triggerBoundRead. boundReadCount is the number of active allocations for earlier ones.
	boundReads       []boundRead
	boundReadCount   int
	triggerBoundRead func()
	// collecting is the shared allocation that lacks its choice or a majority of offers, or nil.
	collecting *allocation
	// active holds the incomplete allocations, oldest first.
	active           []*allocation
	lastAllocationID uint64
	isAdvancing      bool
	// quorumLatency is a moving average of the time until a quorum of offers has arrived.
	quorumLatency   time.Duration
	knownRevision   domain.Revision
	compactRevision domain.Revision
	durations       measure.Histogram
}

// NewClient returns the node's client. A node has at most one.
func NewClient(loop *eventloop.Loop, view *cluster.View) *Client {
	// A random origin keeps replies to an earlier process from matching new allocations.
	c := &Client{loop: loop, tick: tickController{loop: loop}, lastAllocationID: loop.Random.Uint64() >> 9}
	c.triggerStart, c.triggerBoundRead = loop.NewTrigger(c.startSharedAllocation), loop.NewTrigger(c.startBoundRead)
	// The second deferral lets all rounds of the tick join.
	c.triggerStartInTick = loop.NewTickTrigger(c.triggerStart)
	eventloop.Handle(loop, c.handleReply)
	eventloop.Handle(loop, c.handleRelayRequest)
	eventloop.Handle(loop, func(caller eventloop.Caller, refusal *allocateRefusal) {
		if refusal.Epoch > c.epoch {
			c.switchEpoch(refusal.Epoch, refusal.Members)
		} else {
			c.suspectMember(caller.Node)
		}
	})
	loop.AddDisconnectListener(c.suspectMember)
	followState := func(state *cluster.State) {
		c.usesRelays, c.recoveryRevision = c.needsRelays(state), state.GetLastRecoveryRevision()
		if self := state.FindNode(loop.ID); self == nil || !self.HasRole(cluster.RoleGateway) {
			c.maxAdvanceDelay = min(cluster.GetMinRetryInterval(len(state.Nodes)), time.Second)
		} else {
			c.maxAdvanceDelay = 0 // A gateway would take its own delay for a stall.
		}
		if state.Sequencer.Epoch > c.epoch {
			c.switchEpoch(state.Sequencer.Epoch, listMemberNodes(state.Sequencer.Members))
		}
		c.tick.followState(state)
		c.slowMembers = 0
		for index, node := range c.members {
			if state.IsSlowNode(node) {
				c.slowMembers.addMember(index)
			}
		}
	}
	view.AddListener(followState)
	followState(view.GetState())
	return c
}

// Allocate reserves count revisions and passes them to done, never before Allocate returns. They
// are above the result of every call, on any node, that completed before this one began. With a
// count of zero it reads the current revision, which is at or above those results. It retries until
// a majority of the members answers. The calls of one tick share an allocation, and may complete out of order.
func (c *Client) Allocate(count int, done func(Range)) {
	c.waiters = append(c.waiters, waiter{count: count, done: done})
	if c.collecting != nil {
		c.shortenHedgeDelay(c.collecting)
	}
	c.triggerStartInTick()
}

// AllocateAsLeader is Allocate for the leader of a shard, which must use no other way to allocate
// the revisions of its log. Trust interprets the result.
//
// writtenKeys are the keys that the revisions may change. Unless there are none, the shard must close no
// revision between GetKnownRevision, as of this call, and the last of those changes.
func (c *Client) AllocateAsLeader(claim Claim, writtenKeys []KeyHash, count int, done func(Range)) {
	c.claims, c.writtenKeys = append(c.claims, claim), append(c.writtenKeys, writtenKeys...)
	c.Allocate(count, done)
	c.triggerStart() // The round has waited for its tick.
}

// Advance calls done once all later revisions will exceed floor. It waits for the catalog's ceiling
// to reach floor, without delaying Allocate.
func (c *Client) Advance(floor domain.Revision, done func()) {
	c.startAllocation(&allocation{floor: floor, maxResendDelay: c.maxAdvanceDelay, waiters: []waiter{{done: func(Range) { done() }}}})
}

// GetKnownRevision returns the highest result so far, or zero.
func (c *Client) GetKnownRevision() domain.Revision { return c.knownRevision }

// GetCompactRevision returns the highest compaction revision that a member has reported.
// Once an allocation has completed, it covers each compaction that a majority of the members knew at its start.
func (c *Client) GetCompactRevision() domain.Revision { return c.compactRevision }

func (c *Client) startSharedAllocation() {
	c.isDue = c.collecting != nil && len(c.waiters) > 0
	if c.isDue || len(c.waiters) == 0 {
		return
	}
	// The known revision as a floor keeps the counters close together, and is the base of the written keys.
	a := &allocation{floor: c.knownRevision, waiters: c.waiters, claims: c.claims, writtenKeys: c.writtenKeys, startTime: c.loop.GetTime()}
	for _, caller := range c.waiters {
		a.count += int64(caller.count)
	}
	c.collecting = a
	c.waiters, c.claims, c.writtenKeys = make([]waiter, 0, len(c.waiters)), nil, nil
	if !c.relayAllocation(a) {
		c.startAllocation(a)
	}
}

func (c *Client) startAllocation(a *allocation) {
	c.lastAllocationID++
	a.id = c.lastAllocationID
	c.active = append(c.active, a)
	c.restartAllocation(a)
}

// restartAllocation discards all replies, and asks the members of the current epoch.
func (c *Client) restartAllocation(a *allocation) {
	a.replySet, a.startTime = replySet{memberCount: len(c.members)}, c.loop.GetTime()
	a.resendDelay = c.getFirstResendDelay()
	c.sendRequests(a, allMembers)
}

// getFirstResendDelay is longer for a client whose relay has just been slow, as all members may be.
func (c *Client) getFirstResendDelay() time.Duration {
	delay := minResendDelay
	if c.hasRelay() {
		delay = relayTimeout
	}
	return min(delay+2*c.quorumLatency, maxResendDelay)
}

func (c *Client) recordQuorumLatency(latency time.Duration) {
	c.quorumLatency += (min(latency, maxResendDelay) - c.quorumLatency) / 8
}

func (c *Client) switchEpoch(epoch uint64, members []domain.NodeID) {
	if len(members) == 0 || len(members) > cluster.MaxSequencerMembers {
		return
	}
	c.epoch, c.members, c.suspected, c.slowMembers = epoch, members, 0, 0
	for _, a := range c.active {
		c.restartAllocation(a)
	}
}

// sendRequests asks recipients for the missing offers or, once an offer is chosen, raises the lower counters
// to it. It repeats that for all members, with exponential backoff.
func (c *Client) sendRequests(a *allocation, recipients memberSet) {
	request := &allocateRequest{
		Epoch: c.epoch, Allocation: a.id, Floor: a.floor, Count: a.count, Claims: a.claims, SendTime: c.loop.GetTime(),
		IsDeclared: true, WrittenKeys: a.writtenKeys, ReadKeys: a.readKeys, MinBound: a.minBound, ReadTypes: a.readTypes,
	}
	answered := a.offered
	if a.chosen != 0 {
		request.Floor, request.Count, request.WrittenKeys, answered = a.chosen, 0, nil, a.findMembersAtOrAbove(a.chosen)
	}
	for index, node := range c.members {
		if recipients.hasMember(index) && !answered.hasMember(index) {
			c.sendRequest(node, request)
		}
	}
	a.timer.Stop()
	a.timer = c.loop.RunAfter(a.resendDelay, func() {
		a.resendDelay = min(2*a.resendDelay, max(maxResendDelay, a.maxResendDelay))
		c.sendRequests(a, allMembers)
	})
}

// sendRequest takes the path around a cut link only if the direct links reach no majority.
func (c *Client) sendRequest(node domain.NodeID, request *allocateRequest) {
	if c.loop.GetPeer(node).IsRelayed && !c.hasDirectMajority() {
		c.loop.NotifyOverPath(node, request)
	} else {
		c.loop.Notify(node, request)
	}
}

func (c *Client) hasDirectMajority() bool {
	reachedCount := 0
	for _, node := range c.members {
		if !c.loop.GetPeer(node).Direct.IsSilent() {
			reachedCount++
		}
	}
	return reachedCount >= getMajority(len(c.members))
}

func (c *Client) suspectMember(node domain.NodeID) {
	if index := slices.Index(c.members, node); index >= 0 && !c.suspected.hasMember(index) {
		c.suspected.addMember(index)
		if c.collecting != nil {
			c.advanceAllocation(c.collecting)
		}
	}
}

func (c *Client) handleReply(caller eventloop.Caller, reply *allocateReply) {
	index := slices.Index(c.members, caller.Node)
	if reply.Epoch != c.epoch || index < 0 {
		return
	}
	c.tick.reportedLoad, c.compactRevision = reply.getLoad(), max(c.compactRevision, reply.CompactRevision)
	if !caller.IsRelayed() {
		c.loop.GetPeer(caller.Node).Direct.RecordReply(c.loop.GetTime() - reply.SendTime)
	}
	// A late reply does not end a suspicion, or a slow member would cost hedgeDelay every time.
	if c.suspected.hasMember(index) && c.loop.GetTime()-reply.SendTime <= c.quorumLatency+hedgeDelay/2 {
		c.suspected.removeMember(index)
	}
	for _, a := range c.active {
		if a.id == reply.Allocation {
			a.recordReply(index, reply.Counter, reply.Count == a.count)
			a.recordAttestation(index, reply)
			a.recordBounds(index, reply)
			c.advanceAllocation(a)
			return
		}
	}
}

func (c *Client) advanceAllocation(a *allocation) {
	candidate := a.findCandidate()
	if candidate == 0 {
		return
	}
	isFirstCandidate := !a.hasCandidate
	if isFirstCandidate {
		a.hasCandidate = true
		c.recordQuorumLatency(c.loop.GetTime() - a.startTime)
	}
	switch unlikely := (c.suspected | c.slowMembers) &^ a.offered; {
	case a.findMembersAtOrAbove(candidate).countMembers() >= getMajority(len(c.members)):
		c.completeAllocation(a, candidate, a.listAttestations(candidate))
	case a.chosen != 0:
		c.writeBack(a)
	// Different offers need all members for one round trip, so more of them only help an idle store to a lower choice.
	case unlikely != 0 && a.isBusy(), (a.offered | unlikely).countMembers() == len(c.members):
		c.hedgeAllocation(a)
	case isFirstCandidate:
		c.scheduleHedge(a, len(c.waiters) == 0 && len(c.active) == 1)
	}
}

// shortenHedgeDelay runs when another call arrives, which shows that the store is not idle.
func (c *Client) shortenHedgeDelay(a *allocation) {
	if a.hasIdleHedgeDelay {
		c.scheduleHedge(a, false)
	}
}

func (c *Client) scheduleHedge(a *allocation, isOnlyCall bool) {
	delay := hedgeDelay
	a.hasIdleHedgeDelay = isOnlyCall && a.count == 0 && !a.isBusy()
	if a.hasIdleHedgeDelay {
		delay = idleHedgeDelay
	} else if a.isBusy() {
		delay = busyHedgeDelay
	}
	a.timer.Stop()
	a.timer = c.loop.RunAfter(delay, func() { c.hedgeAllocation(a) })
}

// hedgeAllocation stops waiting for offers.
func (c *Client) hedgeAllocation(a *allocation) {
	if failpoint.IsEnabled("no-write-back") {
		c.completeAllocation(a, a.findCandidate(), nil)
		return
	}
	a.chosen = a.findCandidate()
	a.hasIdleHedgeDelay = false
	for index := range c.members {
		if !a.offered.hasMember(index) {
			c.suspected.addMember(index)
		}
	}
	a.resendDelay = c.getFirstResendDelay()
	c.writeBack(a)
}

// writeBack sends the choice once to each member that has offered less. A member that has not answered gets no second
// request yet: it may be overloaded, and a late offer is often high enough.
func (c *Client) writeBack(a *allocation) {
	if recipients := a.offered &^ a.writtenBack; recipients != 0 {
		a.writtenBack = a.offered
		c.sendRequests(a, recipients)
	}
	// Without a majority, allocations that cannot complete would accumulate.
	if a.offered.countMembers() >= getMajority(a.memberCount) {
		c.allowNextAllocation(a)
	}
}

func (c *Client) allowNextAllocation(a *allocation) {
	if c.collecting == a {
		if c.collecting = nil; c.isDue {
			c.triggerStart()
		}
	}
}

func (c *Client) completeAllocation(a *allocation, last domain.Revision, attested attestations) {
	a.timer.Stop()
	c.active = slices.DeleteFunc(c.active, func(other *allocation) bool { return other == a })
	c.knownRevision = max(c.knownRevision, last)
	duration := c.loop.GetTime() - a.startTime
	c.durations.AddDuration(duration)
	if a.id == 0 {
		duration /= 2 // It has passed a relay.
	}
	c.tick.recordAllocation(a.count+int64(len(a.readKeys)), duration)
	c.allowNextAllocation(a)
	end := last - domain.Revision(a.count)*stride
	for _, caller := range a.waiters {
		if caller.count == 0 {
			caller.done(Range{Last: last, attestations: attested})
			continue
		}
		end += domain.Revision(caller.count) * stride
		caller.done(Range{Last: end, count: caller.count, attestations: attested})
	}
}
