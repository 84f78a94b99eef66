package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

func TestPartialRestoreWritesOnlySelectedAbsentKeys(t *testing.T) {
	t.Parallel()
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

// After `kubectl delete --cascade=foreground`, the owner stays until the garbage collector has deleted its dependents.
func TestUndoFailsWhileADeletionIsUnfinished(t *testing.T) {
	t.Parallel()
	const ownerKey, dependentKey = "/registry/replicasets/shop/web", "/registry/pods/shop/web-1"
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{}), filepath.Join(t.TempDir(), "test.backup")
	client := harness.NewClient(t, cluster.Endpoints)
	putValue(t, client, ownerKey, `{"metadata":{"uid":"1"}}`)
	putValue(t, client, dependentKey, `{"metadata":{"uid":"2","ownerReferences":[{"uid":"1"}]}}`)
	cluster.RequireSubcommand(t, "backup", path)
	putValue(t, client, ownerKey, `{"metadata":{"uid":"1","deletionTimestamp":"2027-01-01T00:00:00Z","finalizers":["foregroundDeletion"]}}`)
	_, err := client.Delete(harness.NewContext(t), dependentKey)
	require.NoError(t, err)

	requireFailure(t, cluster, "1 objects, listed as terminating", "restore", path, "--namespace=shop")
	requireFailure(t, cluster, "will delete 1 restored objects", "restore", path, "--prefix="+dependentKey)
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=shop", "--overwrite"), "1 overwritten")
}

// waitForDatedState returns a value of `kshard backup --time` that selects at least revision.
func waitForDatedState(t *testing.T, cluster *harness.Cluster, revision int64) (pastTime string) {
	// With this setting, the catalog replicates every sample. By default, an election discards all but one in 10 s.
	cluster.RequireSubcommand(t, "settings", "--min-retention=1s")
	return waitForTimeSample(t, cluster, revision)
}

// waitForTimeSample is waitForDatedState with the current settings, so a catalog election may invalidate pastTime.
func waitForTimeSample(t *testing.T, cluster *harness.Cluster, revision int64) (pastTime string) {
	path := filepath.Join(t.TempDir(), "probe.backup")
	harness.WaitUntil(t, "the catalog has dated the revision", func() error {
		pastTime = time.Now().Format(time.RFC3339Nano)
		output, err := cluster.RunSubcommand(t.Context(), "backup", path, "--time=2s")
		if err == nil && parseNumber(t, output, "at revision") < revision {
			err = fmt.Errorf("expected revision %d: %s", revision, output)
		}
		return err
	})
	return pastTime
}

func TestBackupSavesPastState(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ClusterOptions{})
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	first := putValue(t, client, getPodKey(0), "first")
	waitForTimeSample(t, cluster, first) // --time must also work with the default min_retention.
	pastTime := waitForDatedState(t, cluster, putValue(t, client, getPodKey(0), "second"))
	last := putValue(t, client, getPodKey(0), "third")
	for _, test := range []struct{ flag, expected string }{{fmt.Sprint("--revision=", first), "first"}, {"--time=" + pastTime, "second"}} {
		cluster.RequireSubcommand(t, "backup", path, test.flag)
		cluster.RequireSubcommand(t, "restore", path, "--prefix", podPrefix, "--overwrite")
		response, err := client.Get(harness.NewContext(t), getPodKey(0))
		require.NoError(t, err)
		require.Equal(t, test.expected, string(response.Kvs[0].Value))
	}

	cluster.RequireSubcommand(t, "settings", "--min-retention=0")
	_, err := client.Compact(harness.NewContext(t), last)
	require.NoError(t, err)
	for flag, expected := range map[string]string{
		fmt.Sprint("--revision=", first): "outside the retained history", fmt.Sprint("--revision=", last<<20): "outside the retained history",
		"--revision=0": "must be positive", "--time=" + pastTime: "no retained revision", "--time=-1m": "expected a past time", "--time=noon": "expected a past time",
	} {
		requireFailure(t, cluster, expected, "backup", path+".refused", flag)
	}
	require.NoFileExists(t, path+".refused")
}

// The controllers adopt the restored objects, and create no duplicate.
func TestRestoreUndoesDeletionOfNamespace(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{}), filepath.Join(t.TempDir(), "test.backup")
	server := kube.NewControlPlane(t, cluster.Endpoints).StartAPIServer(t)
	manager := server.StartControllerManager(t)
	runKubectl := func(arguments string) string {
		return server.RunKubectl(t, strings.Fields("--namespace=shop "+arguments)...)
	}
	scalePods := func(replicaCount int) {
		runKubectl("scale deployment/web --replicas=" + strconv.Itoa(replicaCount))
		harness.WaitUntil(t, "the pods exist", func() error {
			if names := runKubectl("get pods --output=name"); strings.Count(names, "pod/") != replicaCount {
				return fmt.Errorf("pods: %s", names)
			}
			return nil
		})
	}
	listUIDs := func() []string {
		const format = " --output=jsonpath={..metadata.uid}"
		return strings.Fields(runKubectl("get namespaces,deployments,replicasets,pods,secrets,configmaps,serviceaccounts,services" + format))
	}
	runKubectl("create namespace shop")
	runKubectl("wait --for=create configmap/kube-root-ca.crt")
	runKubectl("create secret generic password --from-literal=value=abc")
	runKubectl("create deployment web --image=example.invalid/web")
	runKubectl("expose deployment web --port=80")
	scalePods(5)
	expected := listUIDs()
	pastTime := waitForDatedState(t, cluster, putValue(t, harness.NewClient(t, cluster.Endpoints), "marker", ""))
	runKubectl("delete namespace shop")
	require.Empty(t, runKubectl("get pods,secrets,deployments --output=name"))

	cluster.RequireSubcommand(t, "backup", path, "--time", pastTime)
	manager.Kill()
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=shop", "--controller-manager-stopped"), " 0 kept")
	server.StartControllerManager(t)
	require.ElementsMatch(t, expected, listUIDs())
	require.Equal(t, "YWJj", runKubectl("get secret password --output=jsonpath={.data.value}"))
	scalePods(6)
	actual := listUIDs()
	require.Subset(t, actual, expected)
	require.Len(t, actual, len(expected)+1)
}
