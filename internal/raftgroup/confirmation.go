package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// confirmationState implements Group.Confirm. Unlike raft's ReadIndex, a confirmation names its
// term and is never forwarded, so a deposed leader cannot obtain one from its successor.
type confirmationState struct {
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
	g.lastConfirmation++
	g.confirmations = append(g.confirmations, confirmation{number: g.lastConfirmation, done: done})
	if g.repeatConfirmation(); len(g.applied.Voters) == 1 {
		g.loop.Defer(g.completeConfirmations)
	}
}

func (g *Group) repeatConfirmation() {
	if len(g.confirmations) > 0 {
		g.requestConfirmation(g.GetTerm(), g.lastConfirmation)
	}
}

// requestConfirmation asks the other voters to reply if they know no term after term.
func (g *Group) requestConfirmation(term, number uint64) {
	for _, id := range g.applied.Voters {
		if id != g.ID {
			g.loop.Notify(id.GetNode(), &confirmMessage{peerHeader: g.newPeerHeader(id, term), Number: number})
		}
	}
}

func (g *Group) receiveConfirmation(message *confirmMessage) {
	switch {
	case !message.IsReply && message.Term >= g.GetTerm():
		reply := &confirmMessage{peerHeader: g.newPeerHeader(message.From, message.Term), Number: message.Number, IsReply: true}
		g.loop.Notify(message.From.GetNode(), reply)
	case message.IsReply && g.isLeader && message.Term == g.GetTerm():
		sender := g.getPeer(message.From)
		sender.confirmedNumber = max(sender.confirmedNumber, message.Number)
		g.completeConfirmations()
	}
}

func (g *Group) completeConfirmations() {
	for len(g.confirmations) > 0 {
		oldest := g.confirmations[0]
		if !g.hasQuorum(func(id domain.ReplicaID) bool { return id == g.ID || g.getPeer(id).confirmedNumber >= oldest.number }) {
			return
		}
		g.confirmations = g.confirmations[1:]
		oldest.done()
	}
}

// resetConfirmations drops the pending confirmations. Numbers keep rising across terms, so a reply
// of an earlier term satisfies no later confirmation.
func (g *Group) resetConfirmations() { g.confirmations = nil }
