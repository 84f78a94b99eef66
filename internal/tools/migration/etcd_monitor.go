package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

const (
	probeInterval = 250 * time.Millisecond
	// maxProbeGap is the longest time without a successful probe that does not count as an outage.
	maxProbeGap = 3 * time.Second
)

// probeResult describes an etcd that commits entries.
type probeResult struct {
	term uint64
	// exceedsQuota is true if its NOSPACE alarm refuses puts.
	exceedsQuota bool
}

func isQuotaAlarm(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_NOSPACE }

// probeWrites succeeds if etcd accepts writes, or would without its quota and the fences of imports. A list of the alarms
// passes through the Raft log like a write, but changes nothing. A read would also succeed with a stalled disk.
func (e *Etcd) probeWrites(ctx context.Context) (result probeResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxProbeGap)
	defer cancel()
	response, err := e.client.AlarmList(ctx)
	if err == nil && response.Header == nil { // etcd 3.4 omits it.
		var read *clientv3.GetResponse
		if read, err = e.client.Get(ctx, etcdclient.FirstKey, clientv3.WithSerializable()); err == nil {
			response.Header = read.Header
		}
	}
	switch {
	case err != nil:
		return result, fmt.Errorf("list the alarms at %q: %w", e.client.Endpoints(), err)
	case response.Header.ClusterId != e.clusterID:
		return result, fmt.Errorf("%q %w %x, expected %x", e.client.Endpoints(), errOtherCluster, response.Header.ClusterId, e.clusterID)
	}
	for _, alarm := range response.Alarms {
		if !isFence(alarm) && !isQuotaAlarm(alarm) {
			return result, fmt.Errorf("etcd has the alarm %v; see `etcdctl alarm`", alarm.Alarm)
		}
	}
	return probeResult{response.Header.RaftTerm, slices.ContainsFunc(response.Alarms, isQuotaAlarm)}, nil
}

// errOtherCluster is the middle of a message of probeWrites.
var errOtherCluster = errors.New("belongs to cluster")

// etcdAvailability summarizes the probes of all members.
type etcdAvailability struct {
	// Some member accepted writes from writableTime through probeTime, unless the last probe found that etcd exceeds its quota.
	writableTime, probeTime time.Time
	probeResult
	// member answered the probe that started at probeTime.
	member *Etcd
}

func (a *etcdAvailability) recordSuccess(member *Etcd, result probeResult, startTime, endTime time.Time) {
	if startTime.Before(a.probeTime) {
		return
	}
	if endTime.Sub(a.probeTime) > maxProbeGap || a.exceedsQuota {
		a.writableTime = endTime
	}
	a.member, a.probeResult, a.probeTime = member, result, startTime
}

func (a *etcdAvailability) isAvailable() bool {
	return a.member != nil && time.Since(a.probeTime) <= maxProbeGap
}

// etcdMonitor probes each endpoint over its own connection, so that a failed member hides no other.
type etcdMonitor struct {
	givenEndpoints []string
	// setEndpoints changes the endpoints of the monitored client.
	setEndpoints func(...string)
	// mutex guards the fields below.
	mutex        sync.Mutex
	availability etcdAvailability
	// endpointErrors has the result of the last probe of each endpoint.
	endpointErrors []error
	// failureTimes maps the index of each failing endpoint to the start of its first failed probe.
	failureTimes map[int]time.Time
	// selectedEndpoints is the result of selectEndpoints. exclusionCount is the number of its changes that omitted an endpoint.
	selectedEndpoints []string
	exclusionCount    int
}

// startUncheckedMonitor probes, and selects the endpoints of e, until ctx ends. All stay selected if etcd refuses the probe's call.
func (e *Etcd) startUncheckedMonitor(ctx context.Context) *etcdMonitor {
	now := time.Now()
	m := &etcdMonitor{
		givenEndpoints: e.client.Endpoints(), availability: etcdAvailability{writableTime: now, probeTime: now}, failureTimes: map[int]time.Time{},
		selectedEndpoints: e.client.Endpoints(), setEndpoints: e.client.SetEndpoints,
	}
	m.startProbes(ctx, e)
	return m
}

// startProbes connects to each given endpoint with the TLS configuration of source.
func (m *etcdMonitor) startProbes(ctx context.Context, source *Etcd) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, endpoint := range m.givenEndpoints {
		member, err := newEtcd([]string{endpoint}, source.tlsConfig)
		if err == nil {
			member.clusterID, err = source.clusterID, fmt.Errorf("%q has not answered", endpoint)
			go m.probeMember(ctx, len(m.endpointErrors), member)
		}
		m.endpointErrors = append(m.endpointErrors, err)
	}
}

func (m *etcdMonitor) probeMember(ctx context.Context, index int, member *Etcd) {
	defer member.Close()
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		startTime := time.Now()
		result, err := member.probeWrites(ctx)
		m.recordProbe(index, member, result, startTime, err)
	}
}

func (m *etcdMonitor) recordProbe(index int, member *Etcd, result probeResult, startTime time.Time, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.selectEndpoints(time.Now())
	if m.endpointErrors[index] = err; err != nil {
		if _, hadFailed := m.failureTimes[index]; !hadFailed {
			m.failureTimes[index] = startTime
		}
		return
	}
	m.availability.recordSuccess(member, result, startTime, time.Now())
	delete(m.failureTimes, index)
}

func (m *etcdMonitor) getAvailability() etcdAvailability {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.availability
}

// getProbeErrors returns nil unless the last probe of some endpoint has failed.
func (m *etcdMonitor) getProbeErrors() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return errors.Join(m.endpointErrors...)
}
