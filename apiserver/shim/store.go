// Package shim takes the place of kube-apiserver's watch cache. It serves watches from shared store watches and holds
// no copy of the objects. Upstream's etcd3 store serves all other calls, so stored values and continue tokens are those
// of an unmodified API server.
package shim

import (
	"context"
	"errors"
	"math"
	"path"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	endpointsrequest "k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/util/flowcontrol"
	"k8s.io/utils/ptr"

	"github.com/rovana-cloud/kshard/apiserver/internal/clientstream"
	"github.com/rovana-cloud/kshard/apiserver/internal/failover"
	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/sharedwatch"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

const (
	maxListAttempts = 3
	// The intervals of progress bound the age of a bookmark's revision in a range without changes. The Node authorizer
	// trusts only recent bookmarks of pods.
	progressInterval, podProgressInterval = 20 * time.Second, 2 * time.Second
)

// processBudget has limits in bytes of live heap, each of which takes two bytes of the process at the default GOGC.
var processBudget = memorybudget.New(96<<20, 96<<20)

// WrapClient returns the Config.Clients that send all calls through client.
func WrapClient(client *clientv3.Client) *storeclient.Clients { return storeclient.WrapClient(client) }

// ObjectType describes the stored values of a store.
type ObjectType = storedobject.Type

// Config must describe the same keys and values as the upstream store.
type Config struct {
	// Clients carry the snapshots and changes of watches.
	Clients *storeclient.Clients
	// KeyPrefix is the value of --etcd-prefix, and ResourcePrefix follows it in each key.
	KeyPrefix, ResourcePrefix string
	ObjectType                *ObjectType
	NewList                   func() runtime.Object
	// Draining is closed when the server begins to shut down. It may be nil.
	Draining <-chan struct{}
}

// Store is the storage layer of one resource, or of one version of a custom resource. It is safe for concurrent use.
type Store struct {
	storage.Interface
	Config Config
	reader *storeclient.Reader
	hub    *sharedwatch.Hub
}

// NewStore decorates upstream, an etcd3 store. Its watches end with ctx.
func NewStore(ctx context.Context, upstream storage.Interface, config Config) *Store {
	interval := progressInterval
	if config.ObjectType.Resource == corev1.Resource("pods") {
		interval = podProgressInterval
	}
	s := &Store{Interface: upstream, Config: config, reader: storeclient.NewReader(config.Clients, interval)}
	source := struct {
		*Store
		*storeclient.Reader
	}{s, s.reader}
	s.hub = sharedwatch.NewHub(ctx, source, config.ObjectType, processBudget, config.Draining)
	return s
}

// GetCurrentResourceVersion implements storage.Interface.
func (s *Store) GetCurrentResourceVersion(ctx context.Context) (revision uint64, err error) {
	err = failover.RepeatRead(ctx, func(ctx context.Context) error {
		revision, err = s.Interface.GetCurrentResourceVersion(ctx)
		return err
	})
	return revision, err
}

// Watch implements storage.Interface.
func (s *Store) Watch(ctx context.Context, key string, options storage.ListOptions) (watch.Interface, error) {
	return s.WatchWithBookmarkInterval(ctx, key, options, 0)
}

// WatchWithBookmarkInterval is Watch with another interval of bookmarks, unless bookmarkInterval is 0.
func (s *Store) WatchWithBookmarkInterval(ctx context.Context, key string, options storage.ListOptions, bookmarkInterval time.Duration) (watch.Interface, error) {
	if options.ProgressNotify || options.RecordTimestamps { // No HTTP client can set these.
		return s.Interface.Watch(ctx, key, options)
	}
	keys, err := s.convertKey(key, options.Recursive)
	if err != nil {
		return nil, err
	}
	revision, err := s.Versioner().ParseResourceVersion(options.ResourceVersion)
	if err != nil {
		return nil, err
	}
	sendsSnapshot := ptr.Deref(options.SendInitialEvents, revision == 0)
	if revision == 0 && !sendsSnapshot {
		// The start must precede each write that the client makes after this call.
		if revision, err = s.GetCurrentResourceVersion(ctx); storeclient.IsTransient(err) {
			return nil, apierrors.NewTooManyRequests(err.Error(), 1)
		} else if err != nil {
			return nil, err
		}
	}
	if !sendsSnapshot { // Otherwise the watcher releases the seat of priority and fairness.
		flowcontrol.WatchInitialized(ctx)
	}
	request := sharedwatch.Request{
		Keys: keys, Predicate: options.Predicate, Revision: int64(min(revision, math.MaxInt64)), SendsSnapshot: sendsSnapshot,
		MarksSnapshotEnd: ptr.Deref(options.SendInitialEvents, false) && options.Predicate.AllowWatchBookmarks, BookmarkInterval: bookmarkInterval,
	}
	if user, hasUser := endpointsrequest.UserFrom(ctx); hasUser {
		request.UserName = user.GetName()
	}
	if stream := clientstream.FindStream(ctx); stream != nil {
		request.Client = stream
	}
	defer replacePooledAllocator()
	return s.hub.Watch(ctx, request), nil
}

// replacePooledAllocator gives the handler of a new watch an empty buffer. It takes one from the pool next, and keeps it
// until the watch ends, so idle watches would otherwise accumulate the buffers of the largest responses.
func replacePooledAllocator() {
	runtime.AllocatorPool.Get()
	runtime.AllocatorPool.Put(&runtime.Allocator{})
}

func (s *Store) convertKey(key string, isRecursive bool) (storeclient.Range, error) {
	key, err := storage.PrepareKey(s.Config.ResourcePrefix, key, isRecursive)
	keys := storeclient.Range{Start: strings.TrimSuffix(path.Join("/", s.Config.KeyPrefix), "/") + key}
	if isRecursive {
		keys.End = clientv3.GetPrefixRangeEnd(keys.Start)
	}
	return keys, err
}

// GetList sends the selectors to the store as a hint, and repeats a list whose connection was lost. clientv3 does that
// for Range, but not for RangeStream.
func (s *Store) GetList(ctx context.Context, key string, options storage.ListOptions, list runtime.Object) error {
	if options.Recursive {
		ctx = storeclient.WithHint(ctx, selector.NewHint(s.Config.ObjectType, options.Predicate))
	}
	for attempt := 1; ; attempt++ {
		err := failover.RepeatRead(ctx, func(ctx context.Context) error {
			if meta.LenList(list) > 0 {
				if err := meta.SetList(list, nil); err != nil {
					return err
				}
			}
			return s.readList(ctx, key, options, list)
		})
		if !isConnectionError(err) || attempt == maxListAttempts {
			return err
		}
	}
}

// Get implements storage.Interface.
func (s *Store) Get(ctx context.Context, key string, options storage.GetOptions, object runtime.Object) error {
	return failover.RepeatRead(ctx, func(ctx context.Context) error { return s.Interface.Get(ctx, key, options, object) })
}

func (s *Store) readList(ctx context.Context, key string, options storage.ListOptions, list runtime.Object) error {
	mayEndEarly := options.Predicate.Limit > 0 && !options.Predicate.Empty()
	if !options.Recursive || !mayEndEarly && s.Config.ObjectType.GetCustomAPIVersion() == "" && !storeclient.NeedsInterceptors(ctx) {
		return s.Interface.GetList(ctx, key, options, list)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	converter := newListConverter(ctx, s.Config.ObjectType, options.Predicate)
	listContext := storeclient.WithResponseHandler(context.WithValue(ctx, converterKey{}, converter), func(response *pb.RangeResponse) {
		converter.prepareResponse(ctx, response)
	})
	if err := s.Interface.GetList(listContext, key, options, list); err != nil || converter.lastKey == nil {
		return err
	}
	metadata, err := meta.ListAccessor(list)
	if err != nil || metadata.GetContinue() != "" {
		return err
	}
	keys, keyError := s.convertKey(key, true)
	revision, revisionError := s.Versioner().ParseResourceVersion(metadata.GetResourceVersion())
	token, tokenError := storage.EncodeContinue(string(converter.lastKey)+"\x00", keys.Start, int64(revision))
	metadata.SetContinue(token)
	return errors.Join(keyError, revisionError, tokenError)
}

// isConnectionError excludes a gateway's own answers, which it sends only after its retries have failed.
func isConnectionError(err error) bool {
	return status.Code(err) == codes.Unavailable && !strings.HasPrefix(status.Convert(err).Message(), "kshard:")
}
