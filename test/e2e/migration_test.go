package e2e

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// The test takes the steps of kube-controller-manager 1.37, which migrates a type once its informer has reached the
// revision of a list.
func TestStorageVersionMigrationGetsItsBookmark(t *testing.T) {
	t.Parallel()
	harness.SkipOnEtcd(t)
	cluster := harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2, Flags: []string{"--bookmark-interval=500ms"}})
	controlPlane := kube.NewControlPlane(t, cluster.Endpoints)
	controlPlane.Version = kube.NewestVersion
	server, ctx := controlPlane.StartAPIServer(t), harness.NewContext(t)
	secrets := server.Client.CoreV1().Secrets(metav1.NamespaceAll)
	initial, err := secrets.List(ctx, metav1.ListOptions{})
	require.NoError(t, err)
	informer, err := secrets.Watch(ctx, metav1.ListOptions{ResourceVersion: initial.ResourceVersion, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(30))})
	require.NoError(t, err)
	defer informer.Stop()

	createNamespace(t, server, busyNamespace)
	checkpoint, err := secrets.List(ctx, metav1.ListOptions{Limit: 1})
	require.NoError(t, err)
	const migration = `{"metadata": {"name": "secrets"}, "spec": {"resource": {"group": "", "resource": "secrets"}}}`
	require.NoError(t, server.Client.RESTClient().Post().AbsPath("/apis/storagemigration.k8s.io/v1/storageversionmigrations").
		SetHeader("Content-Type", "application/json").Body([]byte(migration)).Do(ctx).Error())

	event := <-informer.ResultChan()
	require.Equal(t, watch.Bookmark, event.Type)
	bookmark, err := meta.Accessor(event.Object)
	require.NoError(t, err)
	parseRevision := func(resourceVersion string) int {
		revision, err := strconv.Atoi(resourceVersion)
		require.NoError(t, err)
		return revision
	}
	require.Greater(t, parseRevision(bookmark.GetResourceVersion()), parseRevision(checkpoint.ResourceVersion))
}
