package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	largeNamespace, smallNamespace = "large", "small"
	// The ConfigMaps of largeNamespace exceed the list memory of a 512 MiB gateway.
	largeConfigMapCount, largeConfigMapBytes = 100, 1_000_000
)

func TestLargeLists(t *testing.T) {
	t.Parallel()
	kube.RunOnEachVersion(t, func(t *testing.T, version kube.Version) {
		store := harness.StartStore(t, harness.ClusterOptions{GatewayCount: 1, Flags: []string{"--memory-limit=512MiB"}})
		controlPlane := kube.NewControlPlane(t, store.Endpoints)
		controlPlane.Version = version
		server := controlPlane.StartAPIServer(t)
		createConfigMaps(t, server, largeNamespace, largeConfigMapCount, largeConfigMapBytes)
		createConfigMaps(t, server, smallNamespace, 1, 1)
		t.Run("EveryPageIsFull", func(t *testing.T) { testEveryPageIsFull(t, server) })
		t.Run("SlowReadersDelayNoList", func(t *testing.T) { testSlowReadersDelayNoList(t, server) })
	})
}

func createConfigMaps(t *testing.T, server *kube.APIServer, namespace string, count, size int) {
	createNamespace(t, server, namespace)
	data := make([]byte, size)
	_, _ = rand.Read(data[:size/5]) // It never fails.
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(4)
	for index := range count {
		group.Go(func() error {
			configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprintf("c%03d", index)}, BinaryData: map[string][]byte{"data": data}}
			_, err := server.Client.CoreV1().ConfigMaps(namespace).Create(ctx, configMap, metav1.CreateOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func testEveryPageIsFull(t *testing.T, server *kube.APIServer) {
	const limit = 90
	ctx, configMaps := harness.NewContext(t), server.Client.CoreV1().ConfigMaps(largeNamespace)
	first, err := configMaps.List(ctx, metav1.ListOptions{Limit: limit})
	require.NoError(t, err)
	require.Equal(t, limit, len(first.Items))
	assert.EqualValues(t, largeConfigMapCount-limit, *first.RemainingItemCount)
	second, err := configMaps.List(ctx, metav1.ListOptions{Limit: limit, Continue: first.Continue})
	require.NoError(t, err)
	require.Empty(t, second.Continue)

	unlimited, err := configMaps.List(ctx, metav1.ListOptions{})
	require.NoError(t, err)
	require.Equal(t, largeConfigMapCount, len(unlimited.Items))
	require.True(t, assert.ObjectsAreEqual(append(first.Items, second.Items...), unlimited.Items), "the pages and the unlimited list differ")
}

// testSlowReadersDelayNoList lists on the connection that carries the initial events of slow watches.
func testSlowReadersDelayNoList(t *testing.T, server *kube.APIServer) {
	const readerCount, readsPerSecond, bytesPerRead = 16, 10, 100_000
	// The API server buffers a few hundred objects for each watch.
	const namespace = "watched"
	createConfigMaps(t, server, namespace, 2000, 50_000)
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range readerCount {
		events, err := server.Client.CoreV1().RESTClient().Get().Namespace(namespace).Resource("configmaps").Param("watch", "true").
			Param("sendInitialEvents", "true").Param("allowWatchBookmarks", "true").Param("resourceVersionMatch", "NotOlderThan").Stream(ctx)
		require.NoError(t, err)
		readers.Go(func() {
			for err == nil {
				time.Sleep(time.Second / readsPerSecond)
				_, err = io.CopyN(io.Discard, events, bytesPerRead)
			}
			assert.Error(t, ctx.Err(), "a slow watch ended with %v", err)
		})
	}
	for range 5 {
		time.Sleep(time.Second)
		for listedNamespace, expectedCount := range map[string]int{smallNamespace: 1, namespace: 100} {
			// The readers need over two minutes.
			listContext, cancelList := context.WithTimeout(ctx, 10*time.Second)
			startTime := time.Now()
			list, err := server.Client.CoreV1().ConfigMaps(listedNamespace).List(listContext, metav1.ListOptions{Limit: 100})
			cancelList()
			require.NoError(t, err)
			require.Len(t, list.Items, expectedCount)
			t.Logf("a list of %d objects took %v", expectedCount, time.Since(startTime))
		}
	}
}
