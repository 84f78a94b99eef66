package migration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newUnprobedMonitor(endpoints []string, setEndpoints func(...string)) *etcdMonitor {
	return &etcdMonitor{
		givenEndpoints: endpoints, selectedEndpoints: endpoints, setEndpoints: setEndpoints,
		endpointErrors: make([]error, len(endpoints)), failureTimes: map[int]time.Time{},
	}
}

func TestCallsAvoidFailingEndpoints(t *testing.T) {
	selected := []string{"a", "b"}
	monitor := newUnprobedMonitor(selected, func(endpoints ...string) { selected = endpoints })
	for step, probe := range []struct {
		index    int
		err      error
		expected []string
	}{
		{0, context.DeadlineExceeded, []string{"b"}},
		{1, context.DeadlineExceeded, []string{"a", "b"}},
		{0, nil, []string{"a"}},
		{1, nil, []string{"a", "b"}},
		{1, errOtherCluster, []string{"a", "b"}},
	} {
		monitor.recordProbe(probe.index, nil, probeResult{term: 2}, time.Now().Add(-exclusionDelay), probe.err)
		require.Equal(t, probe.expected, selected, "step %d", step)
	}
}
