package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
