package transfer

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// undoFence protects the keys that an undo does not write from the delayed writes of earlier commands. A key that it
// writes is protected by the condition of putIfUnchanged. It is safe for concurrent use.
type undoFence struct {
	// revision is that of the command's first fence, or zero. It is above the read revisions of all earlier commands.
	// The other fences reuse it, so that they refuse no write of this command.
	revision atomic.Int64
}

// fenceKey makes the owner of key refuse each putIfUnchanged whose read preceded the command. If isReadValid is false,
// one may have applied since the caller read key. Before codec.Version5 it does nothing.
func (f *undoFence) fenceKey(ctx context.Context, cluster *Cluster, key string, readRevision domain.Revision) (isReadValid bool, err error) {
	if version, err := cluster.readUndoFormatVersion(ctx); err != nil || version < codec.Version5 {
		return err == nil, err
	}
	floor := domain.Revision(cmp.Or(f.revision.Load(), math.MaxInt64))
	response, err := callEtcd(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return cluster.client.client.Txn(ctx).If(newLastChangeCompare(key, floor)).Commit()
	})
	if err != nil {
		return false, err
	}
	f.revision.CompareAndSwap(0, response.Header.Revision)
	return response.Succeeded && floor <= readRevision, nil
}
