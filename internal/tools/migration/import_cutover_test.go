package migration

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// idleMember has no writes. Each of its leases ends at leaseEnd.
type idleMember struct {
	clientv3.KV
	clientv3.Lease
	clientv3.Maintenance
	leaseEnd atomic.Pointer[time.Time]
	// acceptsDeletes imitates etcd 3.5 once a NOSPACE alarm has followed the fence.
	acceptsDeletes bool
}

func (m *idleMember) Delete(context.Context, string, ...clientv3.OpOption) (*clientv3.DeleteResponse, error) {
	if m.acceptsDeletes {
		return &clientv3.DeleteResponse{}, nil
	}
	return nil, rpctypes.ErrCorrupt
}

func (*idleMember) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return &clientv3.GetResponse{Header: &pb.ResponseHeader{}}, nil
}

func (*idleMember) AlarmList(context.Context) (*clientv3.AlarmResponse, error) {
	return &clientv3.AlarmResponse{Header: &pb.ResponseHeader{}, Alarms: []*pb.AlarmMember{{MemberID: getFenceID(0), Alarm: pb.AlarmType_CORRUPT}}}, nil
}

func (m *idleMember) TimeToLive(context.Context, clientv3.LeaseID, ...clientv3.LeaseOption) (*clientv3.LeaseTimeToLiveResponse, error) {
	seconds := int64(time.Until(*m.leaseEnd.Load()) / time.Second)
	return &clientv3.LeaseTimeToLiveResponse{TTL: seconds, GrantedTTL: seconds}, nil
}

func (m *idleMember) setTTL(ttl time.Duration) {
	leaseEnd := time.Now().Add(ttl)
	m.leaseEnd.Store(&leaseEnd)
}

// runCutover finishes an import whose only key needs a correction, and returns the last correction that the target has received.
// The target calls onFirstCorrection before it answers the first one.
func runCutover(t *testing.T, onFirstCorrection func(*idleMember, *etcdMonitor)) *domain.KeyValue {
	t.Helper()
	member := &idleMember{}
	member.setTTL(time.Hour)
	source := &Etcd{client: etcdclient.Client{Client: &clientv3.Client{KV: member, Lease: member, Maintenance: member}}}
	// A probeTime in the future stands for a quiet period that has passed.
	monitor := &etcdMonitor{availability: etcdAvailability{member: source, probeResult: probeResult{term: 2}, probeTime: time.Now().Add(time.Hour)}}
	i := &importer{fence: fenceActive, source: source, monitor: monitor, reporter: testLogReporter{t: t}, leasedKeys: map[string]leasedKey{"key": {lease: 7}}}
	var lastCorrection atomic.Pointer[domain.KeyValue]
	state := cluster.State{ClusterID: 1, FormatVersion: codec.Version5, Routing: keyspace.Table{{Shard: 1}}}
	i.target = clustertest.ConnectToFakeGateway(t, state, func(request *ingest.Request) (ingest.Reply, error) {
		if request.Operation == ingest.SetDeadlines && lastCorrection.Swap(&request.KeyValues[0]) == nil {
			onFirstCorrection(member, monitor)
		}
		return ingest.Reply{}, nil
	})
	err := errCutoverDelayed
	for attemptCount := 0; errors.Is(err, errCutoverDelayed) && attemptCount < 2+maxSlowCorrectionCount; attemptCount++ {
		err = i.checkCutover(t.Context())
	}
	require.NoError(t, err)
	return lastCorrection.Load()
}

func TestCutoverRepeatsACorrectionThatOverlapsAnElection(t *testing.T) {
	correction := runCutover(t, func(member *idleMember, monitor *etcdMonitor) {
		member.setTTL(3 * time.Hour)
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.availability.term++
	})
	require.Greater(t, correction.Deadline, 2*time.Hour)
}

func TestCutoverRepeatsASlowCorrectionThatOverlapsARenewal(t *testing.T) {
	t.Parallel()
	correction := runCutover(t, func(member *idleMember, _ *etcdMonitor) {
		member.setTTL(3 * time.Hour)
		time.Sleep(deadlineTolerance + time.Millisecond) // Any longer delay has the same result.
	})
	require.Greater(t, correction.Deadline, 2*time.Hour)
}

func TestCutoverSendsATTLAgainThatMayHaveArrivedLate(t *testing.T) {
	t.Parallel()
	correction := runCutover(t, func(*idleMember, *etcdMonitor) {
		time.Sleep(deadlineTolerance + time.Millisecond) // Any longer delay has the same result.
	})
	require.Greater(t, correction.Version, int64(1))
}

func TestFenceThatIsListedButAcceptsDeletesFailsTheImport(t *testing.T) {
	member := &idleMember{}
	i := &importer{source: &Etcd{client: etcdclient.Client{Client: &clientv3.Client{KV: member, Maintenance: member}}}}
	require.NoError(t, i.verifyFence(t.Context()))
	member.acceptsDeletes = true
	require.ErrorContains(t, i.verifyFence(t.Context()), "accepts deletes despite the alarm")
}

func TestPermanentlySlowCorrectionsFailTheImportUnlessAccepted(t *testing.T) {
	i := &importer{
		target:  &clusterclient.Cluster{Checklist: &checklist.Checklist{}},
		monitor: &etcdMonitor{}, reporter: testLogReporter{t: t}, leasedKeys: map[string]leasedKey{"key": {lease: 7}}, expiryReadTime: time.Now().Add(-time.Minute),
	}
	for range maxSlowCorrectionCount {
		require.ErrorIs(t, i.checkLastCorrection(), errCutoverDelayed)
	}
	require.ErrorContains(t, i.checkLastCorrection(), "--accept-unverified ttls")
	require.NoError(t, i.target.Checklist.Set("ttls"))
	require.NoError(t, i.checkLastCorrection())
}
