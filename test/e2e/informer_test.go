package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

	"github.com/rovana-cloud/kshard/test/harness"
)

// recordingInformer is a client-go informer that records its requests and its watch events.
type recordingInformer struct {
	cache.SharedInformer

	mutex sync.Mutex
	// The following fields cover the time since the initial list.
	requestCount int
	changes      []change
	watchErrors  []runtime.Object
}

// startInformer runs an informer until the test ends. It returns once the initial list is
// complete and the watch that follows it is open.
func startInformer(t *testing.T, client dynamic.ResourceInterface, labelSelector string) *recordingInformer {
	t.Helper()
	informer := &recordingInformer{}
	watchOpened := make(chan struct{})
	signalWatchOpened := sync.OnceFunc(func() { close(watchOpened) })
	informer.SharedInformer = cache.NewSharedInformer(&cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			informer.countRequest()
			options.LabelSelector = labelSelector
			return client.List(ctx, options)
		},
		WatchFuncWithContext: func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
			informer.countRequest()
			options.LabelSelector = labelSelector
			watcher, err := client.Watch(ctx, options)
			if err != nil {
				return nil, err
			}
			signalWatchOpened()
			return watch.Filter(watcher, informer.recordEvent), nil
		},
	}, &unstructured.Unstructured{}, 0)

	var group sync.WaitGroup
	group.Go(func() { informer.RunWithContext(t.Context()) })
	t.Cleanup(group.Wait)
	ctx := harness.NewContext(t)
	require.True(t, cache.WaitForCacheSync(ctx.Done(), informer.HasSynced), "the informer did not finish its initial list")
	select {
	case <-watchOpened:
	case <-ctx.Done():
		require.FailNow(t, "the informer did not open a watch")
	}

	informer.mutex.Lock()
	defer informer.mutex.Unlock()
	informer.requestCount, informer.changes = 0, nil
	return informer
}

func (r *recordingInformer) countRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount++
}

func (r *recordingInformer) recordEvent(event watch.Event) (watch.Event, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch event.Type {
	case watch.Error:
		r.watchErrors = append(r.watchErrors, event.Object)
	case watch.Added, watch.Modified, watch.Deleted:
		r.changes = append(r.changes, newChange(event.Type, event.Object.(metav1.Object)))
	}
	return event, true
}

// checkUninterruptedDelivery asserts that the informer received exactly the expected changes,
// which are in revision order, on its first watch: no reconnection, relist or error event.
func (r *recordingInformer) checkUninterruptedDelivery(t *testing.T, expected []change) {
	t.Helper()
	last := expected[len(expected)-1]
	harness.WaitUntil(t, "the informer receives the last change", func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.requestCount == 0 && !slices.Contains(r.changes, last) {
			return fmt.Errorf("received %d of %d changes", len(r.changes), len(expected))
		}
		return nil
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	assert.Empty(t, r.watchErrors, "error events")
	assert.Zero(t, r.requestCount, "list and watch requests after the first watch")
	assert.Equal(t, expected, r.changes)
}
