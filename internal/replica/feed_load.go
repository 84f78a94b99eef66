package replica

import "github.com/rovana-cloud/kshard/internal/base/wire"

// limitSendRate ends one feed if the replica's feeds carry too much, and those that their connection cannot carry.
func (r *replica) limitSendRate() {
	r.countFeedBytes(r.sentBytes)
	r.sendRate = takeRate(&r.sentBytes, r.sendRate)
	if r.sendRate > r.loop.Tuning.Feeds.ShedRate {
		selected := r.selectFeedToShed()
		r.endFeeds(wire.StatusBusy, func(f *feed) bool { return f == selected })
	}
	r.endFeeds(wire.StatusBusy, r.checkCongestion)
	for _, f := range r.orderedFeeds {
		f.sentBytes = 0
	}
}

// checkCongestion runs once a tick, and reports whether f should continue on another replica.
func (r *replica) checkCongestion(f *feed) bool {
	const minTickCount, minBusyShare = 2, 4
	limits := r.loop.Tuning.Feeds
	if f.sentBytes <= limits.CongestedBytes/minBusyShare || r.loop.GetUnsentBytes(f.subscriber.GetNextHop()) < limits.CongestedBytes {
		f.congestedTickCount = 0
		return false
	}
	f.congestedTickCount++
	return f.congestedTickCount >= minTickCount && r.group.GetVoterCount() > 1 && (f.isOptional || r.loop.GetTime()-f.openTime >= limits.MinShedAge)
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
