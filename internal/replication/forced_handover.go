package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// ForceHandover makes the voter on node campaign at once. An ordinary handover first waits for its
// acknowledgement of the last entry, and Raft abandons that wait before a slow link delivers one. If the
// voter lacks entries it loses, and the group elects another leader.
func (g *Group) ForceHandover(node wire.NodeID) {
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
func (g *Group) continueHandover(node wire.NodeID) {
	if transferee := wire.ReplicaID(g.raft.BasicStatus().LeadTransferee); transferee != 0 && transferee.GetNode() == node {
		g.ForceHandover(node)
	} else {
		g.transferLeadership(node)
	}
}
