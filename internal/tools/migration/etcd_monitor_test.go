package migration

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// scriptedMember answers each call with the next element of terms or leases.
type scriptedMember struct {
	clientv3.Lease
	clientv3.Maintenance
	terms  []uint64
	leases []*clientv3.LeaseTimeToLiveResponse
}

func (m *scriptedMember) TimeToLive(context.Context, clientv3.LeaseID, ...clientv3.LeaseOption) (response *clientv3.LeaseTimeToLiveResponse, err error) {
	response, m.leases = m.leases[0], m.leases[1:]
	return response, nil
}

func (m *scriptedMember) AlarmList(context.Context) (*clientv3.AlarmResponse, error) {
	header := &pb.ResponseHeader{RaftTerm: m.terms[0]}
	m.terms = m.terms[1:]
	return &clientv3.AlarmResponse{Header: header}, nil
}

func TestLeaseAnswersDuringElectionAreNotTrusted(t *testing.T) {
	unknown, notRestarted := &clientv3.LeaseTimeToLiveResponse{TTL: -1}, &clientv3.LeaseTimeToLiveResponse{TTL: int64(math.MaxInt64 / time.Second), GrantedTTL: 3600}
	member := &scriptedMember{terms: []uint64{2, 3, 3, 3}, leases: []*clientv3.LeaseTimeToLiveResponse{unknown, notRestarted}}
	source := &Etcd{client: etcdclient.Client{Client: &clientv3.Client{Lease: member, Maintenance: member}}}
	_, err := source.readCurrentExpiries(t.Context(), map[int64]bool{7: true})
	require.ErrorContains(t, err, "term changed")
	expiries, err := source.readCurrentExpiries(t.Context(), map[int64]bool{7: true})
	require.NoError(t, err)
	require.False(t, expiries[7].isRevoked)
	require.WithinDuration(t, time.Now().Add(time.Hour), expiries[7].latest, 10*time.Minute)
}

func TestOutageRestartsQuietPeriod(t *testing.T) {
	startTime := time.Now()
	availability := etcdAvailability{writableTime: startTime, probeTime: startTime}
	for _, probe := range []struct{ second, term, expectedSecond uint64 }{
		{1, 2, 0}, {2, 2, 0}, {3, 3, 0}, {23, 3, 23}, {24, 4, 23}, {1000, 4, 1000},
	} {
		probeTime := startTime.Add(time.Duration(probe.second) * time.Second)
		availability.recordSuccess(nil, probeResult{term: probe.term}, probeTime, probeTime)
		require.Equal(t, time.Duration(probe.expectedSecond)*time.Second, availability.writableTime.Sub(startTime))
	}
}
