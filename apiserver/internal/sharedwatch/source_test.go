package sharedwatch

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/value/encrypt/identity"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

const testBudgetBytes = 32 << 20

var podCodec = protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)

// fakeSource is a store with one key range. The event at index i has revision i+2.
type fakeSource struct {
	mutex             sync.Mutex
	events            []*mvccpb.Event
	current           map[string]*mvccpb.KeyValue
	compactedRevision int64
	// written is closed and replaced by each write.
	written                chan struct{}
	openCount, replayCount int
	revisionError          error
	// replayDelay precedes the first response of each replay.
	replayDelay time.Duration
	// pageDelay precedes each page above storeclient.SmallReadBytes.
	pageDelay time.Duration
	// unreachableKey, unless it is empty, blocks each read that needs the keys from it on.
	unreachableKey string
}

func newTestHub(t *testing.T, draining <-chan struct{}) (*Hub, *fakeSource) {
	source := &fakeSource{current: map[string]*mvccpb.KeyValue{}, written: make(chan struct{})}
	return NewHub(t.Context(), source, &storedobject.Type{
		Resource: corev1.Resource("pods"), Transformer: identity.NewEncryptCheckTransformer(), Codec: podCodec,
		NewObject: func() runtime.Object { return &corev1.Pod{} }, GetAttributes: storage.DefaultNamespaceScopedAttr,
	}, memorybudget.New(testBudgetBytes, testBudgetBytes), draining), source
}

// writePod deletes the pod if tier is empty. It returns the revision.
func (s *fakeSource) writePod(t *testing.T, name, tier string, paddingBytes int) int64 {
	var value bytes.Buffer
	require.NoError(t, podCodec.Encode(&corev1.Pod{
		TypeMeta:   metav1.TypeMeta{APIVersion: "v1", Kind: "Pod"},
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{"tier": tier}}, Status: corev1.PodStatus{Message: strings.Repeat("x", paddingBytes)},
	}, &value))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(name), Value: value.Bytes(), ModRevision: s.getRevision() + 1}, PrevKv: s.current[name]}
	if s.current[name] = event.Kv; tier == "" {
		event.Type = mvccpb.DELETE
		delete(s.current, name)
	}
	s.events = append(s.events, event)
	close(s.written)
	s.written = make(chan struct{})
	return event.Kv.ModRevision
}

func (s *fakeSource) getRevision() int64 { return int64(len(s.events)) + 1 }

func (s *fakeSource) withLock(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *fakeSource) GetCurrentResourceVersion(context.Context) (revision uint64, err error) {
	s.withLock(func() { revision, err = uint64(s.getRevision()), s.revisionError })
	return revision, err
}

func (s *fakeSource) ReadPage(ctx context.Context, keys storeclient.Range, revision int64, keyLimit, maxBytes int) (storeclient.Batch, error) {
	page, values := storeclient.Batch{}, map[string]*mvccpb.KeyValue{}
	var delay time.Duration
	s.withLock(func() {
		delay = s.pageDelay
		page.Revision = cmp.Or(revision, s.getRevision())
		for _, event := range s.events[:page.Revision-1] {
			if values[string(event.Kv.Key)] = event.Kv; event.Type == mvccpb.DELETE || string(event.Kv.Key) < keys.Start {
				delete(values, string(event.Kv.Key))
			}
		}
	})
	if delay > 0 && maxBytes > storeclient.SmallReadBytes {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	if names := slices.Sorted(maps.Keys(values)); len(names) > keyLimit {
		keys.End = names[keyLimit]
	}
	if err := s.WaitForRange(ctx, keys); err != nil {
		return page, err
	}
	for _, name := range slices.Sorted(maps.Keys(values))[:min(keyLimit, len(values))] {
		page.Events = append(page.Events, &mvccpb.Event{Kv: values[name]})
	}
	if page.HasMore = len(values) > keyLimit; page.GetByteCount() > maxBytes {
		return storeclient.Batch{}, storeclient.ErrTooLarge
	}
	return page, nil
}

func (s *fakeSource) WaitForRange(ctx context.Context, keys storeclient.Range) error {
	isUnreachable := false
	s.withLock(func() { isUnreachable = s.unreachableKey != "" && keys.End > s.unreachableKey })
	if isUnreachable {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (s *fakeSource) FollowChanges(ctx context.Context, _ storeclient.Range, revision int64) iter.Seq2[storeclient.Batch, error] {
	return s.readChanges(ctx, revision, 20*time.Second, true)
}

func (s *fakeSource) ReplayChanges(ctx context.Context, _ storeclient.Range, revision int64, progressInterval time.Duration, isBulk bool) iter.Seq2[storeclient.Batch, error] {
	s.withLock(func() { s.replayCount++ })
	select {
	case <-time.After(s.replayDelay):
	case <-ctx.Done():
	}
	return s.readChanges(ctx, revision, progressInterval, isBulk)
}

func (s *fakeSource) readChanges(ctx context.Context, revision int64, progressInterval time.Duration, isBulk bool) iter.Seq2[storeclient.Batch, error] {
	return func(yield func(storeclient.Batch, error) bool) {
		s.withLock(func() { s.openCount++ })
		defer s.withLock(func() { s.openCount-- })
		for ctx.Err() == nil {
			s.mutex.Lock()
			events, written, isCompacted := s.events[revision-1:min(int(revision)+2, len(s.events))], s.written, revision < s.compactedRevision
			s.mutex.Unlock()
			if revision += int64(len(events)); isCompacted {
				yield(storeclient.Batch{}, storeclient.ErrCompacted)
				return
			} else if !isBulk && (storeclient.Batch{Events: events}).GetByteCount() > storeclient.SmallReadBytes {
				yield(storeclient.Batch{}, storeclient.ErrTooLarge)
				return
			} else if !yield(storeclient.Batch{Events: events, Revision: revision}, nil) {
				return
			}
			if len(events) == 0 {
				select {
				case <-written:
				case <-time.After(progressInterval):
				case <-ctx.Done():
				}
			}
		}
		yield(storeclient.Batch{}, ctx.Err())
	}
}
