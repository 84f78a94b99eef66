package listers

import (
	"context"
	"iter"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/watch"
)

const podResource = "pods"

func selectNode(nodeName string) fields.Selector {
	return fields.OneTermEqualSelector("spec.nodeName", nodeName)
}

// ListNodePods returns the current pods of a node in one namespace.
func (l *Listers) ListNodePods(ctx context.Context, nodeName, namespace string) ([]*corev1.Pod, error) {
	objects, err := reader{l.findStore, podResource}.listObjects(ctx, namespace, selectNode(nodeName))
	if err != nil {
		return nil, err
	}
	pods := make([]*corev1.Pod, len(objects))
	for index, object := range objects {
		pods[index] = object.(*corev1.Pod)
	}
	return pods, nil
}

// WatchNodePods yields the current pods of a node, a bookmark, and then their changes and a bookmark in each bookmarkInterval.
// Each object is a *corev1.Pod. The sequence ends with an error or with ctx.
func (l *Listers) WatchNodePods(ctx context.Context, nodeName string, bookmarkInterval time.Duration) iter.Seq2[watch.Event, error] {
	return func(yield func(watch.Event, error) bool) {
		watcher, err := l.startPodWatch(ctx, nodeName, bookmarkInterval)
		if err != nil {
			yield(watch.Event{}, err)
			return
		}
		defer watcher.Stop()
		for event := range watcher.ResultChan() {
			if event.Type == watch.Error {
				err = apierrors.FromObject(event.Object)
			} else {
				event.Object, err = convertObject(event.Object)
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

func (l *Listers) startPodWatch(ctx context.Context, nodeName string, bookmarkInterval time.Duration) (watch.Interface, error) {
	store, err := l.findStore(corev1.Resource(podResource))
	if err != nil {
		return nil, err
	}
	options := newListOptions(store, selectNode(nodeName))
	options.SendInitialEvents, options.Predicate.AllowWatchBookmarks = new(true), true
	return store.WatchWithBookmarkInterval(ctx, store.Config.ResourcePrefix, options, bookmarkInterval)
}

// ReadPodRevision returns a revision at or above those of all acknowledged writes of pods. It depends on no shard.
func (l *Listers) ReadPodRevision(ctx context.Context) (uint64, error) {
	store, err := l.findStore(corev1.Resource(podResource))
	if err != nil {
		return 0, err
	}
	return store.GetCurrentResourceVersion(ctx)
}
