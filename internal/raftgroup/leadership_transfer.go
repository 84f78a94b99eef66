package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// transferAcknowledgementTimeout is how long a transfer waits for the successor to acknowledge the last entry. Raft would
// abandon the transfer before a slow link delivers that, so the successor is then told to campaign anyway. If it lacks
// entries it loses, and the group elects another leader.
const transferAcknowledgementTimeout = 300 * time.Millisecond

// transferLeadership starts a transfer to the voter on node, or with zero to the one with the
// longest log. It reports whether such a voter is active and caught up.
func (g *Group) transferLeadership(node domain.NodeID) bool {
	var best, bestMatch uint64
	g.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		replica := domain.ReplicaID(id)
		if replica != g.ID && kind == raft.ProgressTypePeer && (node == 0 || replica.GetNode() == node) &&
			g.isCaughtUp(replica, &progress) && progress.Match > bestMatch {
			best, bestMatch = id, progress.Match
		}
	})
	if term := g.GetTerm(); best != 0 && g.raft.BasicStatus().LeadTransferee == 0 {
		g.raft.TransferLeader(best)
		g.scheduleReady()
		g.loop.RunAfter(transferAcknowledgementTimeout, func() {
			if g.isLeader && g.GetTerm() == term && g.raft.BasicStatus().LeadTransferee == best {
				g.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &best, Term: &term})
			}
		})
	}
	return best != 0
}

// transferToBypassedRelay starts a transfer to a voter that could relay this leader's messages to a majority, and so is
// nearer to one. The followers of hidesDistantQuorum may be too few for an election, which that voter would refuse.
func (g *Group) transferToBypassedRelay() {
	for _, voter := range g.applied.Voters {
		follower := g.loop.GetPeer(voter.GetNode())
		isNearRelay := func(id domain.ReplicaID) bool {
			peer := g.loop.GetPeer(id.GetNode())
			return id == g.ID || id.GetNode() == follower.Relay || (peer.Relay == follower.Relay && g.hidesDistantQuorum(peer))
		}
		if g.hidesDistantQuorum(follower) && g.hasQuorum(isNearRelay) && g.transferLeadership(follower.Relay) {
			return
		}
	}
}

func (g *Group) isCaughtUp(id domain.ReplicaID, progress *tracker.Progress) bool {
	const maxLagEntries = 64
	return g.isPeerActive(id) && progress.State == tracker.StateReplicate && progress.Match+maxLagEntries >= g.applied.Index
}
