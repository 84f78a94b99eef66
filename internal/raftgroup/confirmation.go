package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// confirmer implements Group.Confirm. Unlike raft's ReadIndex, a confirmation names its
// term and is never forwarded, so a deposed leader cannot obtain one from its successor.
type confirmer struct {
	loop   *eventloop.Loop
	core   *raftCore
	outbox *outbox

	// confirmedNumbers holds the last confirmation that each peer has answered.
	confirmedNumbers map[domain.ReplicaID]uint64
	// confirmations is ordered by number and belongs to the current term.
	confirmations    []confirmation
	lastConfirmation uint64
}

type confirmation struct {
	number uint64
	done   func()
}

// Confirm calls done once a majority of the voters, contacted after this call, knows no later term.
// No other leader can have been elected before this call. If leadership ends first, done is never
// called.
func (g *Group) Confirm(done func()) {
	if !g.isLeader {
		return
	}
	g.confirmer.startConfirmation(done)
}

func (c *confirmer) startConfirmation(done func()) {
	c.lastConfirmation++
	c.confirmations = append(c.confirmations, confirmation{number: c.lastConfirmation, done: done})
	if c.repeatConfirmation(); len(c.core.applied.Voters) == 1 || failpoint.IsEnabled("no-confirmation") {
		c.loop.Defer(c.completeConfirmations)
	}
}

func (c *confirmer) repeatConfirmation() {
	if len(c.confirmations) == 0 {
		return
	}
	for _, id := range c.core.applied.Voters {
		if id != c.core.ID {
			c.loop.NotifyOverPath(id.GetNode(), &confirmMessage{PeerHeader: c.outbox.newPeerHeader(id, c.core.GetTerm()), Number: c.lastConfirmation})
		}
	}
}

func (c *confirmer) receiveConfirmation(message *confirmMessage) {
	switch {
	case !message.IsReply && (message.Term >= c.core.GetTerm() || failpoint.IsEnabled("confirmation-ignores-term")):
		reply := &confirmMessage{PeerHeader: c.outbox.newPeerHeader(message.From, message.Term), Number: message.Number, IsReply: true}
		c.loop.NotifyOverPath(message.From.GetNode(), reply)
	case message.IsReply && c.core.IsLeader() && message.Term == c.core.GetTerm():
		c.confirmedNumbers[message.From] = max(c.confirmedNumbers[message.From], message.Number)
		c.completeConfirmations()
	}
}

func (c *confirmer) completeConfirmations() {
	for len(c.confirmations) > 0 {
		oldest := c.confirmations[0]
		if !c.core.applied.HasQuorum(func(id domain.ReplicaID) bool {
			return id == c.core.ID || c.confirmedNumbers[id] >= oldest.number || failpoint.IsEnabled("no-confirmation")
		}) {
			return
		}
		c.confirmations = c.confirmations[1:]
		oldest.done()
	}
}

// resetConfirmations drops the pending confirmations. Numbers keep rising across terms, so a reply
// of an earlier term satisfies no later confirmation.
func (c *confirmer) resetConfirmations() { c.confirmations = nil }
