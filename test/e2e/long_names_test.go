package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
)

// testLongNames sends names that no key can hold on the watch stream of another namespace's watch.
func (d *deployment) testLongNames(t *testing.T) {
	ctx, pods := harness.NewContext(t), d.first.Client.CoreV1().Pods(d.namespaces[0])
	revision := listPods(t, d.first, metav1.ListOptions{Limit: 1}).ResourceVersion
	other, err := d.first.Client.CoreV1().Pods(d.namespaces[1]).Watch(ctx, metav1.ListOptions{ResourceVersion: revision, LabelSelector: "test=long-names"})
	require.NoError(t, err)
	defer other.Stop()
	for _, length := range []int{10_000, 500_000} {
		name := strings.Repeat("a", length)
		selected := metav1.ListOptions{FieldSelector: "metadata.name=" + name}
		list, err := pods.List(ctx, selected)
		require.NoError(t, err)
		require.Empty(t, list.Items)
		selected.ResourceVersion = list.ResourceVersion
		watcher, err := pods.Watch(ctx, selected)
		require.NoError(t, err)
		defer watcher.Stop()
		require.NoError(t, checkNotFound(pods.Get(ctx, name, metav1.GetOptions{})))
	}
	pod := createPod(t, d.second, newPod(d.namespaces[1], "after-long-names", map[string]string{"test": "long-names"}))
	require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, other, 1))
	deletePod(t, d.second, pod)
}
