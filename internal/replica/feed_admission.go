package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

const (
	// maxApplyLag is how long a follower may leave a committed entry unapplied before it ends its
	// feeds, so that gateways switch to another replica.
	maxApplyLag = 1500 * time.Millisecond
	// maxAcceptedLag is the same limit for a new feed, which has a choice of replicas.
	maxAcceptedLag = 250 * time.Millisecond
	// maxElectionTime is how long a replica without a leader accepts feeds. Those of a lost leader are thus in place
	// for the first commit of its successor.
	maxElectionTime = time.Second
)

// lagState tells whether a replica is current enough to serve feeds.
type lagState struct {
	// awaitedIndex was known to be committed at awaitedTime.
	awaitedIndex uint64
	awaitedTime  time.Duration
	// isLagging is true on a follower that has not applied awaitedIndex within maxApplyLag, or applies nothing.
	isLagging bool
	// acceptanceEndTime is maxElectionTime after the last tick at which the replica was current.
	acceptanceEndTime time.Duration
}

// hasStableOwnership reports whether the shard can lose span only in a round that starts after its last applied entry.
// The controller requests a fence only after the source has applied wire.StepPrepare.
func (r *replica) hasStableOwnership(span keyspace.Span) bool {
	move := &r.state.Move
	return (r.canServeFeed(span) && (!move.IsSource || !move.Span.Overlaps(span))) || failpoint.IsEnabled("move-source-reports-closed")
}

func (r *replica) isCurrent() bool {
	return r.group.GetLeader() != 0 && !r.isLagging
}

func (r *replica) canAcceptFeed() bool {
	now := r.loop.GetTime()
	isLate := r.leader == nil && r.group.GetAppliedIndex() < r.awaitedIndex && now-r.awaitedTime > maxAcceptedLag
	return !isLate && !r.isLagging && (r.isCurrent() || now < r.acceptanceEndTime)
}

// checkApplyLag ends the feeds of a follower that waits for its disk or for a snapshot. It still
// hears its leader, and a watch on one shard sends no demand that would reveal the lag.
func (r *replica) checkApplyLag(now time.Duration) {
	if applied := r.group.GetAppliedIndex(); applied >= r.awaitedIndex {
		r.awaitedIndex, r.awaitedTime = applied+r.group.GetUnappliedCount(), now
	}
	if r.isLagging = r.leader == nil && (now-r.awaitedTime > maxApplyLag || r.applyPace == raftgroup.ApplyPaceSuspended); r.isLagging {
		r.endFeeds(wire.StatusBusy, func(*feed) bool { return true })
	}
}

func (r *replica) handleSubscribe(caller eventloop.Caller, request *wire.Subscribe) {
	key := feedKey{node: caller.Node, id: request.Feed}
	f := r.feeds[key]
	if f == nil {
		if !r.canServeFeed(request.Span) {
			r.sendFeedEnd(caller, key.id, wire.StatusNotOwner)
			return
		} else if !r.canAcceptFeed() || (request.IsOptional && r.sendRate >= r.loop.Tuning.Feeds.OptionalRate) {
			r.sendFeedEnd(caller, key.id, wire.StatusBusy)
			return
		} else if !r.service.feedMemory.hasHeadroom(caller.Node, request) {
			r.sendFeedEnd(caller, key.id, wire.StatusFeedLimit)
			return
		}
		f = r.addFeed(caller, key, request.Span)
		f.isOptional = request.IsOptional
		r.sendUpdate(f, r.getFeedRevision())
	}
	f.subscriber = caller
	f.renewTime, f.cachedFrom = r.loop.GetTime(), max(f.cachedFrom, request.CachedFrom)
	if request.IsMerged && !f.isMerged {
		f.isMerged, f.typePrefix, r.mergedFeeds = true, r.layout.FindSpanScope(f.span).Type, append(r.mergedFeeds, f)
		r.sendUpdate(f, r.getFeedRevision()) // Earlier writes without an event were not reported.
	}
	if request.Demand <= max(f.through, f.demand) {
		return
	}
	if !f.isDemanding {
		f.isDemanding, r.demandingFeeds = true, append(r.demandingFeeds, f)
	}
	if f.demand = request.Demand; f.demand > r.getFeedRevision() {
		r.demandRevision(f.demand)
	} else {
		r.flushFeeds()
	}
}

func (r *replica) maintainFeeds() {
	now := r.loop.GetTime()
	r.checkApplyLag(now)
	r.limitSendRate()
	isCurrent := r.isCurrent()
	if isCurrent {
		r.acceptanceEndTime = now + maxElectionTime
	}
	r.runFeedTimeouts(now, isCurrent)
}
