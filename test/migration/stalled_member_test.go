package migration

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestLoadIntoEtcdAvoidsStalledMember(t *testing.T) {
	t.Parallel()
	const leaseCount = 100
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client := harness.NewClient(t, cluster.Endpoints)
	for index := range leaseCount {
		lease, err := client.Grant(harness.NewContext(t), int64(3600+60*index))
		require.NoError(t, err)
		_, err = client.Put(harness.NewContext(t), getPodKey(index), "value", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
	}
	cluster.RequireSubcommand(t, "backup", path)

	var failedGrantCount atomic.Int64
	workingEndpoint := startLoadTarget(t)
	stalledEndpoint := startFilteringProxy(t, harness.DialWithStaticWindows(t, workingEndpoint), func(_ string, request []byte) []byte { return request }, func(method string, _ []byte) error {
		if method == pb.Lease_LeaseGrant_FullMethodName {
			failedGrantCount.Add(1)
		} else if method != pb.Maintenance_Alarm_FullMethodName {
			return nil
		}
		time.Sleep(time.Second)
		return rpctypes.ErrGRPCTimeout
	})
	require.Zero(t, startSubcommand(t, []string{workingEndpoint, stalledEndpoint}, "restore", path, "--to-etcd", minRevisionFlag).WaitForExit(t))
	require.Len(t, listObjects(t, harness.NewClient(t, []string{workingEndpoint}), 0), leaseCount)
	require.Less(t, failedGrantCount.Load(), int64(leaseCount/2), "the round robin kept the stalled member")
}
