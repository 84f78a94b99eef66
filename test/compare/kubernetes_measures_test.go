package compare

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	kubernetesObjectCount, kubernetesConcurrency = 1000, 64
	kubernetesEventTTL                           = 5 * time.Second
)

// kubernetesTrial times requests through kube-apiserver, in one namespace.
type kubernetesTrial struct {
	b          *testing.B
	configMaps typedcorev1.ConfigMapInterface
	events     typedcorev1.EventInterface
	result     figures
}

// measureKubernetes runs kube-apiserver on the generator's CPUs.
func (s *system) measureKubernetes(b *testing.B) figures {
	require.Zero(b, *objectCount, "-objects: the generated values are not Kubernetes objects")
	controlPlane := kube.NewControlPlane(b, s.endpoints)
	if directory := s.certificateDirectory; directory != "" {
		controlPlane.EnableStoreTLS(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "client.crt"), filepath.Join(directory, "client.key"))
	}
	var server *kube.APIServer
	startSeconds := measureSeconds(func() { server = controlPlane.StartAPIServer(b, "--event-ttl="+kubernetesEventTTL.String()) })
	defer server.Stop(b)
	namespace, client := strings.ToLower(rand.Text()), server.Client.CoreV1()
	server.RunKubectl(b, "create", "namespace", namespace)
	k := &kubernetesTrial{b, client.ConfigMaps(namespace), client.Events(namespace), figures{"kube start s": startSeconds}}
	k.measureLifecycle("100B", 100, 100, 1)
	k.measureLifecycle("1MB", 1_000_000, 20, 1)
	k.measureLifecycle("3KB x64", 3000, kubernetesObjectCount, kubernetesConcurrency)
	k.measureExpiry(namespace)
	k.measureHotKey()

	objects := k.measureCreates("cold", 3000, kubernetesObjectCount, kubernetesConcurrency)
	delete(k.result, "kube cold create ms")
	// The API server restarts too, or its reconnection backoff would be measured.
	server.Stop(b)
	s.restartCold(b)
	server.Start(b)
	k.measureGets("cold", objects[:len(objects)/10], 1)
	k.measureRequests("cold list", 1, 1, func(int) error { return k.listObjects(len(objects) + 1) })
	return k.result
}

// measureRequests records the elapsed time per request.
func (k *kubernetesTrial) measureRequests(name string, count, limit int, request func(index int) error) {
	k.result["kube "+name+" ms"] = 1000 * measureSeconds(func() { runConcurrently(k.b, count, limit, request) }) / float64(count)
}

func (k *kubernetesTrial) measureCreates(label string, size, count, limit int) []*corev1.ConfigMap {
	objects, data := make([]*corev1.ConfigMap, count), make([]byte, size)
	_, _ = rand.Read(data) // Never fails.
	k.measureRequests(label+" create", count, limit, func(index int) (err error) {
		objects[index], err = k.configMaps.Create(k.b.Context(), &corev1.ConfigMap{
			ObjectMeta: metav1.ObjectMeta{GenerateName: "object-"}, BinaryData: map[string][]byte{"data": data},
		}, metav1.CreateOptions{})
		return err
	})
	return objects
}

func (k *kubernetesTrial) measureGets(label string, objects []*corev1.ConfigMap, limit int) {
	k.measureRequests(label+" get", len(objects), limit, func(index int) error {
		_, err := k.configMaps.Get(k.b.Context(), objects[index].Name, metav1.GetOptions{})
		return err
	})
}

func (k *kubernetesTrial) listObjects(expectedCount int) error {
	list, err := k.configMaps.List(k.b.Context(), metav1.ListOptions{})
	if err == nil && len(list.Items) != expectedCount {
		return fmt.Errorf("listed %d objects, expected %d", len(list.Items), expectedCount)
	}
	return err
}

func (k *kubernetesTrial) measureLifecycle(label string, size, count, limit int) {
	const listCount = 8
	ctx, objects := k.b.Context(), k.measureCreates(label, size, count, limit)
	k.measureGets(label, objects, limit)
	k.measureRequests(label+" update", count, limit, func(index int) error {
		objects[index].Labels = map[string]string{"updated": "true"}
		_, err := k.configMaps.Update(ctx, objects[index], metav1.UpdateOptions{})
		return err
	})
	k.measureRequests(label+" list", listCount, 1, func(int) error { return k.listObjects(count) })
	k.measureRequests(label+" delete all", 1, 1, func(int) error {
		return k.configMaps.DeleteCollection(ctx, metav1.DeleteOptions{}, metav1.ListOptions{})
	})
}

// measureHotKey lets ten clients update one ConfigMap, which it leaves behind.
func (k *kubernetesTrial) measureHotKey() {
	ctx := k.b.Context()
	_, err := k.configMaps.Create(ctx, &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "hot"}}, metav1.CreateOptions{})
	require.NoError(k.b, err)
	k.measureRequests("hot commit", 300, 10, func(index int) error {
		for {
			object, err := k.configMaps.Get(ctx, "hot", metav1.GetOptions{})
			if err == nil {
				object.Data = map[string]string{"writer": fmt.Sprint(index)}
				_, err = k.configMaps.Update(ctx, object, metav1.UpdateOptions{})
			}
			if !apierrors.IsConflict(err) {
				return err
			}
		}
	})
}

// measureExpiry records how long after its TTL the deletion of each Event reaches a watch.
func (k *kubernetesTrial) measureExpiry(namespace string) {
	ctx, sendTimes := harness.NewContext(k.b), make([]time.Time, kubernetesObjectCount)
	watcher, err := k.events.Watch(ctx, metav1.ListOptions{})
	require.NoError(k.b, err)
	defer watcher.Stop()
	runConcurrently(k.b, len(sendTimes), kubernetesConcurrency, func(index int) error {
		sendTimes[index] = time.Now()
		_, err := k.events.Create(ctx, &corev1.Event{
			ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("event-", index)}, Count: int32(index), InvolvedObject: corev1.ObjectReference{Namespace: namespace},
		}, metav1.CreateOptions{})
		return err
	})
	var delays []time.Duration
	for len(delays) < len(sendTimes) {
		change := <-watcher.ResultChan()
		event, isEvent := change.Object.(*corev1.Event)
		require.True(k.b, isEvent, "the watch delivered %+v after %d deletions", change, len(delays))
		if change.Type == watch.Deleted {
			delays = append(delays, time.Since(sendTimes[event.Count])-kubernetesEventTTL)
		}
	}
	k.result["kube expiry delay s, least"], k.result["kube expiry delay s, most"] = slices.Min(delays).Seconds(), slices.Max(delays).Seconds()
}
