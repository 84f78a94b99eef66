// Package etcdclient reads and writes single objects through the etcd API, of etcd or of kshard, and retries during outages.
package etcdclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// FirstKey starts the key space, since etcd refuses an empty key.
	FirstKey = "\x00"
	// UnboundedEnd is the range end that selects all following keys.
	UnboundedEnd = "\x00"
	// MaxPageKeyCount is the highest limit of a Range.
	MaxPageKeyCount = 20_000
	// OutageTimeout is the least time for which a call is retried once the work has started.
	OutageTimeout = 2 * time.Minute
	retryDelay    = 200 * time.Millisecond
)

// Client adds calls with retries to etcd's client. It is safe for concurrent use.
type Client struct{ *clientv3.Client }

// RetryCall repeats an idempotent call while etcd is unavailable, for up to OutageTimeout.
func RetryCall[Response any](ctx context.Context, call func(context.Context) (Response, error)) (Response, error) {
	// A member without a leader then refuses the call at once, instead of at its request timeout.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), OutageTimeout)
	defer cancel()
	for {
		response, err := call(ctx)
		code := status.Code(err)
		if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
			code = etcdError.Code()
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			return response, ErrSourceCompacted
		} else if err == nil {
			return response, nil
		} else if (code != codes.Unavailable && !isRefusedForLoad(err)) || ctx.Err() != nil {
			return response, fmt.Errorf("etcd: %w", err)
		}
		time.Sleep(retryDelay)
	}
}

// isRefusedForLoad reports whether too many requests were waiting, in all or for one shard. The request has had no effect.
func isRefusedForLoad(err error) bool {
	return errors.Is(err, rpctypes.ErrTooManyRequests) || status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "too many requests")
}

// ErrSourceCompacted is the result of a read of a compacted revision, which only an import makes.
var ErrSourceCompacted = errors.New("etcd compacted a revision that the import still needed, because its changes were not copied for that long; repeat the import, and if this recurs raise kube-apiserver's --etcd-compaction-interval and etcd's --auto-compaction-retention")

// GetRange is Get with retries.
func (c Client) GetRange(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return RetryCall(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return c.Get(ctx, key, options...) })
}

// GetObject returns the current version of key, or the zero value if key is absent.
func (c Client) GetObject(ctx context.Context, key string) (domain.KeyValue, error) {
	object, _, err := c.GetObjectAndRevision(ctx, key)
	return object, err
}

// GetObjectAndRevision is GetObject, and also returns the revision of the read.
func (c Client) GetObjectAndRevision(ctx context.Context, key string) (object domain.KeyValue, readRevision domain.Revision, err error) {
	response, err := c.GetRange(ctx, key)
	if err != nil {
		return object, 0, err
	}
	if len(response.Kvs) > 0 {
		object = ConvertKeyValue(response.Kvs[0])
	}
	return object, domain.Revision(response.Header.Revision), nil
}

// ConvertKeyValue also converts the KeyValue of a delete event, which has version zero.
func ConvertKeyValue(source *mvccpb.KeyValue) domain.KeyValue {
	return domain.KeyValue{
		Key: string(source.Key), Value: source.Value, CreateRevision: domain.Revision(source.CreateRevision),
		ModRevision: domain.Revision(source.ModRevision), Version: source.Version, Lease: source.Lease,
	}
}
