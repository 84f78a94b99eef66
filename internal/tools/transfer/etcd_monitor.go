package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	probeInterval = 250 * time.Millisecond
	// maxProbeGap is the longest time without a successful probe that does not count as an outage.
	maxProbeGap = 3 * time.Second
	// maxReconnectDelay is gRPC's longest backoff, with its jitter. A backoff is also shorter than the outage so far.
	maxReconnectDelay = 144 * time.Second
)

// probeWrites returns etcd's term if it accepts writes. A list of the alarms passes through the Raft log like
// a write, but changes nothing. A read would also succeed with a stalled disk or an exceeded quota.
func (e *Etcd) probeWrites(ctx context.Context) (term uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxProbeGap)
	defer cancel()
	response, err := e.client.AlarmList(ctx)
	if err == nil && response.Header == nil { // etcd 3.4 omits it.
		var read *clientv3.GetResponse
		if read, err = e.client.Get(ctx, firstKey, clientv3.WithSerializable()); err == nil {
			response.Header = read.Header
		}
	}
	switch {
	case err != nil:
		return 0, fmt.Errorf("list the alarms at %q: %w", e.client.Endpoints(), err)
	case response.Header.ClusterId != e.clusterID:
		return 0, e.checkClusterID(response.Header.ClusterId)
	case len(response.Alarms) > 0:
		return 0, fmt.Errorf("etcd has the alarm %v; see `etcdctl alarm`", response.Alarms[0].Alarm)
	default:
		return response.Header.RaftTerm, nil
	}
}

// errOtherCluster is the middle of the message of checkClusterID.
var errOtherCluster = errors.New("belongs to cluster")

func (e *Etcd) checkClusterID(clusterID uint64) error {
	if clusterID != e.clusterID {
		return fmt.Errorf("%q %w %x, expected %x", e.client.Endpoints(), errOtherCluster, clusterID, e.clusterID)
	}
	return nil
}

// etcdAvailability summarizes the probes of all members.
type etcdAvailability struct {
	// Each client could write from writableTime through probeTime. writableTime may be in the future.
	writableTime, probeTime time.Time
	term                    uint64
	// member answered the probe that started at probeTime.
	member *Etcd
}

func (a *etcdAvailability) recordSuccess(member *Etcd, term uint64, startTime, endTime time.Time) {
	if startTime.Before(a.probeTime) {
		return
	}
	if gap := endTime.Sub(a.probeTime); gap > maxProbeGap || (term != a.term && a.term != 0) {
		a.recordOutage(gap, endTime)
	}
	a.member, a.term, a.probeTime = member, term, startTime
}

func (a *etcdAvailability) recordOutage(duration time.Duration, endTime time.Time) {
	if reconnectTime := endTime.Add(min(duration, maxReconnectDelay)); reconnectTime.After(a.writableTime) {
		a.writableTime = reconnectTime
	}
}

func (a *etcdAvailability) isAvailable() bool {
	return a.member != nil && time.Since(a.probeTime) <= maxProbeGap
}

// etcdMonitor probes each endpoint over its own connection, so that a failed member hides no other.
type etcdMonitor struct {
	givenEndpoints []string
	startTime      time.Time
	// setEndpoints changes the endpoints of the monitored client.
	setEndpoints func(...string)
	// mutex guards the fields below.
	mutex        sync.Mutex
	availability etcdAvailability
	members      map[uint64]memberState
	// endpointErrors has the result of the last probe of each endpoint.
	endpointErrors []error
	// failureTimes maps the index of each failing endpoint to the start of its first failed probe.
	failureTimes map[int]time.Time
	// selectedEndpoints is the result of selectEndpoints. exclusionCount is the number of its changes that omitted an endpoint.
	selectedEndpoints []string
	exclusionCount    int
}

// startMonitor probes, and selects the endpoints of e, until ctx ends. It fails if etcd refuses the probe's call.
func (e *Etcd) startMonitor(ctx context.Context) (*etcdMonitor, error) {
	if _, err := callEtcd(ctx, e.client.AlarmList); err != nil {
		return nil, fmt.Errorf("list the alarms: %w", err)
	}
	return e.startUncheckedMonitor(ctx), nil
}

// startUncheckedMonitor is startMonitor, except that all endpoints stay selected if etcd refuses the probe's call.
func (e *Etcd) startUncheckedMonitor(ctx context.Context) *etcdMonitor {
	now := time.Now()
	m := &etcdMonitor{
		givenEndpoints: e.client.Endpoints(), startTime: now, availability: etcdAvailability{writableTime: now, probeTime: now}, failureTimes: map[int]time.Time{},
		selectedEndpoints: e.client.Endpoints(), setEndpoints: e.client.SetEndpoints,
	}
	m.startProbes(ctx, e, m.givenEndpoints)
	return m
}

// startProbes connects to each of endpoints with the TLS configuration of source.
func (m *etcdMonitor) startProbes(ctx context.Context, source *Etcd, endpoints []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, endpoint := range endpoints {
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
		startTime, term := time.Now(), uint64(0)
		response, err := member.listMembers(ctx)
		if err == nil {
			m.startProbes(ctx, member, m.recordMembers(response, time.Now()))
			startTime = time.Now()
			term, err = member.probeWrites(ctx)
		}
		if m.recordProbe(index, member, term, startTime, err); err == nil {
			m.recordCommit(response.Header.GetMemberId(), time.Now())
		}
	}
}

func (m *etcdMonitor) recordProbe(index int, member *Etcd, term uint64, startTime time.Time, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.selectEndpoints(time.Now())
	failureTime, hadFailed := m.failureTimes[index]
	if m.endpointErrors[index] = err; err != nil {
		if !hadFailed {
			m.failureTimes[index] = startTime
		}
		return
	}
	if m.availability.recordSuccess(member, term, startTime, time.Now()); hadFailed {
		// An API server may use only this member.
		m.availability.recordOutage(time.Since(failureTime), time.Now())
		delete(m.failureTimes, index)
	}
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
