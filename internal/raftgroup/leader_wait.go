package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// leaderWaiter is a wire.LeaderRequest that waits for an election.
type leaderWaiter struct {
	caller   eventloop.Caller
	minTerm  uint64
	deadline time.Duration
}

func (h *Host) handleLeaderRequest(caller eventloop.Caller, request *wire.LeaderRequest) {
	group := h.FindGroup(request.Shard)
	if group == nil || group.canReportLeader(request.MinTerm) {
		h.refuseAsNotLeader(caller, group)
		return
	}
	group.leaderWaiters = append(group.leaderWaiters, leaderWaiter{caller, request.MinTerm, h.loop.GetTime() + wire.LeaderWaitTimeout})
}

func (g *Group) canReportLeader(minTerm uint64) bool {
	return minTerm == 0 || g.isStopped || g.isRaftLeader || (g.leader != 0 && g.GetTerm() >= minTerm)
}

func (g *Group) answerLeaderWaiters() {
	g.leaderWaiters = slices.DeleteFunc(g.leaderWaiters, func(waiter leaderWaiter) bool {
		isDue := g.canReportLeader(waiter.minTerm) || waiter.deadline <= g.loop.GetTime()
		if isDue {
			g.host.refuseAsNotLeader(waiter.caller, g)
		}
		return isDue
	})
}
