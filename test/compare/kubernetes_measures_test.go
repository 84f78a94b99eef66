package compare

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// measureKubernetes times ConfigMap requests through kube-apiserver, which runs on the generator's CPUs.
func (s *system) measureKubernetes(b *testing.B) figures {
	require.Zero(b, *objectCount, "-objects: the generated values are not Kubernetes objects")
	const objectCount, concurrency = 1000, 64
	var server *kube.APIServer
	result := figures{"kube start s": measureSeconds(func() { server = kube.NewControlPlane(b, s.endpoints).StartAPIServer(b) })}
	defer server.Stop(b)
	ctx, namespace := b.Context(), strings.ToLower(rand.Text())
	server.RunKubectl(b, "create", "namespace", namespace)
	client := server.Client.CoreV1().ConfigMaps(namespace)
	// timeRequests records the elapsed time per request.
	timeRequests := func(name string, count, limit int, request func(index int) error) {
		result["kube "+name+" ms"] = 1000 * measureSeconds(func() { runConcurrently(b, count, limit, request) }) / float64(count)
	}
	timeLifecycle := func(label string, size, count, limit int) {
		objects, data := make([]*corev1.ConfigMap, count), make([]byte, size)
		_, _ = rand.Read(data) // Never fails.
		timeRequests(label+" create", count, limit, func(index int) (err error) {
			objects[index], err = client.Create(ctx, &corev1.ConfigMap{
				ObjectMeta: metav1.ObjectMeta{GenerateName: "object-"}, BinaryData: map[string][]byte{"data": data},
			}, metav1.CreateOptions{})
			return err
		})
		timeRequests(label+" get", count, limit, func(index int) error {
			_, err := client.Get(ctx, objects[index].Name, metav1.GetOptions{})
			return err
		})
		timeRequests(label+" update", count, limit, func(index int) error {
			objects[index].Labels = map[string]string{"updated": "true"}
			_, err := client.Update(ctx, objects[index], metav1.UpdateOptions{})
			return err
		})
		timeRequests(label+" list", 1, 1, func(int) error {
			list, err := client.List(ctx, metav1.ListOptions{})
			if err == nil && len(list.Items) != count {
				return fmt.Errorf("listed %d objects, expected %d", len(list.Items), count)
			}
			return err
		})
		timeRequests(label+" delete all", 1, 1, func(int) error {
			return client.DeleteCollection(ctx, metav1.DeleteOptions{}, metav1.ListOptions{})
		})
	}
	timeLifecycle("100B", 100, 100, 1)
	timeLifecycle("1MB", 1_000_000, 20, 1)
	timeLifecycle("3KB x64", 3000, objectCount, concurrency)

	server.RunKubectl(b, "--namespace", namespace, "create", "configmap", "hot")
	timeRequests("hot commit", 100, 10, func(index int) error {
		for {
			object, err := client.Get(ctx, "hot", metav1.GetOptions{})
			if err == nil {
				object.Data = map[string]string{"writer": fmt.Sprint(index)}
				_, err = client.Update(ctx, object, metav1.UpdateOptions{})
			}
			if !apierrors.IsConflict(err) {
				return err
			}
		}
	})
	return result
}
