package e2e

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var (
	recordSeed       = flag.Uint64("record-seed", 1, "seed of TestSharedServerRecordMatchesModel")
	recordRoundCount = flag.Int("record-rounds", 1, "repetitions of the faults of TestSharedServerRecordMatchesModel")
)

const recordedPodCount, recordedNodeCount, recordedWriterCount = 24, 3, 3

// maxResumptionAge is a number of events. It exceeds the history of a feed, and can reach below a compaction.
const maxResumptionAge = 400

// podVersion is the part of a pod that the record compares.
type podVersion struct {
	namespace, name, nodeName, tier, writeID string
	revision                                 int64
}

type recordedEvent struct {
	eventType watch.EventType
	podVersion
}

func parseRevision(resourceVersion string) int64 {
	revision, _ := strconv.ParseInt(resourceVersion, 10, 64) // A wrong number fails the comparison with the model.
	return revision
}

func newPodVersion(pod *corev1.Pod) podVersion {
	return podVersion{pod.Namespace, pod.Name, pod.Spec.NodeName, pod.Labels["tier"], pod.Annotations["write"], parseRevision(pod.ResourceVersion)}
}

// podQuery is the scope of a list or a watch.
type podQuery struct{ namespace, labelSelector, fieldSelector string }

func drawQuery(random *rand.Rand) podQuery {
	draw := func(values ...string) string { return values[random.IntN(len(values))] }
	return podQuery{
		draw("", "", "a", "b"), draw("", "", "tier=0", "tier in (0,1)", "tier!=1", "tier", "!tier"),
		draw("", "spec.nodeName=node-0", "spec.nodeName=node-1", "spec.nodeName=", "spec.nodeName!=node-0", "metadata.name=pod-1"),
	}
}

func (q podQuery) matchPod(pod podVersion) bool {
	labelSet := labels.Set{}
	if pod.tier != "" {
		labelSet["tier"] = pod.tier
	}
	labelSelector, _ := labels.Parse(q.labelSelector) // drawQuery returns valid selectors.
	return pod.name != "" && (q.namespace == "" || q.namespace == pod.namespace) && labelSelector.Matches(labelSet) &&
		fields.ParseSelectorOrDie(q.fieldSelector).Matches(fields.Set{"spec.nodeName": pod.nodeName, "metadata.name": pod.name})
}

// observation is a client's claim that query has snapshot at startRevision, and then events through endRevision.
type observation struct {
	query                      podQuery
	hasSnapshot                bool
	snapshot                   []podVersion
	events                     []recordedEvent
	startRevision, endRevision int64
}

