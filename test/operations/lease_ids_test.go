package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestClusterAcceptsOnlyItsOwnLeaseIDs(t *testing.T) {
	const key, ttlCount, grantsPerTTL = "/registry/events/default/event", 40, 12 // Only 32 TTLs get their own counter.
	options, ctx := harness.ClusterOptions{ShardCount: 1, GatewayCount: 2}, harness.NewContext(t)
	source, destination := harness.StartCluster(t, options), harness.StartCluster(t, options)
	clients := []*clientv3.Client{harness.NewClient(t, source.Endpoints[:1]), harness.NewClient(t, source.Endpoints[1:])}
	ids := make([]clientv3.LeaseID, ttlCount*grantsPerTTL)
	var group errgroup.Group
	group.SetLimit(64)
	for index := range ids {
		group.Go(func() error {
			lease, err := clients[index%2].Grant(ctx, int64(3600+index/grantsPerTTL))
			if err == nil {
				ids[index] = lease.ID
				_, err = clients[1-index%2].Put(ctx, key, "value", clientv3.WithLease(lease.ID))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	isGranted := map[clientv3.LeaseID]bool{}
	for _, id := range ids {
		isGranted[id] = true
	}
	require.Len(t, isGranted, len(ids))

	countAccepted := func(cluster *harness.Cluster) (acceptedCount int) {
		client, results := harness.NewClient(t, cluster.Endpoints), make(chan error, len(ids))
		for _, id := range ids {
			go func() {
				_, err := client.Put(ctx, key, "value", clientv3.WithLease(id))
				results <- err
			}()
		}
		for range ids {
			if err := <-results; err == nil {
				acceptedCount++
			} else {
				require.ErrorIs(t, err, rpctypes.ErrLeaseNotFound)
			}
		}
		return acceptedCount
	}
	source.Restart(t)
	require.Equal(t, len(ids), countAccepted(source))
	require.Zero(t, countAccepted(destination))

	// The first ID of a TTL is the same in all clusters.
	client := harness.NewClient(t, destination.Endpoints)
	_, err := client.Grant(ctx, 3600)
	require.NoError(t, err)
	require.Equal(t, 1, countAccepted(destination))
	_, err = client.Delete(ctx, key)
	require.NoError(t, err)

	backupPath := filepath.Join(t.TempDir(), "backup")
	source.RequireSubcommand(t, "backup", backupPath)
	destination.RequireSubcommand(t, "restore", backupPath)
	require.Equal(t, 1, countAccepted(destination), "a restore grants no lease")
}
