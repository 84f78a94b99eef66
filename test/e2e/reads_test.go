package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
)

func summarizePods(pods []corev1.Pod) []change {
	var summary []change
	for _, pod := range pods {
		summary = append(summary, newChange(watch.Added, &pod))
	}
	return summary
}

// testPagination reads alternate pages from the two servers while the unread pods change.
func (d *deployment) testPagination(t *testing.T) {
	const podsPerNamespace, pageSize = 9, 7
	expected := listPods(t, d.first, metav1.ListOptions{}).Items
	var created []*corev1.Pod
	for _, namespace := range d.namespaces {
		for index := range podsPerNamespace {
			pod := createPod(t, d.getServer(index), newPod(namespace, fmt.Sprintf("paged-%d", index), nil))
			created, expected = append(created, pod), append(expected, *pod)
		}
	}
	slices.SortFunc(expected, func(a, b corev1.Pod) int {
		return strings.Compare(a.Namespace+"/"+a.Name, b.Namespace+"/"+b.Name)
	})

	var listed []corev1.Pod
	var firstResourceVersion string
	options := metav1.ListOptions{Limit: pageSize}
	for pageIndex := 0; ; pageIndex++ {
		page := listPods(t, d.getServer(pageIndex), options)
		if pageIndex == 0 {
			firstResourceVersion = page.ResourceVersion
		}
		assert.Equal(t, firstResourceVersion, page.ResourceVersion, "page %d", pageIndex)
		listed = append(listed, page.Items...)
		if page.Continue == "" {
			assert.Nil(t, page.RemainingItemCount, "last page")
			break
		}
		require.Len(t, page.Items, pageSize, "page %d", pageIndex)
		require.NotNil(t, page.RemainingItemCount, "page %d", pageIndex)
		require.EqualValues(t, len(expected)-len(listed), *page.RemainingItemCount, "page %d", pageIndex)
		options.Continue = page.Continue

		deletePod(t, d.first, created[len(created)-1-pageIndex])
		createPod(t, d.second, newPod(d.namespaces[pageIndex%shardCount], fmt.Sprintf("paged-later-%d", pageIndex), nil))
	}
	assert.Equal(t, summarizePods(expected), summarizePods(listed))

	names := d.second.RunKubectl(t, "get", "pods", "--all-namespaces", "--chunk-size=5", "--output=name")
	assert.Len(t, strings.Fields(names), len(expected), "each page deleted one pod and created one")
}

// writePodVersions creates and updates a pod on every shard, and returns the changes.
func (d *deployment) writePodVersions(t *testing.T, name string) []change {
	var changes []change
	for index, namespace := range d.namespaces {
		created := createPod(t, d.getServer(index), newPod(namespace, name, nil))
		updated, err := annotatePod(harness.NewContext(t), d.getServer(index+1), created, "updated")
		require.NoError(t, err)
		changes = append(changes, newChange(watch.Added, created), newChange(watch.Modified, updated))
	}
	return changes
}

func (d *deployment) testInformer(t *testing.T) {
	informer := startInformer(t, d.second.DynamicClient.Resource(podResource), "")
	informer.checkUninterruptedDelivery(t, d.writePodVersions(t, "informed"))

	deletePod(t, d.first, newPod(d.namespaces[3], "informed", nil))
	expected := summarizePods(listPods(t, d.first, metav1.ListOptions{}).Items)
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		var cached []change
		for _, object := range informer.GetStore().List() {
			cached = append(cached, newChange(watch.Added, object.(metav1.Object)))
		}
		assert.ElementsMatch(t, expected, cached)
	}, harness.Timeout, harness.PollInterval)
}

func (d *deployment) testWatchResumesOnOtherServer(t *testing.T) {
	const receivedCount = 5
	ctx := harness.NewContext(t)
	options := metav1.ListOptions{ResourceVersion: listPods(t, d.first, metav1.ListOptions{}).ResourceVersion}
	watcher, err := d.first.Client.CoreV1().Pods(metav1.NamespaceAll).Watch(ctx, options)
	require.NoError(t, err)
	expected := d.writePodVersions(t, "before-disconnect")
	received := receiveChanges(t, watcher, receivedCount)
	watcher.Stop()

	expected = append(expected, d.writePodVersions(t, "while-disconnected")...)
	options.ResourceVersion = fmt.Sprint(received[receivedCount-1].Revision)
	watcher, err = d.second.Client.CoreV1().Pods(metav1.NamespaceAll).Watch(ctx, options)
	require.NoError(t, err)
	defer watcher.Stop()
	expected = append(expected, d.writePodVersions(t, "after-resume")...)
	assert.Equal(t, expected, append(received, receiveChanges(t, watcher, len(expected)-receivedCount)...))
}

func (d *deployment) testExpiryAfterCompaction(t *testing.T) {
	d.writePodVersions(t, "before-list")
	page := listPods(t, d.first, metav1.ListOptions{Limit: 1})
	require.NotEmpty(t, page.Continue)
	changes := d.writePodVersions(t, "after-list")
	ctx := harness.NewContext(t)
	_, err := harness.NewClient(t, d.store.Endpoints).Compact(ctx, changes[len(changes)-1].Revision)
	require.NoError(t, err)
	d.second.Restart(t) // A watch cache would otherwise serve the history from memory.
	pods := d.second.Client.CoreV1().Pods(metav1.NamespaceAll)

	_, err = pods.List(ctx, metav1.ListOptions{Limit: 1, Continue: page.Continue})
	assert.True(t, apierrors.IsResourceExpired(err), "continued list: expected 410, got %v", err)
	_, err = pods.List(ctx, metav1.ListOptions{ResourceVersion: page.ResourceVersion, ResourceVersionMatch: metav1.ResourceVersionMatchExact})
	assert.True(t, apierrors.IsResourceExpired(err), "exact list: expected 410, got %v", err)

	watcher, err := pods.Watch(ctx, metav1.ListOptions{ResourceVersion: page.ResourceVersion})
	require.NoError(t, err)
	defer watcher.Stop()
	event := receiveEvent(t, watcher)
	require.Equal(t, watch.Error, event.Type)
	assert.True(t, apierrors.IsResourceExpired(apierrors.FromObject(event.Object)), "watch: expected 410, got %v", event.Object)
}

func (d *deployment) testClusterRestart(t *testing.T) {
	harness.SkipOnEtcd(t)
	informer := startInformer(t, d.second.DynamicClient.Resource(podResource), "")
	changes := d.writePodVersions(t, "before-restart")
	expected := summarizePods(listPods(t, d.first, metav1.ListOptions{}).Items)

	d.store.Cluster.Restart(t)
	d.first.WaitUntilReady(t)
	d.second.WaitUntilReady(t)
	assert.Equal(t, expected, summarizePods(listPods(t, d.second, metav1.ListOptions{}).Items))
	informer.checkUninterruptedDelivery(t, append(changes, d.writePodVersions(t, "after-restart")...))
}
