package compare

import (
	"context"
	"flag"
	"fmt"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var (
	replayEventCounts = flag.String("replay-events", "150000,900000", "ascending lengths of the history that BenchmarkReplay replays")
	replayWatchCount  = flag.Int("replay-watches", 1, "concurrent watches of BenchmarkReplay")
	replayWriteRate   = flag.Int("replay-write-rate", 0, "updates per second of the watched type during a replay")
	isReplayCustom    = flag.Bool("replay-custom", false, "replay a custom resource, which is stored as JSON, instead of pods")
)

// BenchmarkReplay measures what a kube-apiserver spends on watches that resume from an old
// revision, with a selector that discards every change but the last.
func BenchmarkReplay(b *testing.B) {
	const objectCount = 500
	for index, specification := range strings.Split(*systemList, ",") {
		s := startSystem(b, index, specification)
		server := kube.NewControlPlane(b, s.endpoints).StartAPIServer(b, "--etcd-compaction-interval=0")
		ctx, client := b.Context(), s.newClient(b, s.endpoints)
		resource, kind := corev1.SchemeGroupVersion.WithResource("pods"), "Pod"
		if *isReplayCustom {
			resource, kind = createWidgetDefinition(b, server), "Widget"
		}
		objects := server.DynamicClient.Resource(resource).Namespace(metav1.NamespaceDefault)
		createObject := func(name string) (resourceVersion string) {
			pod := newPod(name)
			pod.APIVersion, pod.Kind = resource.GroupVersion().String(), kind
			content, err := runtime.DefaultUnstructuredConverter.ToUnstructured(pod)
			require.NoError(b, err)
			created, err := objects.Create(ctx, &unstructured.Unstructured{Object: content}, metav1.CreateOptions{})
			require.NoError(b, err)
			return created.GetResourceVersion()
		}
		getKey := func(index int) string {
			return path.Join("/registry", resource.Group, resource.Resource, "default", fmt.Sprint("object-", index%objectCount))
		}
		var values []string
		var startVersion string
		for index := range objectCount {
			startVersion = createObject(fmt.Sprint("object-", index))
			stored, err := client.Get(ctx, getKey(index))
			require.NoError(b, err)
			values = append(values, string(stored.Kvs[0].Value))
		}
		updateObject := func(index int) error {
			_, err := client.Put(ctx, getKey(index), values[index%objectCount])
			return err
		}
		writtenCount := 0
		for text := range strings.SplitSeq(*replayEventCounts, ",") {
			eventCount, err := strconv.Atoi(text)
			require.NoError(b, err, "-replay-events")
			runConcurrently(b, eventCount-writtenCount, objectCount, updateObject)
			writtenCount = eventCount
			createObject("last-" + text)
			server.Restart(b)
			stopUpdates := startUpdates(b, *replayWriteRate, updateObject)
			fmt.Printf("replay %s, %d watches, %d events of %d B: %s\n", s.name, *replayWatchCount, eventCount, len(values[0]),
				measureReplay(b, server, objects, metav1.ListOptions{ResourceVersion: startVersion, LabelSelector: "instance=last-" + text}))
			writtenCount += stopUpdates()
		}
		server.Stop(b)
	}
}

// startUpdates calls update rate times a second, until stop, which returns the number of calls.
func startUpdates(b *testing.B, rate int, update func(index int) error) (stop func() int) {
	ctx, cancel := context.WithCancel(b.Context())
	var group errgroup.Group
	count, startTime := 0, time.Now()
	group.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; float64(count) < time.Since(startTime).Seconds()*float64(rate); count++ {
				index := count
				group.Go(func() error { return update(index) })
			}
		}
		return nil
	})
	return func() int {
		cancel()
		require.NoError(b, group.Wait())
		return count
	}
}

// measureReplay watches objects with options until the first event arrives.
func measureReplay(b *testing.B, server *kube.APIServer, objects dynamic.ResourceInterface, options metav1.ListOptions) string {
	const memoryMetric, cpuMetric = "process_resident_memory_bytes", "process_cpu_seconds_total"
	startMemory, startCPU, startTime := readMetric(b, server, memoryMetric), readMetric(b, server, cpuMetric), time.Now()
	group, ctx := errgroup.WithContext(b.Context())
	for range *replayWatchCount {
		group.Go(func() error { return receiveFirstEvent(ctx, objects, options) })
	}
	finished := make(chan error)
	go func() { finished <- group.Wait() }()
	for peakMemory := startMemory; ; {
		select {
		case <-time.After(time.Second):
			peakMemory = max(peakMemory, readMetric(b, server, memoryMetric))
		case err := <-finished:
			require.NoError(b, err)
			return fmt.Sprintf("%.1f s, %.0f CPU-s, %.0f to %.0f MiB",
				time.Since(startTime).Seconds(), readMetric(b, server, cpuMetric)-startCPU, startMemory/(1<<20), peakMemory/(1<<20))
		}
	}
}

func receiveFirstEvent(ctx context.Context, objects dynamic.ResourceInterface, options metav1.ListOptions) error {
	watcher, err := objects.Watch(ctx, options)
	if err != nil {
		return err
	}
	defer watcher.Stop()
	if event := <-watcher.ResultChan(); event.Type != watch.Added {
		return fmt.Errorf("first event is %+v, expected the creation of an object with %s", event, options.LabelSelector)
	}
	return nil
}

func readMetric(b *testing.B, server *kube.APIServer, name string) float64 {
	body, err := server.Client.RESTClient().Get().AbsPath("/metrics").DoRaw(harness.NewContext(b))
	require.NoError(b, err)
	return findNumber(b, body, `\n`+name+` (\S+)`)
}

// newPod returns a pod that is stored in about 3 KB.
func newPod(name string) *corev1.Pod {
	pod := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{"app": "web", "tier": "front", "instance": name}},
		Spec:       corev1.PodSpec{NodeName: "node"},
	}
	for _, containerName := range []string{"server", "proxy"} {
		container := corev1.Container{Name: containerName, Image: "registry.example.com/" + containerName + ":1.0"}
		for index := range 10 {
			container.Env = append(container.Env, corev1.EnvVar{Name: fmt.Sprint("SETTING_", index), Value: fmt.Sprint("value-of-", name, index)})
		}
		pod.Spec.Containers = append(pod.Spec.Containers, container)
	}
	return pod
}

func createWidgetDefinition(b *testing.B, server *kube.APIServer) schema.GroupVersionResource {
	server.RunKubectl(b, "create", "--filename", kube.WriteTemporaryFile(b, "widgets.yaml", []byte(`
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: widgets.example.com}
spec:
  group: example.com
  scope: Namespaced
  names: {plural: widgets, kind: Widget}
  versions:
  - {name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}
`)))
	resource := schema.GroupVersionResource{Group: "example.com", Version: "v1", Resource: "widgets"}
	harness.WaitUntil(b, "the API server serves widgets", func() error {
		_, err := server.DynamicClient.Resource(resource).List(b.Context(), metav1.ListOptions{})
		return err
	})
	return resource
}
