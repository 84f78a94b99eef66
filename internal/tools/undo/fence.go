package undo

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// newLastChangeCompare returns the condition that the last change of key is below limit.
func newLastChangeCompare(key string, limit domain.Revision) clientv3.Cmp {
	condition := clientv3.Compare(clientv3.ModRevision(key), "<", int64(limit))
	condition.GetCompare().Target = pb.Compare_CompareTarget(wire.CompareLastChange)
	return condition
}

// putIfUnchanged writes object unless its key has changed since a read at readRevision. The shard evaluates the
// condition, so after any change of the key, no delayed copy of the request can apply. A comparison of the mod revision
// would not ensure that, because zero recurs after each deletion. Gateways exempt the condition from their size limit.
func putIfUnchanged(ctx context.Context, c *clusterclient.Cluster, object *domain.KeyValue, lease clientv3.LeaseID, readRevision domain.Revision) (*clientv3.TxnResponse, error) {
	put := clientv3.OpPut(object.Key, string(object.Value), clientv3.WithLease(lease))
	return etcdclient.RetryCall(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return c.Etcd.Txn(ctx).If(newLastChangeCompare(object.Key, readRevision+1)).Then(put).Commit()
	})
}

// undoFence protects the keys that an undo does not write from the delayed writes of earlier commands. A key that it
// writes is protected by the condition of putIfUnchanged. It is safe for concurrent use.
type undoFence struct {
	// revision is that of the command's first fence, or zero. It is above the read revisions of all earlier commands.
	// The other fences reuse it, so that they refuse no write of this command.
	revision atomic.Int64
}

// fenceKey makes the owner of key refuse each putIfUnchanged whose read preceded the command. If isReadValid is false,
// one may have applied since the caller read key.
func (f *undoFence) fenceKey(ctx context.Context, cluster *clusterclient.Cluster, key string, readRevision domain.Revision) (isReadValid bool, err error) {
	floor := domain.Revision(cmp.Or(f.revision.Load(), math.MaxInt64))
	response, err := etcdclient.RetryCall(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return cluster.Etcd.Txn(ctx).If(newLastChangeCompare(key, floor)).Commit()
	})
	if err != nil {
		return false, err
	}
	f.revision.CompareAndSwap(0, response.Header.Revision)
	return response.Succeeded && floor <= readRevision, nil
}
