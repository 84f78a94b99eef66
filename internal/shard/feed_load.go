package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// A replica accepts optional feeds while its feeds carry fewer stored bytes per second than
	// optionalFeedRate, and ends one per tick above maxOptionalFeedRate. Gateways prefer the leader,
	// and this spreads the feeds of a heavily watched shard over all its replicas.
	optionalFeedRate    = 32 << 20
	maxOptionalFeedRate = 48 << 20
	// Followers refuse feeds while they catch up, which leaves all feeds on the leader after an outage.
	// A leader therefore also ends feeds that are not optional, once they are minShedAge old. That
	// bounds the interruptions of a gateway that can use no other replica.
	minShedAge = 10 * time.Second
)

// getFeedWeight returns the number of the shard's feeds that f stands for. Active feeds are all on
// the leader, unless it refuses optional ones. The others are then a sample of one replica.
func (l *leader) getFeedWeight(f *feed) int {
	switch {
	case l.sendRate < optionalFeedRate:
		return 1
	case f.isOptional:
		return 0
	}
	return l.group.GetVoterCount()
}

// limitSendRate ends one feed if the replica's feeds carry too much.
func (r *replica) limitSendRate() {
	if r.sendRate = takeRate(&r.sentBytes, r.sendRate); r.sendRate > maxOptionalFeedRate {
		selected := r.selectFeedToShed()
		r.endFeeds(wire.StatusBusy, func(f *feed) bool { return f == selected })
	}
	for _, f := range r.orderedFeeds {
		f.sentBytes = 0
	}
}

// selectFeedToShed returns the newest optional feed, or else a leader's busiest old one, or nil.
func (r *replica) selectFeedToShed() *feed {
	var newestOptional, busiest *feed
	now, highestBytes := r.loop.GetTime(), 0
	for _, f := range r.orderedFeeds {
		switch {
		case f.isEnded:
		case f.isOptional:
			newestOptional = f
		case f.sentBytes > highestBytes && now-f.openTime >= minShedAge:
			busiest, highestBytes = f, f.sentBytes
		}
	}
	if newestOptional != nil || r.leader == nil || r.group.GetVoterCount() == 1 {
		return newestOptional
	}
	return busiest
}
