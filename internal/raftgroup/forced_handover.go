package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// handoverRetryWindow is the longest interval at which a request for a handover counts as a repetition.
const handoverRetryWindow = 10 * time.Second

// ForceHandover makes the voter on node campaign at once. An ordinary handover first waits for its
// acknowledgement of the last entry, and Raft abandons that wait before a slow link delivers one. If the
// voter lacks entries it loses, and the group elects another leader.
func (g *Group) ForceHandover(node domain.NodeID) {
	for _, id := range g.applied.Voters {
		if g.isLeader && id.GetNode() == node && g.isPeerActive(id) {
			g.raft.TransferLeader(uint64(id)) // stops proposals, which would put the voter behind
			g.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(id)), Term: new(g.GetTerm())})
			g.scheduleReady()
		}
	}
}

// continueHandover starts a handover to node, or forces it if an earlier request has not finished it. On a slow
// link Raft would abandon each one, and the group takes no writes while the requests are repeated.
func (g *Group) continueHandover(node domain.NodeID) {
	index := slices.IndexFunc(g.applied.Voters, func(id domain.ReplicaID) bool { return id.GetNode() == node })
	if index < 0 {
		return
	}
	id, now := g.applied.Voters[index], g.loop.GetTime()
	isPending := g.raft.BasicStatus().LeadTransferee == uint64(id)
	if !isPending && !g.transferLeadership(node) {
		return
	}
	successor := g.getPeer(id)
	if isPending || (successor.handoverTerm == g.GetTerm() && now-successor.handoverTime < handoverRetryWindow) {
		g.ForceHandover(node)
	}
	successor.handoverTerm, successor.handoverTime = g.GetTerm(), now
}
