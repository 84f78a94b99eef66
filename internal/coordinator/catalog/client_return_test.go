package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestClientsAreExpectedForTheirBackoffAfterAnOutage(t *testing.T) {
	tracker, now := newClientTracker(0), time.Duration(0)
	sendReports := func(reportCount int, report Report) ClientReturn {
		for range reportCount {
			now += time.Second
			tracker.recordReport(&report, now)
		}
		return tracker.getReturn(now)
	}
	require.Equal(t, ClientReturn{0, 70}, sendReports(9, Report{ClientConnectionCount: 70}))
	require.Equal(t, ClientReturn{0, 70}, sendReports(1, Report{ClientConnectionCount: 71}))
	sendReports(4, Report{ClientConnectionCount: NoClientService})
	now += 95 * time.Second
	require.Equal(t, ClientReturn{74 * time.Second, 70}, sendReports(1, Report{}))
	require.Equal(t, ClientReturn{time.Second, 70}, sendReports(73, Report{ClientConnectionCount: 9}))
	require.Equal(t, ClientReturn{0, 9}, sendReports(1, Report{ClientConnectionCount: 9}))
	sendReports(1000, Report{IsWithdrawn: true})
	require.Equal(t, ClientReturn{maxBackoff, 9}, sendReports(1, Report{}))
}

func TestKnownIssueNewLeaderForgetsTheReturnOfAGateway(t *testing.T) {
	const returnTime, termStartTime = 130 * time.Second, 135 * time.Second
	former, current := newClientTracker(0), newClientTracker(termStartTime)
	former.recordReport(&Report{}, returnTime)
	current.recordReport(&Report{}, termStartTime)
	require.Positive(t, former.getReturn(termStartTime).RemainingTime)
	var violation error
	if current.getReturn(termStartTime).RemainingTime == 0 {
		violation = errors.New("the new leader expects no clients")
	}
	knownissue.ExpectFailure(t, violation, "expects no clients")
}
