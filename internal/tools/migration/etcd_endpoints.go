package migration

import (
	"errors"
	"slices"
	"time"
)

// exclusionDelay is how long the probes of an endpoint must fail before it gets no new calls. It exceeds one probe's timeout.
const exclusionDelay = 5 * time.Second

// selectEndpoints keeps new calls away from the given endpoints whose probes fail, unless all do. gRPC cannot do that
// for a member with a stalled disk, which answers pings. Running calls continue. The caller holds m.mutex.
func (m *etcdMonitor) selectEndpoints(now time.Time) {
	var selected []string
	for index, endpoint := range m.givenEndpoints {
		// An endpoint of another cluster must fail the import.
		failureTime, isFailing := m.failureTimes[index]
		if !isFailing || now.Sub(failureTime) < exclusionDelay || errors.Is(m.endpointErrors[index], errOtherCluster) {
			selected = append(selected, endpoint)
		}
	}
	if len(selected) == 0 {
		selected = m.givenEndpoints
	}
	if slices.Equal(selected, m.selectedEndpoints) {
		return
	}
	if len(selected) < len(m.givenEndpoints) {
		m.exclusionCount++
	}
	m.selectedEndpoints = selected
	m.setEndpoints(selected...)
}

func (m *etcdMonitor) getExclusionCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.exclusionCount
}
