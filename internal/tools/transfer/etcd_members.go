package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// An API server sends its requests to all members in turn, so one failing member can block all its periodic writes.
const (
	// silentMemberDelay is the keepalive time plus the keepalive timeout, after which kube-apiserver closes a connection.
	silentMemberDelay = 40 * time.Second
	// failingMemberDelay is kube-apiserver's request timeout. It never closes the connection of such a member.
	failingMemberDelay = time.Minute
	// discoveryDelay lets the given endpoints identify their members before the advertised URLs of the others are probed.
	discoveryDelay = time.Second
)

// memberState describes a voting member of etcd.
type memberState struct {
	// responseTime is that of its last local answer, and commitTime that of its last successful probe.
	responseTime, commitTime time.Time
	isDiscovered             bool
}

// listMembers is answered without the other members.
func (e *Etcd) listMembers(ctx context.Context) (*clientv3.MemberListResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, maxProbeGap)
	defer cancel()
	response, err := e.client.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, fmt.Errorf("list the members at %q: %w", e.client.Endpoints(), err)
	}
	if response.Header == nil {
		return response, nil
	}
	return response, e.checkClusterID(response.Header.ClusterId)
}

// recordMembers returns the client URLs that need a probe, because no probed endpoint leads to their member.
func (m *etcdMonitor) recordMembers(response *clientv3.MemberListResponse, now time.Time) (urls []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if response.Header == nil { // `etcd grpc-proxy` lists itself, and hides the members.
		m.members = map[uint64]memberState{0: {}}
		return nil
	}
	members := map[uint64]memberState{}
	for _, member := range response.Members {
		if member.IsLearner || len(member.ClientURLs) == 0 {
			continue
		}
		state := m.members[member.ID]
		switch {
		case member.ID == response.Header.MemberId:
			state.responseTime = now
		case !state.responseTime.IsZero():
		case slices.ContainsFunc(member.ClientURLs, m.isGivenEndpoint):
			state.responseTime = m.startTime
		case !state.isDiscovered && now.Sub(m.startTime) >= discoveryDelay:
			state.isDiscovered, urls = true, append(urls, member.ClientURLs...)
		}
		members[member.ID] = state
	}
	m.members = members
	return urls
}

func (m *etcdMonitor) isGivenEndpoint(url string) bool {
	_, address, _ := strings.Cut(url, "://")
	return slices.Contains(m.givenEndpoints, url) || slices.Contains(m.givenEndpoints, address)
}

func (m *etcdMonitor) recordCommit(memberID uint64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state, exists := m.members[memberID]; exists {
		state.commitTime = now
		m.members[memberID] = state
	}
}

// getMemberDelay returns for how long after writeTime the failing members may block a running API server.
func (m *etcdMonitor) getMemberDelay(writeTime, now time.Time) (delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, state := range m.members {
		switch {
		case state.responseTime.IsZero(): // Possibly only the API servers reach it, so it may hang unnoticed.
			delay = max(delay, silentMemberDelay)
		case now.Sub(state.responseTime) > 2*maxProbeGap:
			delay = max(delay, state.responseTime.Add(silentMemberDelay).Sub(writeTime))
		case now.Sub(state.commitTime) > maxProbeGap:
			delay = max(delay, failingMemberDelay)
		}
	}
	return delay
}
