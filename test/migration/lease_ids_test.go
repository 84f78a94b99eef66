package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestImportedClusterAcceptsOnlyItsOwnLeaseIDs(t *testing.T) {
	t.Parallel()
	// The import keeps history only above the revisions of the empty cluster.
	t.Run("with history", func(t *testing.T) { checkLeaseIDsAfterImport(t, 1) })
	t.Run("without history", func(t *testing.T) { checkLeaseIDsAfterImport(t, 1000) })
}

func checkLeaseIDsAfterImport(t *testing.T, clusterRevision domain.Revision) {
	// foreignLease has a valid checksum, a TTL of 3600 s and the serial number 7.
	const foreignLease = 0x38400000711e8
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source, target := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints)
	createObjects(t, source, 300)
	require.NoError(t, callIngest(harness.NewContext(t), cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: clusterRevision}))
	earlierLease := grantLease(t, target, 3600)
	running := startImport(t, cluster, endpoint)
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))

	putValue(t, target, eventKey, "event", clientv3.WithLease(earlierLease))
	_, err := target.Put(harness.NewContext(t), eventKey, "event", clientv3.WithLease(foreignLease))
	require.ErrorIs(t, err, rpctypes.ErrLeaseNotFound)

	var granted []clientv3.LeaseID
	for range 7 {
		lease := grantLease(t, target, 3600)
		putValue(t, target, eventKey, "event", clientv3.WithLease(lease))
		granted = append(granted, lease)
	}
	require.Contains(t, granted, clientv3.LeaseID(foreignLease))
}
