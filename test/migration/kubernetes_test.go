package migration

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/tools/cache"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// podInformer is an informer of the default namespace that runs through all migrations.
type podInformer struct {
	cache.SharedInformer
	// regressionCount counts the updates to a lower resourceVersion.
	regressionCount atomic.Int64
}

func parseResourceVersion(pod any) int64 {
	revision, _ := strconv.ParseInt(pod.(*corev1.Pod).ResourceVersion, 10, 64)
	return revision
}

func startPodInformer(t *testing.T, server *kube.APIServer) *podInformer {
	source := cache.NewListWatchFromClient(server.Client.CoreV1().RESTClient(), "pods", metav1.NamespaceDefault, fields.Everything())
	informer := &podInformer{SharedInformer: cache.NewSharedInformer(source, &corev1.Pod{}, 0)}
	_, err := informer.AddEventHandler(cache.ResourceEventHandlerFuncs{UpdateFunc: func(previous, current any) {
		if parseResourceVersion(current) < parseResourceVersion(previous) {
			informer.regressionCount.Add(1)
		}
	}})
	require.NoError(t, err)
	go informer.RunWithContext(t.Context())
	return informer
}

// listPodVersions returns the resourceVersion of each pod by UID.
func listPodVersions(t *testing.T, server *kube.APIServer) map[string]string {
	list, err := server.Client.CoreV1().Pods(metav1.NamespaceDefault).List(harness.NewContext(t), metav1.ListOptions{})
	require.NoError(t, err)
	versions := map[string]string{}
	for _, pod := range list.Items {
		versions[string(pod.UID)] = pod.ResourceVersion
	}
	return versions
}

// scaleDeployment waits until the controllers have acted and the informer has seen the result.
func scaleDeployment(t *testing.T, server *kube.APIServer, informer *podInformer, replicaCount int) {
	t.Helper()
	server.RunKubectl(t, "scale", "deployment/web", "--replicas="+strconv.Itoa(replicaCount))
	harness.WaitUntil(t, "the pods exist and the informer has them", func() error {
		expected, actual := listPodVersions(t, server), map[string]string{}
		for _, item := range informer.GetStore().List() {
			actual[string(item.(*corev1.Pod).UID)] = item.(*corev1.Pod).ResourceVersion
		}
		if len(expected) != replicaCount || !maps.Equal(expected, actual) {
			return fmt.Errorf("the API server has %v and the informer has %v", expected, actual)
		}
		return nil
	})
	require.Zero(t, informer.regressionCount.Load(), "updates to a lower resourceVersion")
}

// createBumpedEtcd follows the instructions of `kshard restore --to-etcd`.
func createBumpedEtcd(t *testing.T, backupPath string) (endpoint string) {
	emptyEndpoint := harness.StartEtcd(t)
	_, err := harness.RunCommand(harness.NewContext(t), harness.BuildKshard(t), "restore", backupPath, "--to-etcd", "--bump-validity=20s", "--endpoints", emptyEndpoint)
	require.ErrorContains(t, err, "resourceVersions would go backwards")
	return startEtcdAtRevision(t, emptyEndpoint, parseNumber(t, err.Error(), "--bump-revision"))
}

// startEtcdAtRevision returns the endpoint of a copy of the etcd at emptyEndpoint that continues above revision.
func startEtcdAtRevision(t *testing.T, emptyEndpoint string, revision int64) string {
	t.Helper()
	directory := t.TempDir()
	snapshotPath, dataDirectory := filepath.Join(directory, "empty.db"), filepath.Join(directory, "data")
	harness.RequireCommand(t, harness.BuildEtcdctl(t), "--endpoints", emptyEndpoint, "snapshot", "save", snapshotPath)
	harness.RequireCommand(t, harness.BuildEtcdutl(t), "snapshot", "restore", snapshotPath, "--data-dir", dataDirectory,
		"--bump-revision", strconv.FormatInt(revision, 10), "--mark-compacted")
	return harness.StartEtcd(t, "--data-dir="+dataDirectory)
}

// The controller manager and the informer are never restarted.
func TestControlPlaneMovesToKshardAndBack(t *testing.T) {
	etcdEndpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{})
	etcdClient, kshardClient, ctx := harness.NewClient(t, []string{etcdEndpoint}), harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
	server := kube.NewControlPlane(t, []string{etcdEndpoint}).StartAPIServer(t)
	server.StartControllerManager(t)
	server.RunKubectl(t, "create", "deployment", "web", "--image=example.invalid/web")
	informer := startPodInformer(t, server)
	scaleDeployment(t, server, informer, 3)

	running := startImport(t, cluster, etcdEndpoint)
	resumeRevision := strconv.FormatInt(putValue(t, etcdClient, "marker", ""), 10)
	scaleDeployment(t, server, informer, 4)
	podVersions := listPodVersions(t, server)
	server.Kill()
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Equal(t, listObjects(t, etcdClient, 0), listObjects(t, kshardClient, 0))
	server.SetStoreEndpoints(cluster.Endpoints...)
	server.Start(t)
	require.Equal(t, podVersions, listPodVersions(t, server))
	lastEtcdObjects := listObjects(t, etcdClient, 0)
	scaleDeployment(t, server, informer, 6)
	require.Equal(t, lastEtcdObjects, listObjects(t, etcdClient, 0), "the API server still writes to etcd")

	// A watch from before the cut-over gets the pod that etcd stored and the two that kshard stored.
	watcher, err := server.Client.CoreV1().Pods(metav1.NamespaceDefault).Watch(ctx, metav1.ListOptions{ResourceVersion: resumeRevision})
	require.NoError(t, err)
	for range 3 {
		require.EqualValues(t, "ADDED", (<-watcher.ResultChan()).Type)
	}
	watcher.Stop()

	podVersions = listPodVersions(t, server)
	server.Stop(t)
	backupPath := filepath.Join(t.TempDir(), "test.backup")
	cluster.RequireSubcommand(t, "backup", backupPath)
	saved := listObjects(t, kshardClient, 0)
	cluster.Stop(t)
	etcdEndpoint = createBumpedEtcd(t, backupPath)
	harness.RequireCommand(t, harness.BuildKshard(t), "restore", backupPath, "--to-etcd", "--endpoints", etcdEndpoint)
	requireLoadedObjects(t, harness.NewClient(t, []string{etcdEndpoint}), saved)
	server.SetStoreEndpoints(etcdEndpoint)
	server.Start(t)
	require.Equal(t, slices.Sorted(maps.Keys(podVersions)), slices.Sorted(maps.Keys(listPodVersions(t, server))))
	scaleDeployment(t, server, informer, 2)
}

func requireLoadedObjects(t *testing.T, client *clientv3.Client, saved []object) {
	loaded, leasedCount := listObjects(t, client, 0), 0
	require.Len(t, loaded, len(saved))
	for index, expected := range saved {
		actual := loaded[index]
		require.Equal(t, expected.Key, actual.Key)
		require.Equal(t, expected.ValueHash, actual.ValueHash)
		require.Greater(t, actual.ModRevision, expected.ModRevision)
		require.Equal(t, expected.Lease != 0, actual.Lease != 0)
		if actual.Lease != 0 {
			leasedCount++
			lease, err := client.TimeToLive(harness.NewContext(t), clientv3.LeaseID(actual.Lease))
			require.NoError(t, err)
			require.InDelta(t, 3660, lease.TTL, 600, "the TTL of an Event")
		}
	}
	require.NotZero(t, leasedCount)
}
