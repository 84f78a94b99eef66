package replica

import "github.com/rovana-cloud/kshard/internal/base/wire"

// getFeedWeight returns the number of the shard's feeds that f stands for. Active feeds are all on
// the leader, unless it refuses optional ones. The others are then a sample of one replica.
func (l *leader) getFeedWeight(f *feed) int {
	switch {
	case l.sendRate < l.loop.Tuning.Feeds.OptionalRate:
		return 1
	case f.isOptional:
		return 0
	}
	return l.group.GetVoterCount()
}

// limitSendRate ends one feed if the replica's feeds carry too much.
func (r *replica) limitSendRate() {
	r.sendRate = takeRate(&r.sentBytes, r.sendRate)
	if r.sendRate > r.loop.Tuning.Feeds.ShedRate {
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
		case f.sentBytes > highestBytes && now-f.openTime >= r.loop.Tuning.Feeds.MinShedAge:
			busiest, highestBytes = f, f.sentBytes
		}
	}
	if newestOptional != nil || r.leader == nil || r.group.GetVoterCount() == 1 {
		return newestOptional
	}
	return busiest
}
