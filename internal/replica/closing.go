package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// closeTimeout bounds a request's wait for its revision to close on one replica.
const closeTimeout = 400 * time.Millisecond

// closeDemand asks the leader to close Revision and to tell the sender.
type closeDemand struct {
	wire.Target
	Revision domain.Revision
}

// Code implements codec.Coder.
func (m *closeDemand) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Revision)
}

// GetKind implements wire.Message.
func (*closeDemand) GetKind() wire.Kind { return 30 }

// closedNotice states that the shard commits nothing at or below Revision after log index Index,
// which is committed. The statement stays true whoever leads.
type closedNotice struct {
	wire.Target
	Revision domain.Revision
	Index    uint64
}

// Code implements codec.Coder.
func (m *closedNotice) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Revision)
	codec.CodeInt(c, &m.Index)
}

// GetKind implements wire.Message.
func (*closedNotice) GetKind() wire.Kind { return 31 }

type closingState struct {
	// closed is a revision such that this replica has applied everything that the shard will ever
	// commit at or below it.
	closed domain.Revision
	// notices wait for their index to be applied.
	notices []closedNotice
	waiters []closeWaiter
	// demand is the highest revision that a waiter or feed needs, and forwardedDemand the highest
	// that the leader has been asked for since the last tick.
	demand, forwardedDemand domain.Revision
	// demandLeader is the leader at the last repeatDemand.
	demandLeader   domain.NodeID
	scheduleDemand func()
	closedLag      measure.LagTracker
}

type closeWaiter struct {
	revision domain.Revision
	deadline time.Duration
	done     func(isClosed bool)
}

// waitUntilClosed demands revision, which the sequencer must have reached, and later calls done.
func (r *replica) waitUntilClosed(revision domain.Revision, done func(isClosed bool)) {
	if revision <= r.closed {
		done(true)
		return
	}
	r.waiters = append(r.waiters, closeWaiter{revision: revision, deadline: r.loop.GetTime() + closeTimeout, done: done})
	r.demandRevision(revision)
}

func (r *replica) releaseWaiters() {
	waiters, now := r.waiters, r.loop.GetTime()
	r.waiters = nil
	for _, waiter := range waiters {
		if waiter.revision <= r.closed || waiter.deadline <= now || r.isClosed {
			waiter.done(waiter.revision <= r.closed && !r.isClosed)
		} else {
			r.waiters = append(r.waiters, waiter)
		}
	}
}

func (r *replica) demandRevision(revision domain.Revision) {
	if revision > max(r.demand, r.closed) {
		r.demand = revision
		r.scheduleDemand()
	}
}

// repeatDemand recovers from lost demands and notices.
func (r *replica) repeatDemand() {
	r.demand, r.forwardedDemand, r.demandLeader = 0, 0, r.group.GetLeader()
	for _, waiter := range r.waiters {
		r.demandRevision(waiter.revision)
	}
	for _, f := range r.demandingFeeds {
		r.demandRevision(f.demand)
	}
}

func (r *replica) forwardDemand() {
	if r.isClosed || r.demand <= max(r.closed, r.forwardedDemand) {
		return
	}
	r.forwardedDemand = r.demand
	if r.leader != nil {
		r.leader.rounds.demandRound(r.demand)
	} else if node := r.group.GetLeader(); node != 0 {
		r.loop.NotifyOverPath(node, &closeDemand{Target: wire.Target{Shard: r.group.Shard}, Revision: r.demand})
	}
}

func (r *replica) handleClosedNotice(_ eventloop.Caller, notice *closedNotice) {
	const maxNoticeCount = 64
	if len(r.notices) == maxNoticeCount {
		r.notices = r.notices[:maxNoticeCount-1]
	}
	r.notices = append(r.notices, *notice)
	r.handleProgress()
}

func (r *replica) adoptNotices() {
	r.notices = slices.DeleteFunc(r.notices, func(notice closedNotice) bool {
		if notice.Index <= r.group.GetAppliedIndex() || failpoint.IsEnabled("follower-closes-before-apply") {
			r.closed = max(r.closed, notice.Revision)
		}
		return notice.Revision <= r.closed
	})
}

// followerDemand is the range of revisions that one follower waits for.
type followerDemand struct {
	node            domain.NodeID
	lowest, highest domain.Revision
}

func (l *leader) handleDemand(caller eventloop.Caller, demand *closeDemand) {
	if index := slices.IndexFunc(l.followerDemands, func(d followerDemand) bool { return d.node == caller.Node }); index >= 0 {
		known := &l.followerDemands[index]
		known.lowest, known.highest = min(known.lowest, demand.Revision), max(known.highest, demand.Revision)
	} else {
		l.followerDemands = append(l.followerDemands, followerDemand{caller.Node, demand.Revision, demand.Revision})
	}
	l.rounds.demandRound(demand.Revision)
	l.notifyFollowers()
}

func (l *leader) notifyFollowers() {
	for index := range l.followerDemands {
		if demand := &l.followerDemands[index]; demand.lowest <= l.closed {
			demand.lowest = l.closed + 1
			l.loop.NotifyOverPath(demand.node, &closedNotice{Target: wire.Target{Shard: l.group.Shard}, Revision: l.closed, Index: l.group.GetAppliedIndex()})
		}
	}
	l.followerDemands = slices.DeleteFunc(l.followerDemands, func(d followerDemand) bool { return d.highest <= l.closed })
}

func init() {
	wire.Register[closeDemand]()
	wire.Register[closedNotice]()
}
