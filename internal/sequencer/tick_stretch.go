package sequencer

import (
	"cmp"
	"time"
)

// The packets of a member are inversely proportional to its clients' tick interval. If they saturate its network path,
// the queue delays each step of a request, and grows without a limit. A longer interval replaces that with one wait for the tick.
//
// The interval rises quickly and falls slowly. One that was proportional to the queue oscillated; see journal/packet-budget.md.
const (
	// An allocation is late if it exceeds the base round trip by both minQueueDelay and 1/queueDelayDivisor of the interval.
	minQueueDelay     = 3 * time.Millisecond
	queueDelayDivisor = 4
	// Each run of late allocations multiplies the interval by stretchGrowth. Jitter rarely causes a run of lateRunLength,
	// or one of minLateRunLength that lasts for lateRunDuration.
	lateRunLength, minLateRunLength = 12, 4
	lateRunDuration                 = 100 * time.Millisecond
	stretchGrowth                   = 1.3
	// The maximum of a storage node keeps a Raft heartbeat, which may wait for two ticks, far below the election timeout.
	maxStretchedStorageInterval, maxStretchedGatewayInterval = 32 * time.Millisecond, 64 * time.Millisecond
	// At maxStretchPerClient for each client, a member gets at most 1,250 ticks a second. A queue that remains is elsewhere,
	// such as behind the lists on the client's own link, and a longer interval would only add to it.
	maxStretchPerClient = 800 * time.Microsecond
	// The time constants with which the interval falls after an allocation that is not late, and the base rises to longer round trips.
	stretchDecayTime, baseAdaptationTime = 2 * time.Second, 10 * time.Second
)

// tickStretch raises the tick interval while all allocations wait in a queue. The zero value is ready for use.
type tickStretch struct {
	// minInterval is the result.
	minInterval time.Duration
	// baseRoundTrip is that without a queue, as of updateTime.
	baseRoundTrip, updateTime time.Duration
	// lateCount is the length of the run that began after runStartTime.
	lateCount    int
	runStartTime time.Duration
}

// addRoundTrip accounts for an allocation of a node whose tick interval is interval.
func (s *tickStretch) addRoundTrip(now, roundTrip, interval, maxInterval time.Duration) {
	approach := func(value, target, timeConstant time.Duration) time.Duration {
		return value + time.Duration(min(float64(now-s.updateTime)/float64(timeConstant), 1)*float64(target-value))
	}
	s.baseRoundTrip = min(approach(cmp.Or(s.baseRoundTrip, roundTrip), roundTrip, baseAdaptationTime), roundTrip)
	if interval == 0 || roundTrip-s.baseRoundTrip <= max(interval/queueDelayDivisor, minQueueDelay) {
		s.minInterval, s.lateCount = approach(s.minInterval, 0, stretchDecayTime), 0
	} else if s.lateCount++; s.lateCount == lateRunLength || (s.lateCount >= minLateRunLength && now-s.runStartTime >= lateRunDuration) {
		s.minInterval, s.lateCount = min(time.Duration(stretchGrowth*float64(interval)), maxInterval), 0
	}
	if s.updateTime = now; s.lateCount == 0 {
		s.runStartTime = now
	}
}
