package catalog

import "time"

const (
	// NoClientService is the Report.ClientConnectionCount of a gateway that is starting or stopping.
	NoClientService = -1
	// minClientOutage is the outage after which clients are back about as soon as status could tell.
	minClientOutage = 5 * time.Second
	// gRPC multiplies its backoff by 1.6 up to 120 s, with a jitter of 20%. So a client retries within 0.6 * 1.2 of
	// the length of an outage, plus its first delays.
	backoffPercent, minBackoff, maxBackoff = 72, 2 * time.Second, 144 * time.Second
)

// ClientReturn describes the clients of a gateway that may not have reconnected since its last outage.
type ClientReturn struct {
	// RemainingTime is the time after which each client has retried. It is zero once that has passed.
	RemainingTime time.Duration
	// ExpectedCount is the number of connections before the outage, or NoClientService if that preceded the term.
	ExpectedCount int64
}

// clientTracker follows the Report.ClientConnectionCount of one node. Its times are those of leader.getRunTime.
type clientTracker struct {
	// serviceTime is that of the last report with service, which had lastCount connections.
	serviceTime, retryTime   time.Duration
	lastCount, expectedCount int64
}

func newClientTracker(termStartTime time.Duration) clientTracker {
	return clientTracker{serviceTime: termStartTime, lastCount: NoClientService, expectedCount: NoClientService}
}

func (t *clientTracker) recordReport(report *Report, now time.Duration) {
	if report.IsWithdrawn || report.ClientConnectionCount == NoClientService {
		return
	}
	if outage := now - t.serviceTime; outage > minClientOutage {
		t.retryTime = max(t.retryTime, now+min(minBackoff+outage*backoffPercent/100, maxBackoff))
	}
	// A connection that only one report has, such as that of a command, does not return.
	if settledCount := min(t.lastCount, report.ClientConnectionCount); now >= t.retryTime {
		t.expectedCount = settledCount
	}
	t.serviceTime, t.lastCount = now, report.ClientConnectionCount
}

func (t *clientTracker) getReturn(now time.Duration) ClientReturn {
	return ClientReturn{RemainingTime: max(t.retryTime-now, 0), ExpectedCount: t.expectedCount}
}
