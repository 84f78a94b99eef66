package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestFailingMemberExtendsQuietPeriod(t *testing.T) {
	now := time.Now()
	monitor := &etcdMonitor{givenEndpoints: []string{"a:2379"}, startTime: now.Add(-time.Hour)}
	recordProbe := func(id uint64, hasCommitted bool) []string {
		urls := monitor.recordMembers(&clientv3.MemberListResponse{Header: &pb.ResponseHeader{MemberId: id}, Members: []*pb.Member{
			{ID: 1, ClientURLs: []string{"http://a:2379"}}, {ID: 2, ClientURLs: []string{"http://b:2379"}}, {ID: 3, ClientURLs: []string{"http://c:2379"}, IsLearner: true},
		}}, now)
		if hasCommitted {
			monitor.recordCommit(id, now)
		}
		return urls
	}
	requireDelay := func(expected time.Duration, memberState string) {
		require.Empty(t, recordProbe(1, true))
		require.Equal(t, expected, monitor.getMemberDelay(now, now), memberState)
	}
	require.Equal(t, []string{"http://b:2379"}, recordProbe(1, true))
	requireDelay(40*time.Second, "never reached")
	recordProbe(2, true)
	requireDelay(0, "healthy")
	now = now.Add(10 * time.Second)
	requireDelay(30*time.Second, "silent")
	now = now.Add(time.Minute)
	requireDelay(0, "silent beyond the keepalive timeout")
	recordProbe(2, false)
	requireDelay(time.Minute, "without a leader")
}

func TestMembersBehindAProxyCountAsUnreached(t *testing.T) {
	monitor, now := &etcdMonitor{}, time.Now()
	require.Empty(t, monitor.recordMembers(&clientv3.MemberListResponse{Members: []*pb.Member{{ClientURLs: []string{"127.0.0.1:23790"}}}}, now))
	require.Equal(t, silentMemberDelay, monitor.getMemberDelay(now, now))
}

// headerlessAlarms answers like etcd 3.4.
type headerlessAlarms struct {
	clientv3.Maintenance
	clientv3.KV
}

func (headerlessAlarms) AlarmList(context.Context) (*clientv3.AlarmResponse, error) {
	return &clientv3.AlarmResponse{}, nil
}

func (headerlessAlarms) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return &clientv3.GetResponse{Header: &pb.ResponseHeader{ClusterId: 7, RaftTerm: 3}}, nil
}

func TestProbeNeedsNoHeaderInTheAlarmList(t *testing.T) {
	source := &Etcd{clusterID: 7, client: &clientv3.Client{Maintenance: headerlessAlarms{}, KV: headerlessAlarms{}}}
	term, err := source.probeWrites(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, term)
}
