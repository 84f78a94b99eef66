//go:build linux

package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// fillStorageDisks leaves freeBytes on each storage node, and waits until a shard is nearly full.
func (c *testCluster) fillStorageDisks(freeBytes int64) {
	// The nodes return the space of their logs during the first seconds.
	for range 3 {
		for _, n := range c.listNodes(storageRole) {
			n.disk.fillSpace(freeBytes)
		}
		time.Sleep(time.Second)
	}
	c.waitForProblem("is nearly full and refuses growth")
}

func TestKubernetesDeletesAndRenewsLeasesOnNearFullDisks(t *testing.T) {
	const diskBytes, namespace, noSpace = 512 << 20, "near-full", "database space exceeded"
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, diskBytes: diskBytes})
	server := kube.NewControlPlane(t, c.endpoints).StartAPIServer(t)
	server.StartControllerManager(t, "--leader-elect=true")
	ctx, configMaps := t.Context(), server.Client.CoreV1().ConfigMaps(namespace)
	server.RunKubectl(t, "create", "namespace", namespace)
	server.RunKubectl(t, "wait", "--for=create", "-n", namespace, "serviceaccount/default")
	for _, name := range []string{"first", "second"} {
		server.RunKubectl(t, "run", name, "-n", namespace, "--image=pause")
	}
	newConfigMap := func(byteCount int) *corev1.ConfigMap {
		return &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "large"}, BinaryData: map[string][]byte{"data": []byte(newValue(byteCount))}}
	}
	_, err := configMaps.Create(ctx, newConfigMap(500_000), metav1.CreateOptions{})
	require.NoError(t, err)

	c.fillStorageDisks(diskBytes / 10)
	_, err = configMaps.Create(ctx, &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "new"}}, metav1.CreateOptions{})
	require.ErrorContains(t, err, noSpace)
	_, err = configMaps.Update(ctx, newConfigMap(600_000), metav1.UpdateOptions{})
	require.ErrorContains(t, err, noSpace)

	// Updates of a constant size work until they have used their share of the reserve.
	updateCount := 0
	for err = nil; err == nil; updateCount++ {
		require.Less(t, updateCount, 50, "the updates would fill the disks")
		_, err = configMaps.Update(ctx, newConfigMap(500_000), metav1.UpdateOptions{})
	}
	require.ErrorContains(t, err, noSpace)
	require.Greater(t, updateCount, 1)

	exhaustionTime := time.Now()
	server.RunKubectl(t, "delete", "-n", namespace, "pod/first")
	server.RunKubectl(t, "delete", "-n", namespace, "configmap/large", "--cascade=foreground")
	server.RunKubectl(t, "delete", "namespace", namespace)
	harness.WaitUntil(t, "kube-controller-manager renews its lease", func() error {
		lease, err := server.Client.CoordinationV1().Leases(metav1.NamespaceSystem).Get(ctx, "kube-controller-manager", metav1.GetOptions{})
		if err != nil || !lease.Spec.RenewTime.After(exhaustionTime) {
			return errors.Join(err, fmt.Errorf("the lease is %+v", lease.Spec))
		}
		return nil
	})
	c.waitForProblem("is nearly full and refuses growth")
}

func TestNearFullShardAcceptsOnlyTheUpdatesOfAnUndo(t *testing.T) {
	const diskBytes, prefix = 512 << 20, "/registry/configmaps/default/"
	const updatedKey, shrunkKey, deletedKey = prefix + "updated", prefix + "shrunk", prefix + "deleted"
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, diskBytes: diskBytes})
	c.putKey(updatedKey, "saved")
	c.putKey(shrunkKey, newValue(16<<10))
	c.putKey(deletedKey, "saved")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runSubcommand("backup", backupPath)
	c.putKey(updatedKey, "wrong")
	c.putKey(shrunkKey, "wrong")
	c.deleteKey(deletedKey)
	c.fillStorageDisks(diskBytes / 10)

	undoKey := func(key string) error {
		_, err := harness.RunCommand(harness.NewContext(t), harness.BuildKshard(t), "restore", backupPath, "--prefix", key,
			"--overwrite", "--controller-manager-stopped", "--endpoints", strings.Join(c.endpoints, ","))
		return err
	}
	require.NoError(t, undoKey(updatedKey))
	require.Equal(t, "saved", string(c.getRange(updatedKey).Kvs[0].Value))
	require.NoError(t, undoKey(updatedKey), "an identical object needs only the fence")
	require.ErrorContains(t, undoKey(shrunkKey), "database space exceeded")
	require.ErrorContains(t, undoKey(deletedKey), "database space exceeded")
	require.Len(t, c.getRange(prefix, clientv3.WithPrefix()).Kvs, 2)
}