// computeObservation replays history, which has every write of a pod, for the query and the revisions of o.
func computeObservation(history []recordedEvent, o observation) observation {
	o.snapshot, o.events = nil, nil
	pods, snapshot := map[string]podVersion{}, map[string]podVersion{}
	for _, event := range history {
		key := event.namespace + "/" + event.name
		previous, current := pods[key], event.podVersion
		if event.eventType == watch.Deleted {
			current = podVersion{}
		}
		pods[key], previous.revision = current, event.revision
		if event.revision <= o.startRevision {
			snapshot[key] = current
			continue
		} else if event.revision > o.endRevision {
			break
		}
		switch wasSelected, isSelected := o.query.matchPod(previous), o.query.matchPod(current); {
		case wasSelected && isSelected:
			o.events = append(o.events, recordedEvent{watch.Modified, current})
		case isSelected:
			o.events = append(o.events, recordedEvent{watch.Added, current})
		case wasSelected:
			o.events = append(o.events, recordedEvent{watch.Deleted, previous})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(snapshot)) {
		if o.hasSnapshot && o.query.matchPod(snapshot[key]) {
			o.snapshot = append(o.snapshot, snapshot[key])
		}
	}
	return o
}

// podRecord holds what the clients of two API servers have sent and received.
type podRecord struct {
	stock, shared *kube.APIServer
	// historyRevision is that of the last event of history.
	historyRevision atomic.Int64

	mutex sync.Mutex
	// history comes from a watch of all pods on the stock server.
	history            []recordedEvent
	acknowledgedWrites []podVersion
	// finalizingWrites are patches between the two steps of a deletion. Upstream then deletes the pod, and returns the
	// patched object, which it never stores, with the revision of the first step.
	finalizingWrites []podVersion
	observations     []observation
	counts           map[string]int
}

func (r *podRecord) updateRecord(countName string, update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[countName]++
	update()
}

func (r *podRecord) recordHistory(ctx context.Context, t *testing.T) {
	for ctx.Err() == nil {
		watcher, err := r.stock.Client.CoreV1().Pods("").Watch(ctx, metav1.ListOptions{ResourceVersion: strconv.FormatInt(r.historyRevision.Load(), 10), TimeoutSeconds: new(int64(3))})
		if err != nil {
			continue
		}
		for event := range watcher.ResultChan() {
			if pod, isPod := event.Object.(*corev1.Pod); isPod {
				r.updateRecord("history events", func() { r.history = append(r.history, recordedEvent{event.Type, newPodVersion(pod)}) })
				r.historyRevision.Store(parseRevision(pod.ResourceVersion))
			} else if err := apierrors.FromObject(event.Object); apierrors.IsResourceExpired(err) {
				t.Errorf("the history has a gap: %v", err)
				return
			}
		}
	}
}

// writePod creates, binds, relabels or deletes a pod. Large values overflow the queues of slow watches.
func (r *podRecord) writePod(ctx context.Context, random *rand.Rand) {
	index, writeID := random.IntN(recordedPodCount), strconv.FormatUint(random.Uint64(), 36)
	pod := newReferringPod([]string{"a", "b"}[index%2], fmt.Sprintf("pod-%d", index/2), "")
	pod.Annotations = map[string]string{"write": writeID}
	pods, nodeName := r.shared.Client.CoreV1().Pods(pod.Namespace), fmt.Sprintf("node-%d", random.IntN(recordedNodeCount))
	var err error
	switch random.IntN(8) {
	case 0:
		_ = pods.Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0)) // The history has the outcome.
		return
	case 1:
		_ = pods.Bind(ctx, &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Name: nodeName}}, metav1.CreateOptions{})
		return
	case 2, 3:
		pod, err = pods.Create(ctx, pod, metav1.CreateOptions{})
	default:
		patch := fmt.Appendf(nil, `{"metadata": {"labels": {"tier": %s}, "annotations": {"write": %q, "padding": "%0*d"}}}`,
			[]string{`"0"`, `"1"`, `"2"`, "null"}[random.IntN(4)], writeID, random.IntN(120_000), 0)
		pod, err = pods.Patch(ctx, pod.Name, types.MergePatchType, patch, metav1.PatchOptions{})
	}
	if err == nil && pod.DeletionTimestamp != nil {
		r.updateRecord("finalizing writes", func() { r.finalizingWrites = append(r.finalizingWrites, newPodVersion(pod)) })
	} else if err == nil {
		r.updateRecord("acknowledged writes", func() { r.acknowledgedWrites = append(r.acknowledgedWrites, newPodVersion(pod)) })
	}
}

// listPages starts a list on the shared server, and continues it on either server.
func (r *podRecord) listPages(ctx context.Context, t *testing.T, random *rand.Rand) {
	o, server, minimumRevision := observation{query: drawQuery(random), hasSnapshot: true}, r.shared, r.historyRevision.Load()
	options := metav1.ListOptions{LabelSelector: o.query.labelSelector, FieldSelector: o.query.fieldSelector, Limit: random.Int64N(6)}
	for isFirst := true; isFirst || options.Continue != ""; isFirst = false {
		page, err := server.Client.CoreV1().Pods(o.query.namespace).List(ctx, options)
		if err != nil {
			r.updateRecord("failed lists", func() {})
			return
		}
		if isFirst {
			o.startRevision, o.endRevision = parseRevision(page.ResourceVersion), parseRevision(page.ResourceVersion)
		}
		if parseRevision(page.ResourceVersion) != o.startRevision || o.startRevision < minimumRevision {
			t.Errorf("a page of %+v has revision %s, expected %d and at least %d", o.query, page.ResourceVersion, o.startRevision, minimumRevision)
		}
		for _, pod := range page.Items {
			o.snapshot = append(o.snapshot, newPodVersion(&pod))
		}
		options.Continue, server = page.Continue, []*kube.APIServer{r.stock, r.shared}[random.IntN(2)]
	}
	r.updateRecord("lists", func() { r.observations = append(r.observations, o) })
}

