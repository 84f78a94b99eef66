package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/klog/v2"
)

const (
	snapshotPageSize = 500
	// maxRefusalCount bounds the consecutive refusals of a watch. Each attempt goes to the next gateway.
	maxRefusalCount = 5
)

var retryBackoff = wait.Backoff{Duration: 10 * time.Millisecond, Factor: 2, Jitter: 1, Steps: math.MaxInt, Cap: 250 * time.Millisecond}

var (
	// ErrCompacted means that the store no longer has a revision that the read needs.
	ErrCompacted = rpctypes.ErrCompacted
	// ErrRefused means that the gateways canceled a watch repeatedly, as they do at their limit of watches.
	ErrRefused = errors.New("the store refused the watch")
)

// Range is the keys in [Start, End), or the key Start if End is empty.
type Range struct{ Start, End string }

// Batch is a part of a snapshot or of a sequence of changes.
type Batch struct {
	// Events has a PrevKv in each event that is not a creation.
	Events []*mvccpb.Event
	// Revision is that of the snapshot, or the one through which the changes are complete.
	Revision int64
}

// Reader reads from the store of Client.
type Reader struct{ Client *clientv3.Client }

// ReadSnapshot yields the current keys of the range as creations, in one or more batches.
func (r Reader) ReadSnapshot(ctx context.Context, keys Range) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for start, revision := keys.Start, int64(0); ; {
			page, err := r.Client.Get(ctx, start, clientv3.WithRange(keys.End), clientv3.WithRev(revision), clientv3.WithLimit(snapshotPageSize))
			if err != nil {
				yield(Batch{}, err)
				return
			}
			if revision == 0 {
				revision = page.Header.Revision
			}
			batch := Batch{Revision: revision}
			for _, keyValue := range page.Kvs {
				batch.Events = append(batch.Events, &mvccpb.Event{Kv: keyValue})
				start = string(keyValue.Key) + "\x00"
			}
			if !yield(batch, nil) || !page.More {
				return
			}
		}
	}
}

// ReadChanges yields each change above revision once and in order, and never splits a revision. It resumes after a
// failure of the gateway. It asks for progress, which is a batch without events, at the start and in each
// progressInterval. The sequence ends only with an error.
func (r Reader) ReadChanges(ctx context.Context, keys Range, revision int64, progressInterval time.Duration) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		backoff, refusalCount := retryBackoff, 0
		for {
			err := r.readStream(ctx, keys, revision, progressInterval, func(batch Batch) bool {
				revision, backoff, refusalCount = max(revision, batch.Revision), retryBackoff, 0
				return yield(Batch{Events: batch.Events, Revision: revision}, nil)
			})
			if err == nil {
				return
			}
			if errors.Is(err, ErrRefused) {
				refusalCount++
			}
			if !isRetriable(err) || refusalCount == maxRefusalCount {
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
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Internal || errors.Is(err, io.EOF) || errors.Is(err, ErrRefused)
}

// readStream reads one gRPC stream until it fails, or until handle returns false.
func (r Reader) readStream(ctx context.Context, keys Range, revision int64, progressInterval time.Duration, handle func(Batch) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(r.Client.ActiveConnection()).Watch(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(keys.Start), RangeEnd: []byte(keys.End), StartRevision: min(revision, math.MaxInt64-1) + 1, PrevKv: true,
	}}})
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return ErrCompacted
		case response.Canceled:
			return fmt.Errorf("%w: %s", ErrRefused, response.CancelReason)
		case response.Created:
			go wait.UntilWithContext(ctx, func(context.Context) {
				_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
			}, progressInterval)
		default:
			if batch, err := parseResponse(response); err != nil || !handle(batch) {
				return err
			}
		}
	}
}

func parseResponse(response *pb.WatchResponse) (Batch, error) {
	// The header of a response with events can be above changes that are still to come.
	batch := Batch{Events: response.Events, Revision: response.Header.GetRevision()}
	for _, event := range response.Events {
		if event.PrevKv == nil && (event.Type != mvccpb.PUT || event.Kv.CreateRevision != event.Kv.ModRevision) {
			return Batch{}, ErrCompacted
		}
		batch.Revision = event.Kv.ModRevision
	}
	return batch, nil
}
