package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// Without bounds, an event of a topic that spans several shards makes all others report their progress. Reports of
// different nodes share no packets, so a busy topic on hundreds of nodes would fill the gateway's link.
// journal/congestion.md has the measurements.
const (
	// minDemandInterval bounds the rounds that one busy shard causes on the idle shards of the same watch, while
	// the loop has no longer tick.
	minDemandInterval = 5 * time.Millisecond
	// maxReportingNodeCount bounds the nodes that get demands in one tick.
	maxReportingNodeCount = 16
	// demandSpacing delays the next demands for each node that got one.
	demandSpacing = 500 * time.Microsecond
)

// demandQueue sends the demands of all feeds together, to their nodes in round-robin order.
type demandQueue struct {
	loop         *eventloop.Loop
	feeds        []*feed
	timer        *eventloop.Timer
	scheduleSend func()
}

func newDemandQueue(loop *eventloop.Loop) *demandQueue {
	q := &demandQueue{loop: loop}
	q.scheduleSend = loop.NewTickTrigger(q.sendDemands)
	return q
}

// raiseDemand asks the shard to close revision, which the sequencer must already have reached.
func (f *feed) raiseDemand(revision domain.Revision) {
	if revision > f.demand {
		if f.demand <= f.through {
			f.lastAdvanceTime = f.hub.loop.GetTime()
		}
		f.demand = revision
		f.recentDemandCount++
		f.hub.bounds.addFeed(f)
		f.hub.demands.addFeed(f)
	}
}

// hasUnsentDemand is false while another demand is outstanding.
func (f *feed) hasUnsentDemand() bool {
	return f.node != 0 && f.demand > f.through && f.sentDemand <= f.through
}

func (q *demandQueue) addFeed(f *feed) {
	if f.isDemandQueued || !f.hasUnsentDemand() {
		return
	}
	f.isDemandQueued, q.feeds = true, append(q.feeds, f)
	if !q.timer.IsPending() {
		q.scheduleSend()
	}
}

func (q *demandQueue) sendDemands() {
	now, tickInterval := q.loop.GetTime(), q.loop.GetTickInterval()
	nodes := nodeSet{}
	q.feeds = slices.DeleteFunc(q.feeds, func(f *feed) bool {
		if f.hasUnsentDemand() {
			if f.awaitsBound(now) || !nodes.tryAdd(f.node) {
				return false
			}
			f.sentDemand, f.lastDemandTime = f.demand, now
			f.hub.statistics.Demands++
			f.sendSubscribe()
		}
		f.isDemandQueued = false
		return true
	})
	if len(nodes)+len(q.feeds) > 0 {
		q.timer = q.loop.RunAfter(max(minDemandInterval, time.Duration(len(nodes))*demandSpacing)-tickInterval, q.scheduleSend)
	}
}

// nodeSet holds at most maxReportingNodeCount nodes.
type nodeSet map[domain.NodeID]bool

func (s nodeSet) tryAdd(node domain.NodeID) bool {
	if len(s) < maxReportingNodeCount {
		s[node] = true
	}
	return s[node]
}
