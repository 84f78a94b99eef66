//go:build linux

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// configMapWatch is a watch through kube-apiserver, and the changes that it has yet to deliver.
type configMapWatch struct {
	watch.Interface
	expectedVersions []string
}

func (w *configMapWatch) requireExpectedEvents(t *testing.T) {
	t.Helper()
	for _, expectedVersion := range w.expectedVersions {
		select {
		case event := <-w.ResultChan():
			require.Equal(t, watch.Added, event.Type, "%v", event.Object)
			require.Equal(t, expectedVersion, event.Object.(*corev1.ConfigMap).ResourceVersion)
		case <-time.After(harness.Timeout):
			require.FailNow(t, "no watch event", "expected resource version %s", expectedVersion)
		}
	}
	w.expectedVersions = nil
}

// Shard 1 owns the health key's span and every type without a rule, and shard 2 the leases and
// events. Each also owns one namespace of config maps. They fail in turn.
func TestOtherShardsServeDuringAShardOutage(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 3, storageNodeCount: 9})
	const survivor, survivingNamespace = domain.ShardID(3), "on-shard-3"
	getNamespace := func(shard domain.ShardID) string { return fmt.Sprint("on-shard-", shard) }
	c.movePrefix("/registry/leases/", 2)
	c.movePrefix("/registry/namespaces/", survivor) // Admission reads the namespace of each new object.
	config := c.newLoadConfig()
	config.Dataset.Prefix, config.CompactInterval = "/load", 0
	c.movePrefix("/load/", survivor)

	server := kube.NewControlPlane(t, c.endpoints).StartAPIServer(t)
	ctx, core := t.Context(), server.Client.CoreV1()
	watches := map[string]*configMapWatch{}
	for shard := domain.ShardID(1); shard <= survivor; shard++ {
		c.movePrefix("/registry/configmaps/"+getNamespace(shard), shard)
		_, err := core.Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: getNamespace(shard)}}, metav1.CreateOptions{})
		require.NoError(t, err)
	}
	for _, namespace := range []string{metav1.NamespaceAll, getNamespace(1), getNamespace(2), survivingNamespace} {
		opened, err := core.ConfigMaps(namespace).Watch(ctx, metav1.ListOptions{ResourceVersion: fmt.Sprint(c.getRevision()), LabelSelector: "test"})
		require.NoError(t, err)
		watches[namespace] = &configMapWatch{Interface: opened}
		defer opened.Stop()
	}
	exerciseNamespace := func(namespace string) {
		object := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{GenerateName: "object-", Labels: map[string]string{"test": "outage"}}}
		created, err := core.ConfigMaps(namespace).Create(ctx, object, metav1.CreateOptions{})
		require.NoError(t, err)
		_, err = core.ConfigMaps(namespace).Get(ctx, created.Name, metav1.GetOptions{})
		require.NoError(t, err)
		list, err := core.ConfigMaps(namespace).List(ctx, metav1.ListOptions{})
		require.NoError(t, err)
		require.Contains(t, list.Items, *created)
		for _, w := range []*configMapWatch{watches[namespace], watches[metav1.NamespaceAll]} {
			w.expectedVersions = append(w.expectedVersions, created.ResourceVersion)
		}
		watches[namespace].requireExpectedEvents(t)
	}

	requireNoClientError(t, c.runUnderLoad(config, func() {
		for _, failed := range []domain.ShardID{1, 2} {
			targetNodes := c.listReplicas(c.waitUntilHealthy(), failed)
			killNodes(targetNodes...)
			c.waitForProblem(fmt.Sprintf("shard %d has no leader", failed))
			shortContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			_, err := core.ConfigMaps(getNamespace(failed)).List(shortContext, metav1.ListOptions{})
			cancel()
			require.Error(t, err, "the shard is not down")

			// The full size outlasts every timeout of the gateway and of the API server.
			for deadline := time.Now().Add(selectSize(2*time.Second, 70*time.Second)); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
				exerciseNamespace(survivingNamespace)
				exerciseNamespace(getNamespace(3 - failed))
				for _, path := range []string{"/livez", "/readyz"} {
					body, err := server.Client.RESTClient().Get().AbsPath(path).DoRaw(ctx)
					require.NoError(t, err, "%s: %s", path, body)
				}
			}
			startNodes(targetNodes...)
			c.waitUntilHealthy()
			exerciseNamespace(getNamespace(failed))
			watches[metav1.NamespaceAll].requireExpectedEvents(t)
		}
	}))
}
