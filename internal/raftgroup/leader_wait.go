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

// leaderWaitList holds the leaderWaiters of one group.
type leaderWaitList struct {
	loop    *eventloop.Loop
	core    *raftCore
	waiters []leaderWaiter
}

func (s *Set) handleLeaderRequest(caller eventloop.Caller, request *wire.LeaderRequest) {
	group := s.FindGroup(request.Shard)
	if group == nil || group.leaderWaiters.canReportLeader(request.MinTerm) {
		s.refuseAsNotLeader(caller, group)
		return
	}
	group.leaderWaiters.addWaiter(caller, request.MinTerm)
}

func (l *leaderWaitList) addWaiter(caller eventloop.Caller, minTerm uint64) {
	l.waiters = append(l.waiters, leaderWaiter{caller, minTerm, l.loop.GetTime() + wire.LeaderWaitTimeout})
}

func (l *leaderWaitList) canReportLeader(minTerm uint64) bool {
	return minTerm == 0 || l.core.isStopped || l.core.isRaftLeader || (l.core.leader != 0 && l.core.GetTerm() >= minTerm)
}

func (l *leaderWaitList) answerDueWaiters() {
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter leaderWaiter) bool {
		isDue := l.canReportLeader(waiter.minTerm) || waiter.deadline <= l.loop.GetTime()
		if isDue {
			l.loop.Reply(waiter.caller, &wire.Refusal{Header: l.core.GetHeader(wire.StatusNotLeader)})
		}
		return isDue
	})
}
