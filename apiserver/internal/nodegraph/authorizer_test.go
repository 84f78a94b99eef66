package nodegraph

import (
	"context"
	"errors"
	"iter"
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

// fakeSource has one channel of events for each node. A list returns listedPods, or fails if that is nil.
type fakeSource struct {
	eventsByNode map[string]chan watch.Event
	listedPods   []*corev1.Pod
	watchCount   atomic.Int32
}

func (s *fakeSource) ListNodePods(context.Context, string, string) ([]*corev1.Pod, error) {
	if s.listedPods == nil {
		return nil, errors.New("unavailable")
	}
	return s.listedPods, nil
}

func (s *fakeSource) WatchNodePods(ctx context.Context, nodeName string) iter.Seq2[watch.Event, error] {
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
		Spec:       corev1.PodSpec{NodeName: nodeName, ImagePullSecrets: []corev1.LocalObjectReference{{Name: "example"}}},
	}
}

func newFixture(t *testing.T) (*Authorizer, *fakeSource) {
	source := &fakeSource{eventsByNode: map[string]chan watch.Event{"x": make(chan watch.Event, 8), "y": make(chan watch.Event, 8)}}
	upstream := node.NewGraph()
	return NewAuthorizer(t.Context(), node.NewAuthorizer(upstream, nodeidentifier.NewDefaultNodeIdentifier(), nil), cache.ResourceEventHandlerFuncs{
		AddFunc:    func(pod any) { upstream.AddPod(pod.(*corev1.Pod)) },
		DeleteFunc: func(pod any) { upstream.DeletePod(pod.(*corev1.Pod).Name, pod.(*corev1.Pod).Namespace) },
	}, source), source
}

// getDecision returns "allowed", "denied" or "unknown".
func getDecision(t *testing.T, a *Authorizer, nodeName, resource string) string {
	request := authorizer.AttributesRecord{
		User: &user.DefaultInfo{Name: "system:node:" + nodeName, Groups: []string{user.NodesGroup}},
		Verb: "get", ResourceRequest: true, Resource: resource, Namespace: "a", Name: "example",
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

func TestFailedOrStalledWatchGrantsNothing(t *testing.T) {
	for name, endWatch := range map[string]func(*fakeSource){
		"Failed": func(source *fakeSource) { source.sendEvent(watch.Error, "x", 1) },
		"Stalled": func(source *fakeSource) {
			time.Sleep(time.Minute)
			source.sendEvent(watch.Bookmark, "x", 1)
			time.Sleep(stallTimeout - time.Minute)
			synctest.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, source := newFixture(t)
				source.sendEvent(watch.Added, "x", 1)
				source.sendEvent(watch.Bookmark, "x", 1)
				require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
				endWatch(source)
				require.Equal(t, "unknown", getDecision(t, a, "x", "secrets"))
				source.listedPods = []*corev1.Pod{newPod("x", 1)}
				require.Equal(t, "allowed", getDecision(t, a, "x", "secrets"))
				require.Equal(t, "unknown", getDecision(t, a, "x", "configmaps"))
				require.Empty(t, a.graph.vertices)
				require.EqualValues(t, 1, source.watchCount.Load())

				time.Sleep(retryDelay)
				source.sendEvent(watch.Bookmark, "x", 2)
				require.Equal(t, "denied", getDecision(t, a, "x", "secrets"))
			})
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
