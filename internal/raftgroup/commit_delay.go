package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// commitDelayState holds back the appends that carry only a commit index. Under load the next
// entry follows soon and carries the same news, which saves a packet each way for each follower.
type commitDelayState struct {
	// heldAppends has at most one message for each follower.
	heldAppends []*raftpb.Message
	commitTimer *eventloop.Timer
}

// SetCommitDelay sets how long leaders may delay telling followers that an entry is committed.
func (h *Host) SetCommitDelay(delay time.Duration) { h.commitDelay = delay }

// holdAppend drops the held append that message supersedes, and reports whether message is held.
func (g *Group) holdAppend(message *raftpb.Message) bool {
	for index, held := range g.heldAppends {
		if held.GetTo() == message.GetTo() {
			g.heldAppends = append(g.heldAppends[:index], g.heldAppends[index+1:]...)
			break
		}
	}
	if len(message.Entries) > 0 || g.host.commitDelay == 0 {
		if len(g.heldAppends) == 0 {
			g.commitTimer.Stop()
		}
		return false
	}
	if g.heldAppends = append(g.heldAppends, message); !g.commitTimer.IsPending() {
		g.commitTimer = g.loop.RunAfter(g.host.commitDelay, g.SendCommitIndex)
	}
	return true
}

// SendCommitIndex ends any delay in telling followers the commit index.
func (g *Group) SendCommitIndex() {
	for _, held := range g.heldAppends {
		if !g.isStopped {
			g.transmitRaftMessage(domain.ReplicaID(held.GetTo()), held)
		}
	}
	g.commitTimer.Stop()
	g.heldAppends = g.heldAppends[:0]
}
