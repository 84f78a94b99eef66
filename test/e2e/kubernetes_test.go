package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	shardCount = 8
	eventTTL   = 3 * time.Second
)

// deployment is two API servers and a controller manager on a store whose pods are split over
// shardCount shards.
type deployment struct {
	store harness.Store
	// first also serves the controller manager.
	first, second *kube.APIServer
	// namespaces holds one namespace per shard, in key order.
	namespaces []string
}

func TestKubernetes(t *testing.T) {
	t.Parallel()
	kube.RunOnEachVersion(t, func(t *testing.T, version kube.Version) { testKubernetes(t, version, false, true) })
	t.Run(string(kube.KshardAPIServer), func(t *testing.T) {
		t.Parallel()
		testKubernetes(t, kube.KshardAPIServer, false)
	})
}

func testKubernetes(t *testing.T, version kube.Version, watchCacheSettings ...bool) {
	for _, hasWatchCache := range watchCacheSettings {
		t.Run(fmt.Sprintf("WatchCache=%t", hasWatchCache), func(t *testing.T) {
			t.Parallel()
			d := startDeployment(t, version, hasWatchCache)
			t.Run("CustomResources", d.testCustomResources)
			t.Run("Pagination", d.testPagination)
			t.Run("Conflicts", d.testConflicts)
			t.Run("ConcurrentUpdates", d.testConcurrentUpdates)
			t.Run("Informer", d.testInformer)
			t.Run("WatchResumesOnOtherServer", d.testWatchResumesOnOtherServer)
			t.Run("LongNames", d.testLongNames)
			t.Run("EventExpiry", d.testEventExpiry)
			t.Run("GarbageCollection", d.testGarbageCollection)
			t.Run("NamespaceDeletion", d.testNamespaceDeletion)
			t.Run("ExpiryAfterCompaction", d.testExpiryAfterCompaction)
			t.Run("ClusterRestart", d.testClusterRestart)
		})
	}
}

func startDeployment(t *testing.T, version kube.Version, hasWatchCache bool) *deployment {
	d := &deployment{store: harness.StartStore(t, harness.ClusterOptions{
		ShardCount:   shardCount,
		GatewayCount: 2,
		Flags:        []string{"--min-retention=0", "--balancer=false"},
	})}
	var podKeys []string
	for index := range shardCount {
		namespace := fmt.Sprintf("team-%d", index)
		d.namespaces = append(d.namespaces, namespace)
		podKeys = append(podKeys, "/registry/pods/"+namespace+"/example")
	}
	if cluster := d.store.Cluster; cluster != nil {
		cluster.SplitPrefix(t, "pods", d.namespaces[1:]...)
		require.Len(t, cluster.GetStatus(t).GetShardIDsOfKeys(podKeys...), shardCount, "shards that own pods")
	}

	controlPlane := kube.NewControlPlane(t, d.store.Endpoints)
	controlPlane.Version = version
	flags := []string{
		fmt.Sprintf("--watch-cache=%t", hasWatchCache),
		"--event-ttl=" + eventTTL.String(),
		"--etcd-compaction-interval=0", // testExpiryAfterCompaction is the only compactor.
	}
	d.first = controlPlane.StartAPIServer(t, flags...)
	d.second = controlPlane.StartAPIServer(t, flags...)
	d.first.StartControllerManager(t)
	for _, namespace := range d.namespaces {
		createNamespace(t, d.first, namespace)
	}
	return d
}

// getServer alternates between the two API servers.
func (d *deployment) getServer(index int) *kube.APIServer {
	if index%2 == 0 {
		return d.first
	}
	return d.second
}
