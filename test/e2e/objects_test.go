package e2e

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var (
	podResource       = corev1.SchemeGroupVersion.WithResource("pods")
	configMapResource = corev1.SchemeGroupVersion.WithResource("configmaps")
	eventResource     = corev1.SchemeGroupVersion.WithResource("events")
)

// change identifies one write, as a response or a watch event reports it.
type change struct {
	Type     watch.EventType
	Key      string
	Revision int64
}

func newChange(eventType watch.EventType, object metav1.Object) change {
	// An unparsable resourceVersion yields revision 0, which no write has.
	revision, _ := strconv.ParseInt(object.GetResourceVersion(), 10, 64)
	return change{Type: eventType, Key: object.GetNamespace() + "/" + object.GetName(), Revision: revision}
}

func newPod(namespace, name string, labels map[string]string) *corev1.Pod {
	return &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name, Labels: labels},
		Spec:       corev1.PodSpec{Containers: []corev1.Container{{Name: "main", Image: "example"}}},
	}
}

func newEvent(namespace, name string) *corev1.Event {
	return &corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{Namespace: namespace, Name: name},
		InvolvedObject: corev1.ObjectReference{Kind: "Pod", Namespace: namespace, Name: "example"},
	}
}

func createNamespace(t *testing.T, server *kube.APIServer, name string) {
	t.Helper()
	namespace := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}
	_, err := server.Client.CoreV1().Namespaces().Create(harness.NewContext(t), namespace, metav1.CreateOptions{})
	require.NoError(t, err)
}

func createPod(t *testing.T, server *kube.APIServer, pod *corev1.Pod) *corev1.Pod {
	t.Helper()
	created, err := server.Client.CoreV1().Pods(pod.Namespace).Create(harness.NewContext(t), pod, metav1.CreateOptions{})
	require.NoError(t, err)
	return created
}

// annotatePod writes a new version of pod, conditional on its resourceVersion.
func annotatePod(ctx context.Context, server *kube.APIServer, pod *corev1.Pod, value string) (*corev1.Pod, error) {
	modified := pod.DeepCopy()
	metav1.SetMetaDataAnnotation(&modified.ObjectMeta, "value", value)
	return server.Client.CoreV1().Pods(pod.Namespace).Update(ctx, modified, metav1.UpdateOptions{})
}

// deletePod deletes a pod. A pod without a node is removed at once.
func deletePod(t *testing.T, server *kube.APIServer, pod *corev1.Pod) {
	t.Helper()
	require.NoError(t, server.Client.CoreV1().Pods(pod.Namespace).Delete(harness.NewContext(t), pod.Name, metav1.DeleteOptions{}))
}

func listPods(t *testing.T, server *kube.APIServer, options metav1.ListOptions) *corev1.PodList {
	t.Helper()
	list, err := server.Client.CoreV1().Pods(metav1.NamespaceAll).List(harness.NewContext(t), options)
	require.NoError(t, err)
	return list
}

// receiveEvent returns the next event. The watch's context bounds the wait.
func receiveEvent(t *testing.T, watcher watch.Interface) watch.Event {
	t.Helper()
	event, isOpen := <-watcher.ResultChan()
	require.True(t, isOpen, "the watch ended before the expected event")
	return event
}

func receiveChanges(t *testing.T, watcher watch.Interface, changeCount int) []change {
	t.Helper()
	var changes []change
	for len(changes) < changeCount {
		event := receiveEvent(t, watcher)
		require.NotEqual(t, watch.Error, event.Type, "%v", event.Object)
		changes = append(changes, newChange(event.Type, event.Object.(metav1.Object)))
	}
	return changes
}

func waitForPodCount(t *testing.T, server *kube.APIServer, labelSelector string, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%d pods match %s", expectedCount, labelSelector), func() error {
		if podCount := len(listPods(t, server, metav1.ListOptions{LabelSelector: labelSelector}).Items); podCount != expectedCount {
			return fmt.Errorf("%d pods match", podCount)
		}
		return nil
	})
}

// checkNotFound returns nil if the error of a Get call is NotFound.
func checkNotFound[Object any](_ Object, err error) error {
	if apierrors.IsNotFound(err) {
		return nil
	}
	return fmt.Errorf("expected NotFound, got error %v", err) //nolint:errorlint // err is nil while the object exists.
}
