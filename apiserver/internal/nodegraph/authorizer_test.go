package nodegraph

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"
	"k8s.io/client-go/tools/cache"
	"k8s.io/kubernetes/pkg/auth/nodeidentifier"
	"k8s.io/kubernetes/plugin/pkg/auth/authorizer/node"
)

// fakeSource has one channel of events for each node. A list of namespace a returns listedPods, or fails if that is nil.
// A list of another namespace fails. Each PersistentVolume, and the Secret storage/example, has a claim in namespace a.
type fakeSource struct {
	eventsByNode map[string]chan watch.Event
	listedPods   []*corev1.Pod
	watchCount   atomic.Int32
	revision     atomic.Uint64
	// isUnreachable fails ReadPodRevision.
	isUnreachable atomic.Bool
}

func (s *fakeSource) ListNodePods(_ context.Context, nodeName, namespace string) ([]*corev1.Pod, error) {
	if s.listedPods == nil || namespace != "a" {
		return nil, errors.New("unavailable")
	}
	return slices.DeleteFunc(slices.Clone(s.listedPods), func(pod *corev1.Pod) bool { return pod.Spec.NodeName != nodeName }), nil
}

func (s *fakeSource) ReadPodRevision(context.Context) (uint64, error) {
	if s.isUnreachable.Load() {
		return 0, errors.New("unavailable")
	}
	return s.revision.Load(), nil
}

func (s *fakeSource) ListVolumeClaimNamespaces(string) []string { return []string{"a"} }

func (s *fakeSource) ListSecretClaimNamespaces(secretName cache.ObjectName) []string {
	if secretName.Namespace != "storage" {
		return nil
	}
	return []string{"a", "unreachable"}
}

func (s *fakeSource) WatchNodePods(ctx context.Context, nodeName string, _ time.Duration) iter.Seq2[watch.Event, error] {
	return func(yield func(watch.Event, error) bool) {
		s.watchCount.Add(1)
		for {
			select {
			case event := <-s.eventsByNode[nodeName]:
				if event.Type == watch.Error {
					yield(event, errors.New("expired"))
					return
				} else if !yield(event, nil) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (s *fakeSource) sendEvent(eventType watch.EventType, nodeName string, revision int) {
	s.eventsByNode[nodeName] <- watch.Event{Type: eventType, Object: newPod(nodeName, revision)}
	synctest.Wait()
}

func newPod(nodeName string, revision int) *corev1.Pod {
	return &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: "a", Name: "example", ResourceVersion: strconv.Itoa(revision)},
		Spec: corev1.PodSpec{
			NodeName: nodeName, ImagePullSecrets: []corev1.LocalObjectReference{{Name: "example"}},
			Volumes: []corev1.Volume{{VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: "example"}}}},
		},
	}
}

func newFixture(t *testing.T) (*Authorizer, *fakeSource) {
	source := &fakeSource{eventsByNode: map[string]chan watch.Event{"x": make(chan watch.Event, 8), "y": make(chan watch.Event, 8)}, listedPods: []*corev1.Pod{}}
	upstream := node.NewGraph()
	upstream.AddPV(&corev1.PersistentVolume{ObjectMeta: metav1.ObjectMeta{Name: "example"}, Spec: corev1.PersistentVolumeSpec{
		ClaimRef: &corev1.ObjectReference{Namespace: "a", Name: "example"},
		PersistentVolumeSource: corev1.PersistentVolumeSource{CSI: &corev1.CSIPersistentVolumeSource{
			NodePublishSecretRef: &corev1.SecretReference{Namespace: "storage", Name: "example"},
		}},
	}})
	return NewAuthorizer(t.Context(), node.NewAuthorizer(upstream, nodeidentifier.NewDefaultNodeIdentifier(), nil), cache.ResourceEventHandlerFuncs{
		AddFunc:    func(pod any) { upstream.AddPod(pod.(*corev1.Pod)) },
		DeleteFunc: func(pod any) { upstream.DeletePod(pod.(*corev1.Pod).Name, pod.(*corev1.Pod).Namespace) },
	}, source), source
}

// getDecision returns "allowed", "denied" or "unknown".
func getDecision(t *testing.T, a *Authorizer, nodeName, resource string) string {
	return getDecisionInNamespace(t, a, nodeName, resource, "a")
}

func getDecisionInNamespace(t *testing.T, a *Authorizer, nodeName, resource, namespace string) string {
	request := authorizer.AttributesRecord{
		User: &user.DefaultInfo{Name: "system:node:" + nodeName, Groups: []string{user.NodesGroup}},
		Verb: "get", ResourceRequest: true, Resource: resource, Namespace: namespace, Name: "example",
	}
	decision, _, err := a.Authorize(t.Context(), request)
	conditional := a.ConditionsAwareAuthorize(t.Context(), request)
	require.Equal(t, []bool{decision == authorizer.DecisionAllow, err == nil}, []bool{conditional.IsAllow(), conditional.Error() == nil})
	switch {
	case decision == authorizer.DecisionAllow:
		return "allowed"
	case err == nil:
		return "denied"
	default:
		return "unknown"
	}
}

