package migration

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestPartialRestoreWritesOnlySelectedAbsentKeys(t *testing.T) {
	const (
		namespaceKey, ownerKey, dependentKey = "/registry/namespaces/shop", "/registry/replicasets/shop/web", "/registry/pods/shop/web-1"
		customKey, leasedKey                 = "/registry/example.com/widgets/shop/a", "/registry/events/shop/a"
		changedKey, newKey                   = "/registry/configmaps/shop/changed", "/registry/configmaps/shop/new"
		otherNamespaceKey, nodeKey           = "/registry/pods/shop-2/shop", "/registry/minions/shop"
	)
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{}), filepath.Join(t.TempDir(), "test.backup")
	client, ctx := harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
	deletedKeys := []string{namespaceKey, ownerKey, dependentKey, customKey, otherNamespaceKey, nodeKey}
	for _, key := range append(deletedKeys, changedKey) {
		putValue(t, client, key, key)
	}
	putValue(t, client, leasedKey, leasedKey, clientv3.WithLease(grantLease(t, client, 3600)))
	cluster.RequireSubcommand(t, "backup", path)
	for _, key := range append(deletedKeys, leasedKey) {
		_, err := client.Delete(ctx, key)
		require.NoError(t, err)
	}
	putValue(t, client, changedKey, "changed")
	revision := putValue(t, client, newKey, "new")
	before := listObjects(t, client, 0)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".truncated", content[:len(content)-1], 0o600))
	requireFailure(t, cluster, "damaged", "restore", path+".truncated", "--namespace=shop")
	requireFailure(t, cluster, "has no object", "restore", path, "--namespace=sho")
	requireFailure(t, cluster, "must not be empty", "restore", path, "--prefix=")
	requireFailure(t, cluster, "need --namespace or --prefix", "restore", path, "--dry-run")
	output := cluster.RequireSubcommand(t, "restore", path, "--namespace=shop", "--overwrite", "--dry-run")
	require.Contains(t, output, `overwrite "`+changedKey)
	require.Contains(t, output, "5 created, 1 overwritten, 0 kept")
	require.Equal(t, before, listObjects(t, client, 0))

	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=shop"), "5 created, 0 overwritten, 1 kept")
	require.Subset(t, listObjects(t, client, 0), before)
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=shop", "--overwrite"), "0 created, 1 overwritten, 0 kept with another value, 5 identical")
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--prefix=/registry/minions/"), "1 created")

	expected := []string{ownerKey, dependentKey, customKey, leasedKey, namespaceKey, changedKey, nodeKey}
	var actual []string
	for response := range client.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		for _, event := range response.Events {
			require.Equal(t, event.Kv.Key, event.Kv.Value)
			require.Equal(t, string(event.Kv.Key) == leasedKey, event.Kv.Lease != 0)
			actual = append(actual, string(event.Kv.Key))
		}
		if len(actual) >= len(expected) {
			break
		}
	}
	require.Equal(t, expected, actual)
}
