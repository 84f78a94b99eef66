package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/storage"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	"k8s.io/apiserver/pkg/storage/storagebackend"
	"k8s.io/klog/v2"
)

const (
	// SmallReadBytes is the size up to which a response needs no reservation of memory.
	SmallReadBytes = 64 << 10
	// BulkReadBytes is the size of a page, and about that of the largest response of a watch.
	BulkReadBytes = 1 << 20
	// sharedWindowBytes carries 50 MB/s of updates, each with its previous value, over a round trip of 160 ms.
	sharedWindowBytes = 16 << 20
	// maxRefusalCount bounds the consecutive refusals of a watch. Each attempt goes to another stream.
	maxRefusalCount = 8
)

var retryBackoff = wait.Backoff{Duration: 10 * time.Millisecond, Factor: 2, Jitter: 1, Steps: math.MaxInt, Cap: 250 * time.Millisecond}

var (
	// ErrCompacted means that the store no longer has a revision that the read needs.
	ErrCompacted = rpctypes.ErrCompacted
	// ErrRefused means that the gateways did not accept a watch, as at their limit of watches or calls.
	ErrRefused = errors.New("the store refused the watch")
	// ErrTooLarge means that a response exceeds the maxBytes of its read.
	ErrTooLarge = errors.New("the response of the store exceeds the size limit of the read")
)

// IsTransient reports whether err means that the store is overloaded or did not answer.
func IsTransient(err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return code == codes.Unavailable || code == codes.ResourceExhausted || code == codes.DeadlineExceeded ||
		errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrRefused)
}

// Range is the keys in [Start, End), or the key Start if End is empty.
type Range struct{ Start, End string }

// Batch is a page of a snapshot, or a part of a sequence of changes.
type Batch struct {
	// Events has a PrevKv in each event that is not a creation.
	Events []*mvccpb.Event
	// Revision is that of the snapshot, or the one through which the changes are complete.
	Revision int64
	// HasMore is set if keys follow the page.
	HasMore bool
}

// GetByteCount returns the size of the keys and values.
func (b Batch) GetByteCount() (byteCount int) {
	for _, event := range b.Events {
		byteCount += len(event.Kv.Key) + len(event.Kv.Value) + len(event.PrevKv.GetValue())
	}
	return byteCount
}

// Clients are the connections to one store. They differ in their windows. A gateway also limits the calls of each
// connection, so replays, whose number follows that of the client watches, cannot displace other calls.
type Clients struct {
	// Bulk carries lists, and the pages and replays that hold a reservation of memory.
	Bulk                       *clientv3.Client
	smallPages, replays, feeds *clientv3.Client
	// features knows whether the store answers a progress request only after all earlier events (etcd issue 15220).
	features etcdfeature.FeatureSupportChecker
}

// ConnectClients returns clients that stay open until the process exits.
func ConnectClients(config storagebackend.TransportConfig) (*Clients, error) {
	bulk, bulkError := Connect(config, BulkReadBytes)
	smallPages, smallPagesError := Connect(config, SmallReadBytes)
	replays, replaysError := Connect(config, SmallReadBytes)
	feeds, feedsError := Connect(config, sharedWindowBytes)
	if err := errors.Join(bulkError, smallPagesError, replaysError, feedsError); err != nil {
		return nil, err
	}
	clients := WrapClient(bulk)
	clients.smallPages, clients.replays, clients.feeds = smallPages, replays, feeds
	return clients, nil
}

// WrapClient returns clients that send all calls through client.
func WrapClient(client *clientv3.Client) *Clients {
	features := etcdfeature.NewDefaultFeatureSupportChecker()
	features.CheckClient(client.Ctx(), client, storage.RequestWatchProgress)
	return &Clients{Bulk: client, smallPages: client, replays: client, feeds: client, features: features}
}

func (c *Clients) supportsProgress() bool { return c.features.Supports(storage.RequestWatchProgress) }

// Reader reads the keys of one type.
type Reader struct {
	clients *Clients
	pool    *streamPool
}

// NewReader returns a reader whose calls of FollowChanges get progress in each progressInterval.
func NewReader(clients *Clients, progressInterval time.Duration) *Reader {
	return &Reader{clients: clients, pool: &streamPool{options: streamOptions{
		client: clients.feeds, supportsProgress: clients.supportsProgress, progressInterval: progressInterval,
		maxResponseBytes: math.MaxInt32, maxQueuedBytes: 2 * BulkReadBytes,
	}}}
}

