package lists

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/test/harness"
)

// BenchmarkIndexes has the pods of BenchmarkHints. Run it with -benchtime 1x.
func BenchmarkIndexes(b *testing.B) {
	h := startHintBenchmark(b, "--min-retention", "0")
	h.measure("lists by node", func() string { return h.listRepeatedly(1, newNodeHint) })
	h.measure("lists by node, 32 at once", func() string { return h.listRepeatedly(32, newNodeHint) })
	h.measure("index of a label, beside writes", func() string {
		return h.writeDuring(func() { h.cluster.RequireSubcommand(h, "index", "add", "pods", "--label", "group") })
	})
	h.measure("lists by label", func() string { return h.listRepeatedly(1, newGroupHint) })
	h.cluster.RequireSubcommand(h, "index", "remove", "pods", "--label", "group")
	for _, verb := range slices.Repeat([]string{"add", "remove"}, 3) {
		h.measure(verb+" defaults", func() string {
			h.cluster.RequireSubcommand(h, "index", verb, "pods", "--field", "spec.nodeName")
			h.cluster.RequireSubcommand(h, "index", verb, "events", "--field", "involvedObject.name")
			return ""
		})
		h.writeDuring(func() { time.Sleep(eventTTL * time.Second) })
		h.measure("  writes", func() string { return h.writeDuring(func() { time.Sleep(12 * time.Second) }) })
	}
}

// listRepeatedly returns the latencies of lists of about podsPerNode pods.
func (h *hintBenchmark) listRepeatedly(clientCount int, newHint func(int) *selector.Hint) string {
	const listCount = 200
	latencies := make([]time.Duration, clientCount*listCount)
	runParallel(clientCount, func(client int) {
		for index := client; index < len(latencies); index += clientCount {
			start := time.Now()
			pods, _ := listPages(h, h.clients[index%len(h.clients)], newPodsRequest(newHint(rand.IntN(h.nodeCount)), 0, 500))
			latencies[index] = time.Since(start)
			assert.Len(h, pods, podsPerNode)
		}
	})
	return formatLatencies(latencies)
}

const eventTTL = 3

// encodeEvent returns an event of a pod as an API server stores it.
func encodeEvent(podName string) string {
	event := corev1.Event{
		ObjectMeta:     metav1.ObjectMeta{Name: fmt.Sprint(podName, ".", rand.Uint64()), ManagedFields: decodePod([]byte(encodePod(0, 0))).ManagedFields[:1]},
		InvolvedObject: corev1.ObjectReference{Kind: "Pod", Name: podName, APIVersion: "v1", FieldPath: "spec.containers{main}"},
		Reason:         "Pulled", Message: fmt.Sprintf("Successfully pulled image registry.example.com/main@sha256:%064x", rand.Uint64()), Type: corev1.EventTypeNormal,
	}
	raw, _ := event.Marshal()
	envelope, _ := (&runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: "v1", Kind: "Event"}, Raw: raw}).Marshal()
	return "k8s\x00" + string(envelope)
}

// writeDuring returns the latencies of writes while run runs. At full size, pods and events have the write rates of the
// reference load. Each tenth write of a pod deletes it, each second one of an event creates it, and a compaction follows each second.
func (h *hintBenchmark) writeDuring(run func()) string {
	ctx, cancel := context.WithCancel(h.Context())
	go func() { defer cancel(); run() }()
	rate, start := 1125, time.Now()
	if harness.IsFullSize() {
		rate *= 10
	}
	var writers errgroup.Group
	var latencies []*time.Duration
	var lease clientv3.LeaseID
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		if index%rate == 0 {
			granted, err := h.clients[0].Grant(h.Context(), eventTTL)
			require.NoError(h, err)
			lease = granted.ID
			writers.Go(func() error {
				response, err := h.clients[0].Get(h.Context(), podsPrefix)
				if err == nil {
					_, err = h.clients[0].Compact(h.Context(), response.Header.Revision)
				}
				return err
			})
		}
		client, pod, latency, withLease := h.clients[index%len(h.clients)], rand.IntN(h.podCount), new(time.Duration), clientv3.WithLease(lease)
		latencies = append(latencies, latency)
		writers.Go(func() (err error) {
			defer func(start time.Time) { *latency = time.Since(start) }(time.Now())
			switch name := fmt.Sprint("pod-", uint32(index/3*7919+start.Nanosecond())); {
			case index%3 != 0:
				_, err = client.Put(h.Context(), "/registry/events/default/"+name, encodeEvent(name), withLease)
			case index%27 == 0:
				if _, err = client.Delete(h.Context(), getPodKey(pod)); err == nil {
					_, err = h.putPod(pod)
				}
			default:
				_, err = h.putPod(pod)
			}
			return err
		})
	}
	require.NoError(h, writers.Wait())
	values := make([]time.Duration, len(latencies))
	for index, latency := range latencies {
		values[index] = *latency
	}
	return formatLatencies(values)
}