func TestLateEventsOfAnEarlierNodeDoNotChangeAPod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, source := newFixture(t)
		source.sendEvent(watch.Added, "x", 1)
		source.sendEvent(watch.Bookmark, "x", 1)
		source.sendEvent(watch.Bookmark, "y", 1)
		require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
		require.Equal(t, "denied", getDecision(t, a, "y", "secrets"))
		source.sendEvent(watch.Added, "y", 4)
		for index, eventType := range []watch.EventType{watch.Modified, watch.Deleted} {
			source.sendEvent(eventType, "x", 2+index)
			require.Equal(t, "denied", getDecision(t, a, "x", "secrets"))
			require.Equal(t, "allowed", getDecision(t, a, "y", "secrets"))
		}
		source.sendEvent(watch.Deleted, "y", 5)
		require.Equal(t, "denied", getDecision(t, a, "y", "secrets"))
		require.Empty(t, a.graph.vertices)
	})
}

func TestDeletionRevokesWhileAnEarlierNodeIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, source := newFixture(t)
		source.sendEvent(watch.Added, "x", 1)
		source.sendEvent(watch.Bookmark, "x", 1)
		source.sendEvent(watch.Bookmark, "y", 1)
		require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
		require.Equal(t, "denied", getDecision(t, a, "y", "secrets"))
		source.sendEvent(watch.Added, "y", 3)
		source.sendEvent(watch.Deleted, "y", 4)
		require.Equal(t, "denied", getDecision(t, a, "y", "secrets"))
	})
}

func TestFailedOrStalledWatchGrantsNothing(t *testing.T) {
	for name, endWatch := range map[string]func(*fakeSource){
		"Failed": func(source *fakeSource) { source.sendEvent(watch.Error, "x", 1) },
		"Stalled": func(source *fakeSource) {
			source.revision.Store(100)
			time.Sleep(10 * time.Second)
		},
		"Unreachable": func(source *fakeSource) {
			source.isUnreachable.Store(true)
			time.Sleep(10 * time.Second)
		},
		"Behind": func(source *fakeSource) {
			source.revision.Store(100)
			for revision := range 10 {
				time.Sleep(time.Second)
				source.sendEvent(watch.Bookmark, "x", 2+revision)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, source := newFixture(t)
				source.listedPods = nil
				source.sendEvent(watch.Added, "x", 1)
				source.sendEvent(watch.Bookmark, "x", 1)
				require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
				endWatch(source)
				require.Equal(t, "unknown", getDecision(t, a, "x", "secrets"))
				source.listedPods = []*corev1.Pod{newPod("x", 1)}
				require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
				require.Equal(t, "denied", getDecision(t, a, "x", "configmaps"))
				require.Empty(t, a.graph.vertices)
				require.Equal(t, name == "Failed", source.watchCount.Load() == 1)

				time.Sleep(2 * retryDelay)
				source.listedPods = nil
				source.isUnreachable.Store(false)
				time.Sleep(2 * sampleInterval)
				source.sendEvent(watch.Bookmark, "x", 100)
				require.Equal(t, "unknown", getDecision(t, a, "x", "secrets"), "the new watch has no pod")
				source.sendEvent(watch.Added, "x", 101)
				require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
				require.EqualValues(t, 2, source.watchCount.Load())
			})
		})
	}
}

func TestWatchThatKeepsUpNeedsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, source := newFixture(t)
		source.listedPods = nil
		source.sendEvent(watch.Added, "x", 1)
		for revision := 1; revision < 20; revision++ {
			source.sendEvent(watch.Bookmark, "x", revision)
			require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
			source.revision.Store(uint64(revision + 1))
			time.Sleep(bookmarkInterval)
		}
		require.EqualValues(t, 1, source.watchCount.Load())
	})
}

func TestPodsOfReachableNamespacesGrantWithoutTheWatch(t *testing.T) {
	for _, isCurrent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, source := newFixture(t)
			if source.listedPods = []*corev1.Pod{newPod("x", 2)}; isCurrent {
				source.sendEvent(watch.Bookmark, "x", 1)
			}
			require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
			require.Equal(t, "allowed", getDecisionInNamespace(t, a, "x", "persistentvolumes", ""))
			require.Equal(t, "allowed", getDecisionInNamespace(t, a, "x", "secrets", "storage"))
			require.Equal(t, "denied", getDecisionInNamespace(t, a, "y", "persistentvolumes", ""))
			require.Equal(t, "unknown", getDecisionInNamespace(t, a, "y", "secrets", "storage"))
		})
	}
}

func TestPodsStayOnlyWhileTheNodeCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, source := newFixture(t)
		require.Equal(t, "denied", getDecision(t, a, "x", "services"))
		require.Zero(t, source.watchCount.Load())
		source.sendEvent(watch.Added, "x", 1)
		source.sendEvent(watch.Bookmark, "x", 1)
		require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
		for minute := range 8 {
			require.Len(t, a.graph.vertices, 1)
			if minute <= 5 {
				getDecision(t, a, "x", "services")
			}
			time.Sleep(time.Minute)
			source.sendEvent(watch.Bookmark, "x", 2+minute)
		}
		require.Empty(t, a.graph.vertices)
		require.EqualValues(t, 1, source.watchCount.Load())
	})
}
