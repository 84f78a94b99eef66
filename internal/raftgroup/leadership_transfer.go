package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// transferAcknowledgementTimeout is how long a transfer waits for the successor to acknowledge the last entry. Raft would
// abandon the transfer before a slow link delivers that, so the successor is then told to campaign anyway. If it lacks
// entries it loses, and the group elects another leader.
const transferAcknowledgementTimeout = 300 * time.Millisecond

// maxBacklogTickCount is how long an elected replica may apply a backlog before it passes its leadership on. It also separates
// the transfers among replicas that all have a backlog, which they report only from format version 7.
const maxBacklogTickCount = 4

// leadershipTransferrer passes the leadership of one group to another voter.
type leadershipTransferrer struct {
	loop   *eventloop.Loop
	core   *raftCore
	peers  *peerSet
	outbox *outbox

	// wasDrained records that drainLeadership has started a transfer.
	wasDrained bool
	// The replica has been the elected leader of backlogTerm with a backlog for backlogTickCount ticks.
	backlogTerm      uint64
	backlogTickCount int
}

// transferIfCatchingUp runs in each tick of an elected leader, which serves only once it has applied all earlier entries.
// A replica with a backlog cannot decline an election, because its log may be the only complete one.
func (t *leadershipTransferrer) transferIfCatchingUp() {
	if t.core.isLeader || !t.core.IsCatchingUp() {
		return
	}
	if t.backlogTerm != t.core.GetTerm() {
		t.backlogTerm, t.backlogTickCount = t.core.GetTerm(), 0
	}
	if t.backlogTickCount++; t.backlogTickCount < maxBacklogTickCount {
		return
	}
	var successors []domain.NodeID
	t.core.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if replica := domain.ReplicaID(id); replica != t.core.ID && kind == raft.ProgressTypePeer && t.peers.isCaughtUp(replica, &progress) &&
			progress.Match >= t.core.hardState.GetCommit() && !t.peers.getPeer(replica).isCatchingUp {
			successors = append(successors, replica.GetNode())
		}
	})
	if len(successors) > 0 { // A fixed order could alternate between two replicas with a backlog.
		t.transferLeadership(successors[t.loop.Random.IntN(len(successors))])
	}
}

// drainLeadership starts a transfer if the replica leads, and reports whether the group has yet to get its next leader.
func (t *leadershipTransferrer) drainLeadership() bool {
	isPending := t.core.isRaftLeader && t.transferLeadership(0) || t.core.leader == 0 && t.wasDrained
	t.wasDrained = t.wasDrained || isPending
	return isPending
}

// transferLeadership starts a transfer to the voter on node, or with zero to the one with the
// longest log, among those that have applied it if possible. It reports whether such a voter is active and caught up.
func (t *leadershipTransferrer) transferLeadership(node domain.NodeID) bool {
	var best, bestScore uint64
	t.core.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		replica, score := domain.ReplicaID(id), progress.Match
		if t.peers.getPeer(replica).isCatchingUp {
			score = min(score, 1)
		}
		if replica != t.core.ID && kind == raft.ProgressTypePeer && (node == 0 || replica.GetNode() == node) &&
			t.peers.isCaughtUp(replica, &progress) && score > bestScore {
			best, bestScore = id, score
		}
	})
	if term := t.core.GetTerm(); best != 0 && t.core.raft.BasicStatus().LeadTransferee == 0 {
		t.core.raft.TransferLeader(best)
		t.core.scheduleReady()
		t.loop.RunAfter(transferAcknowledgementTimeout, func() {
			if t.core.isLeader && t.core.GetTerm() == term && t.core.raft.BasicStatus().LeadTransferee == best {
				t.outbox.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &best, Term: &term})
			}
		})
	}
	return best != 0
}
