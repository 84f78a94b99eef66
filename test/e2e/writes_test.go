package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
)

func (d *deployment) testCustomResources(t *testing.T) {
	const resource = "widgets.example.com"
	d.first.RunKubectl(t, "create", "--filename=testdata/widget-definition.yaml")
	d.second.RunKubectl(t, "wait", "--for=condition=Established", "--timeout="+harness.Timeout.String(), "crd/"+resource)
	for _, server := range []int{0, 1} {
		harness.WaitUntil(t, "the server lists widgets in discovery", func() error {
			_, err := d.getServer(server).Client.Discovery().ServerResourcesForGroupVersion("example.com/v1")
			return err
		})
	}
	namespaceFlag := "--namespace=" + d.namespaces[2]
	d.first.RunKubectl(t, "create", namespaceFlag, "--filename=testdata/widget.yaml")
	assert.Equal(t, "1", d.second.RunKubectl(t, "get", namespaceFlag, resource, "example", "--output=jsonpath={.spec.size}"))
	d.second.RunKubectl(t, "patch", namespaceFlag, resource, "example", "--type=merge", `--patch={"spec":{"size":2}}`)
	assert.Equal(t, "2", d.first.RunKubectl(t, "get", "--all-namespaces", resource, "--output=jsonpath={.items[*].spec.size}"))
	assert.EqualValues(t, 1, d.countKeys(t, "/registry/example.com/widgets/"))

	d.second.RunKubectl(t, "delete", "crd", resource)
	assert.Zero(t, d.countKeys(t, "/registry/example.com/widgets/"), "deleting a definition deletes its objects")
}

func (d *deployment) countKeys(t *testing.T, prefix string) int64 {
	response, err := harness.NewClient(t, d.store.Endpoints).Get(harness.NewContext(t), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	return response.Count
}

func (d *deployment) testConflicts(t *testing.T) {
	ctx := harness.NewContext(t)
	pod := newPod(d.namespaces[5], "conflicting", nil)
	stale := createPod(t, d.first, pod)
	current, err := annotatePod(ctx, d.first, stale, "first")
	require.NoError(t, err)

	pods := d.second.Client.CoreV1().Pods(pod.Namespace)
	_, err = pods.Create(ctx, pod, metav1.CreateOptions{})
	assert.True(t, apierrors.IsAlreadyExists(err), "create: expected AlreadyExists, got %v", err)
	_, err = annotatePod(ctx, d.second, stale, "second")
	assert.True(t, apierrors.IsConflict(err), "update: expected Conflict, got %v", err)
	err = pods.Delete(ctx, pod.Name, *metav1.NewRVDeletionPrecondition(stale.ResourceVersion))
	assert.True(t, apierrors.IsConflict(err), "delete: expected Conflict, got %v", err)

	stored, err := pods.Get(ctx, pod.Name, metav1.GetOptions{})
	require.NoError(t, err)
	assert.Equal(t, current, stored)
}

// testConcurrentUpdates increments one counter through both servers. Two successful updates from
// the same resourceVersion would lose an increment.
func (d *deployment) testConcurrentUpdates(t *testing.T) {
	const writerCount, incrementsPerWriter = 6, 10
	pod := newPod(d.namespaces[6], "counter", nil)
	pod.Annotations = map[string]string{"value": "0"}
	createPod(t, d.first, pod)

	group, ctx := errgroup.WithContext(harness.NewContext(t))
	for writerIndex := range writerCount {
		server := d.getServer(writerIndex)
		group.Go(func() error {
			for incrementCount := 0; incrementCount < incrementsPerWriter; {
				current, err := server.Client.CoreV1().Pods(pod.Namespace).Get(ctx, pod.Name, metav1.GetOptions{})
				if err != nil {
					return err
				}
				value, err := strconv.Atoi(current.Annotations["value"])
				if err != nil {
					return err
				}
				if _, err = annotatePod(ctx, server, current, strconv.Itoa(value+1)); err == nil {
					incrementCount++
				} else if !apierrors.IsConflict(err) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	value := d.first.RunKubectl(t, "get", "--namespace="+pod.Namespace, "pod", pod.Name, "--output=jsonpath={.metadata.annotations.value}")
	assert.Equal(t, strconv.Itoa(writerCount*incrementsPerWriter), value)
}

func (d *deployment) testEventExpiry(t *testing.T) {
	ctx := harness.NewContext(t)
	namespace := d.namespaces[1]
	startTime := time.Now()
	created, err := d.first.Client.CoreV1().Events(namespace).Create(ctx, newEvent(namespace, "expiring"), metav1.CreateOptions{})
	require.NoError(t, err)

	events := d.second.Client.CoreV1().Events(namespace)
	watcher, err := events.Watch(ctx, metav1.SingleObject(created.ObjectMeta))
	require.NoError(t, err)
	defer watcher.Stop()
	expiry := receiveChanges(t, watcher, 1)[0]
	assert.GreaterOrEqual(t, time.Since(startTime), eventTTL, "the event expired before its TTL")
	assert.Equal(t, watch.Deleted, expiry.Type)
	assert.Greater(t, expiry.Revision, newChange(watch.Added, created).Revision)
	assert.NoError(t, checkNotFound(events.Get(ctx, created.Name, metav1.GetOptions{})))
}

// testGarbageCollection relies on the deployment, replica set and garbage collector controllers.
func (d *deployment) testGarbageCollection(t *testing.T) {
	const replicaCount = 3
	namespaces := []string{d.namespaces[0], d.namespaces[7]}
	for _, namespace := range namespaces {
		d.second.RunKubectl(t, "create", "deployment", "collected", "--namespace="+namespace, "--image=example", "--replicas="+strconv.Itoa(replicaCount))
	}
	waitForPodCount(t, d.second, "app=collected", len(namespaces)*replicaCount)
	d.second.RunKubectl(t, "delete", "deployment", "collected", "--namespace="+namespaces[0], "--cascade=background")
	d.second.RunKubectl(t, "delete", "deployment", "collected", "--namespace="+namespaces[1], "--cascade=foreground")
	waitForPodCount(t, d.second, "app=collected", 0)
	assert.Zero(t, d.countKeys(t, "/registry/replicasets/"))
}

func (d *deployment) testNamespaceDeletion(t *testing.T) {
	// In key order, team-4-deleted/ precedes team-4/, where a span starts.
	const namespace = "team-4-deleted"
	neighbor := createPod(t, d.first, newPod("team-4", "neighbor", nil))
	createNamespace(t, d.first, namespace)
	for index := range 10 {
		createPod(t, d.first, newPod(namespace, "pod-"+strconv.Itoa(index), nil))
	}
	d.first.RunKubectl(t, "create", "configmap", "example", "--namespace="+namespace)

	d.second.RunKubectl(t, "delete", "namespace", namespace)
	ctx := harness.NewContext(t)
	assert.NoError(t, checkNotFound(d.first.Client.CoreV1().Namespaces().Get(ctx, namespace, metav1.GetOptions{})))
	for _, resource := range []string{"pods", "configmaps", "serviceaccounts"} {
		assert.Zero(t, d.countKeys(t, "/registry/"+resource+"/"+namespace+"/"), "%s in the deleted namespace", resource)
	}
	_, err := d.first.Client.CoreV1().Pods(neighbor.Namespace).Get(ctx, neighbor.Name, metav1.GetOptions{})
	assert.NoError(t, err)
}