// ReadPage returns the first keys of the range as creations, at most keyLimit. With revision 0, they are current.
func (r *Reader) ReadPage(ctx context.Context, keys Range, revision int64, keyLimit, maxBytes int) (Batch, error) {
	client := r.clients.Bulk
	if maxBytes <= SmallReadBytes {
		client = r.clients.smallPages
	}
	response, err := clientv3.RetryKVClient(client).Range(ctx,
		&pb.RangeRequest{Key: []byte(keys.Start), RangeEnd: []byte(keys.End), Revision: revision, Limit: int64(keyLimit)},
		grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(maxBytes))
	if err != nil {
		return Batch{}, convertSizeError(clientv3.ContextError(ctx, err))
	}
	page := Batch{Revision: revision, HasMore: response.More}
	if revision == 0 {
		page.Revision = response.Header.GetRevision()
	}
	for _, keyValue := range response.Kvs {
		page.Events = append(page.Events, &mvccpb.Event{Kv: keyValue})
	}
	return page, nil
}

// WaitForRange returns once all shards of the range have answered. A page with a hint may need only the first ones.
func (r *Reader) WaitForRange(ctx context.Context, keys Range) error {
	_, err := r.clients.smallPages.Get(ctx, keys.Start, clientv3.WithRange(keys.End), clientv3.WithCountOnly())
	return err
}

// convertSizeError recognizes the error that gRPC returns before it has received the body of a message.
func convertSizeError(err error) error {
	if status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "received message larger than max") {
		return ErrTooLarge
	}
	return err
}

// FollowChanges yields each change above revision once and in order, and never splits a revision. It resumes after a
// failure of the gateway. A batch without events is progress, which an old etcd cannot give. The sequence ends only with
// an error. It shares a gRPC stream with other calls, which a slow caller delays, and ignores hints.
func (r *Reader) FollowChanges(ctx context.Context, keys Range, revision int64) iter.Seq2[Batch, error] {
	return readChanges(ctx, r.pool, keys, revision)
}

// ReplayChanges is FollowChanges on a stream of its own, with progress at the start and in each progressInterval.
// Unless isBulk is set, a response above SmallReadBytes ends it with ErrTooLarge.
func (r *Reader) ReplayChanges(ctx context.Context, keys Range, revision int64, progressInterval time.Duration, isBulk bool) iter.Seq2[Batch, error] {
	options := streamOptions{
		client: r.clients.replays, supportsProgress: r.clients.supportsProgress, progressInterval: progressInterval,
		maxResponseBytes: SmallReadBytes, hint: ctx.Value(hintKey{}),
	}
	if isBulk {
		options.client, options.maxResponseBytes = r.clients.Bulk, math.MaxInt32
	}
	return readChanges(ctx, &streamPool{options: options}, keys, revision)
}

func readChanges(ctx context.Context, pool *streamPool, keys Range, revision int64) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		backoff, refusalCount := retryBackoff, 0
		for {
			wasCreated, err := pool.readWatch(ctx, keys, revision, func(batch Batch) bool {
				revision, backoff = max(revision, batch.Revision), retryBackoff
				return yield(Batch{Events: batch.Events, Revision: revision}, nil)
			})
			if err == nil {
				return
			}
			if refusalCount++; wasCreated && !errors.Is(err, ErrRefused) {
				refusalCount = 0
			}
			if !isRetriable(err) || ctx.Err() != nil {
				yield(Batch{}, err)
				return
			}
			if refusalCount == maxRefusalCount {
				if !errors.Is(err, ErrRefused) {
					err = fmt.Errorf("%w: %w", ErrRefused, err)
				}
				yield(Batch{}, err)
				return
			}
			klog.V(2).InfoS("Resuming a store watch", "key", keys.Start, "revision", revision, "err", err)
			select {
			case <-time.After(backoff.Step()):
			case <-ctx.Done():
				yield(Batch{}, ctx.Err())
				return
			}
		}
	}
}

func isRetriable(err error) bool {
	return IsTransient(err) || status.Code(err) == codes.Internal || errors.Is(err, io.EOF)
}
