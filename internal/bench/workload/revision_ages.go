package workload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// revisionSampleInterval is the least time between two samples, and so the resolution of an age.
const revisionSampleInterval = 100 * time.Millisecond

// revisionSample states that a request sent at or after sendTime was answered with the header
// revision. Real-time order implies that every higher revision was created after sendTime.
type revisionSample struct {
	sendTime time.Duration
	revision int64
}

// revisionAges bounds the ages of one cluster's revisions from above, on the session's clock. The
// zero value is ready for concurrent use.
type revisionAges struct {
	// nextSendTime is the earliest sendTime of the next sample. It changes only under mutex.
	nextSendTime atomic.Int64
	mutex        sync.Mutex
	// samples ascend in sendTime.
	samples []revisionSample
}

// addResponse samples the header revision of a response to a request sent at or after sendTime.
func (a *revisionAges) addResponse(sendTime time.Duration, revision int64) {
	if int64(sendTime) < a.nextSendTime.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if int64(sendTime) >= a.nextSendTime.Load() {
		a.samples = append(a.samples, revisionSample{sendTime, revision})
		a.nextSendTime.Store(int64(sendTime + revisionSampleInterval))
	}
}

// getMaxAgeAbove returns the highest age that any revision above revision can have at now. It
// returns 0 if revision is below all samples, which no correct store causes after the baseline.
func (a *revisionAges) getMaxAgeAbove(revision int64, now time.Duration) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, sample := range slices.Backward(a.samples) {
		if sample.revision <= revision {
			return now - sample.sendTime
		}
	}
	return 0
}
