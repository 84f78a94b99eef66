package flowcontrol

import "time"

// journal/overload-refusal.md has the measurements behind these limits.
const (
	// An interval lasts for overloadInterval, and then until the queue serves a request or is empty.
	overloadInterval = 500 * time.Millisecond
	// An overload begins after persistentIntervalCount consecutive intervals with a persistent backlog.
	persistentIntervalCount = 3
	// While the server loads its cache, a backlog counts as persistent only after maxLoadingBacklogAge. A longer wait
	// would let requests expire, which leaves the outcome of a write unknown to its client.
	maxLoadingBacklogAge = 8 * time.Second
	// A backlog persists if its arrivals are at least these shares of its served requests. One below largeBacklogCount
	// must grow, because closed-loop clients keep it constant. A large one need not, because a limit of memory may bound it.
	smallBacklogShare, largeBacklogShare = 9.0 / 8, 7.0 / 8
	largeBacklogCount                    = 2048
	// A backlog is long from minOverloadCount requests on, if it holds maxBurstDuration of work or one of its flows waits
	// for maxFlowWait.
	minOverloadCount = 128
	maxBurstDuration = 1500 * time.Millisecond
	maxFlowWait      = 3 * time.Second
	// maxOverloadWait is the longest expected wait of a request that an overloaded queue accepts.
	maxOverloadWait = 250 * time.Millisecond
	// overloadTimeout is the longest actual wait. It ends the backlog from before the overload, which a heavy flow
	// would serve only at its share.
	overloadTimeout = 600 * time.Millisecond
	// A flow of at most maxLightFlowLength requests may expect to wait for overloadTimeout, and ends after maxFlowWait.
	maxLightFlowLength = 4
	// An overload ends overloadLifetime after its start or its last refusal.
	overloadLifetime = time.Second
)

// overloadDetector tells an overload from the backlogs that need no refusal. An overload is a long backlog that
// persists while it is being served. That of a burst shrinks, and that of an election is not served.
type overloadDetector struct {
	overloadEnd time.Duration
	// persistentCount is the number of the last intervals with a persistent backlog and no overload.
	persistentCount int
	// backlogStart is the end of the last interval in which the queue was empty.
	backlogStart time.Duration
	// serviceRate is the served requests a second, and groupRate the turns a second of a group that is never empty.
	serviceRate, groupRate float64

	// These fields describe the interval since intervalStart.
	intervalStart, maxWait    time.Duration
	arrivalCount, servedCount int
	groupTurnCount            float64
	hasRefused, wasEmpty      bool
}

// recordService accounts for a served request, which is 1/roundDivisor of a round over all groups.
func (d *overloadDetector) recordService(roundDivisor int) {
	d.servedCount++
	d.groupTurnCount += 1 / float64(roundDivisor)
}

func (d *overloadDetector) recordRefusal(now time.Duration) {
	d.hasRefused, d.overloadEnd = true, now+overloadLifetime
}

// advanceInterval precedes each change of the queue, which holds queuedCount requests.
func (d *overloadDetector) advanceInterval(now time.Duration, queuedCount int, isServerLoading func() bool) {
	d.wasEmpty = d.wasEmpty || queuedCount == 0
	elapsed := now - d.intervalStart
	if elapsed < overloadInterval || d.servedCount <= 0 && !d.wasEmpty {
		return
	}
	if !d.wasEmpty {
		d.serviceRate = (d.serviceRate + float64(d.servedCount)/elapsed.Seconds()) / 2
		d.groupRate = (d.groupRate + d.groupTurnCount/elapsed.Seconds()) / 2
	} else if d.hasRefused {
		// The queue could have served more.
		d.groupRate *= 2
	}
	minShare := smallBacklogShare
	if queuedCount >= largeBacklogCount {
		minShare = largeBacklogShare
	}
	if d.persistentCount++; d.wasEmpty || now < d.overloadEnd || float64(d.arrivalCount) < minShare*float64(d.servedCount) {
		d.persistentCount = 0
	}
	if d.wasEmpty {
		d.backlogStart = now
	} else if now-d.backlogStart < maxLoadingBacklogAge && isServerLoading != nil && isServerLoading() {
		d.persistentCount = 0
	}
	if d.persistentCount >= persistentIntervalCount && queuedCount >= minOverloadCount &&
		(float64(queuedCount) > d.serviceRate*maxBurstDuration.Seconds() || d.maxWait >= maxFlowWait) {
		d.overloadEnd = now + overloadLifetime
	}
	*d = overloadDetector{
		overloadEnd: d.overloadEnd, persistentCount: d.persistentCount, backlogStart: d.backlogStart,
		serviceRate: d.serviceRate, groupRate: d.groupRate, intervalStart: now,
	}
}