// watchPods records one watch, which starts with a snapshot or at a recent revision, and reads nothing during readDelay.
func (r *podRecord) watchPods(ctx context.Context, t *testing.T, random *rand.Rand, query podQuery, readDelay time.Duration) {
	o := observation{query: query, hasSnapshot: random.IntN(3) == 0}
	options := metav1.ListOptions{
		LabelSelector: o.query.labelSelector, FieldSelector: o.query.fieldSelector, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(readDelay.Seconds()) + 3 + random.Int64N(3)),
	}
	if o.hasSnapshot {
		options.SendInitialEvents, options.ResourceVersionMatch = new(true), metav1.ResourceVersionMatchNotOlderThan
	} else {
		r.updateRecord("resumptions", func() {
			if o.startRevision = r.historyRevision.Load(); len(r.history) > 0 {
				o.startRevision = r.history[len(r.history)-1-random.IntN(min(len(r.history), maxResumptionAge))].revision - random.Int64N(2)
			}
		})
		o.endRevision, options.ResourceVersion = o.startRevision, strconv.FormatInt(o.startRevision, 10)
	}
	watcher, err := r.shared.Client.CoreV1().Pods(o.query.namespace).Watch(ctx, options)
	if err != nil {
		return
	}
	time.Sleep(readDelay)
	for event := range watcher.ResultChan() {
		pod, isPod := event.Object.(*corev1.Pod)
		if ctx.Err() != nil {
			break
		} else if !isPod {
			r.updateRecord(fmt.Sprintf("watch errors with status %d", event.Object.(*metav1.Status).Code), func() {})
			break
		}
		version := newPodVersion(pod)
		switch {
		case o.startRevision == 0 && event.Type == watch.Added:
			o.snapshot = append(o.snapshot, version)
			continue
		case o.startRevision == 0:
			o.startRevision = version.revision
		case version.revision < o.endRevision || version.revision == o.endRevision && event.Type != watch.Bookmark:
			t.Errorf("the watch of %+v got %s %+v after revision %d", o.query, event.Type, version, o.endRevision)
		case event.Type == watch.Bookmark:
			r.updateRecord("bookmarks", func() {})
		default:
			r.updateRecord("watch events", func() { o.events = append(o.events, recordedEvent{event.Type, version}) })
		}
		o.endRevision = version.revision
	}
	watcher.Stop()
	if o.startRevision != 0 {
		r.updateRecord("watches", func() { r.observations = append(r.observations, o) })
	}
}

// checkNodeAccess requires that each node may read exactly the Secrets of its pods.
func (r *podRecord) checkNodeAccess(ctx context.Context, pods []corev1.Pod) error {
	for index := range recordedPodCount * recordedNodeCount {
		nodeName, namespace, name := fmt.Sprintf("node-%d", index/recordedPodCount), []string{"a", "b"}[index%2], fmt.Sprintf("pod-%d", index%recordedPodCount/2)
		isExpected := slices.ContainsFunc(pods, func(pod corev1.Pod) bool {
			return pod.Namespace == namespace && pod.Name == name && pod.Spec.NodeName == nodeName
		})
		request := fmt.Sprintf("%s get :secrets: %s/%s", nodeName, namespace, name)
		if status, err := reviewAccess(ctx, r.shared, request); err != nil || status.Allowed != isExpected || status.EvaluationError != "" {
			return fmt.Errorf("%s has the status %+v, expected allowed=%t: %w", request, status, isExpected, err)
		}
	}
	return nil
}
