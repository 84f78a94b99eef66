package compare

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var (
	replayEventCounts = flag.String("replay-events", "150000,900000", "ascending lengths of the history that BenchmarkReplay replays")
	replayWatchCount  = flag.Int("replay-watches", 1, "concurrent watches of BenchmarkReplay")
)

// BenchmarkReplay measures what a kube-apiserver spends on watches that resume from an old
// revision, with a selector that discards every pod update but the last.
func BenchmarkReplay(b *testing.B) {
	const podCount = 500
	for specification := range strings.SplitSeq(*systemList, ",") {
		s := startSystem(b, specification)
		server := kube.NewControlPlane(b, s.endpoints).StartAPIServer(b, "--etcd-compaction-interval=0")
		ctx, client, pods := b.Context(), s.newClient(b, s.endpoints), server.Client.CoreV1().Pods(metav1.NamespaceDefault)
		getKey := func(index int) string { return fmt.Sprint("/registry/pods/default/pod-", index%podCount) }
		var values []string
		var startVersion string
		for index := range podCount {
			pod, err := pods.Create(ctx, newPod(fmt.Sprint("pod-", index), "other"), metav1.CreateOptions{})
			require.NoError(b, err)
			stored, err := client.Get(ctx, getKey(index))
			require.NoError(b, err)
			values, startVersion = append(values, string(stored.Kvs[0].Value)), pod.ResourceVersion
		}
		writtenCount := 0
		for text := range strings.SplitSeq(*replayEventCounts, ",") {
			eventCount, err := strconv.Atoi(text)
			require.NoError(b, err, "-replay-events")
			runConcurrently(b, eventCount-writtenCount, podCount, func(index int) error {
				_, err := client.Put(ctx, getKey(index), values[index%podCount])
				return err
			})
			writtenCount = eventCount
			nodeName := "node-" + text
			_, err = pods.Create(ctx, newPod(nodeName, nodeName), metav1.CreateOptions{})
			require.NoError(b, err)
			server.Restart(b)
			fmt.Printf("replay %s, %d watches, %d events of %d B: %s\n", s.name, *replayWatchCount, eventCount, len(values[0]),
				measureReplay(b, server, startVersion, nodeName))
		}
		server.Stop(b)
	}
}

// measureReplay watches the pods of nodeName from startVersion until the first one arrives.
func measureReplay(b *testing.B, server *kube.APIServer, startVersion, nodeName string) string {
	const memoryMetric, cpuMetric = "process_resident_memory_bytes", "process_cpu_seconds_total"
	startMemory, startCPU, startTime := readMetric(b, server, memoryMetric), readMetric(b, server, cpuMetric), time.Now()
	group, ctx := errgroup.WithContext(b.Context())
	for range *replayWatchCount {
		group.Go(func() error { return receiveFirstPod(ctx, server, startVersion, nodeName) })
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

func receiveFirstPod(ctx context.Context, server *kube.APIServer, startVersion, nodeName string) error {
	watcher, err := server.Client.CoreV1().Pods("").Watch(ctx, metav1.ListOptions{
		ResourceVersion: startVersion, FieldSelector: "spec.nodeName=" + nodeName,
	})
	if err != nil {
		return err
	}
	defer watcher.Stop()
	if event := <-watcher.ResultChan(); event.Type != watch.Added {
		return fmt.Errorf("first event is %+v, expected the creation of a pod on %s", event, nodeName)
	}
	return nil
}

func readMetric(b *testing.B, server *kube.APIServer, name string) float64 {
	body, err := server.Client.RESTClient().Get().AbsPath("/metrics").DoRaw(harness.NewContext(b))
	require.NoError(b, err)
	match := regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(body)
	require.NotNil(b, match, "metric %s is missing", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return value
}

// newPod returns a pod that is stored in about 3 KB.
func newPod(name, nodeName string) *corev1.Pod {
	pod := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{"app": "web", "tier": "front", "instance": name}},
		Spec:       corev1.PodSpec{NodeName: nodeName},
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
