package transfer

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// newLastChangeCompare returns the condition that the last change of key is below limit. It needs codec.Version5.
func newLastChangeCompare(key string, limit domain.Revision) clientv3.Cmp {
	condition := clientv3.Compare(clientv3.ModRevision(key), "<", int64(limit))
	condition.GetCompare().Target = pb.Compare_CompareTarget(wire.CompareLastChange)
	return condition
}

// putIfUnchanged writes object unless its key has changed since a read at readRevision found modRevision, which is
// zero for an absent key. The shard evaluates the condition, so after any change of the key, no delayed copy of the
// request can apply.
func (c *Cluster) putIfUnchanged(ctx context.Context, object *domain.KeyValue, lease clientv3.LeaseID, modRevision, readRevision domain.Revision) (*clientv3.TxnResponse, error) {
	version, err := c.readUndoFormatVersion(ctx)
	if err != nil {
		return nil, err
	}
	conditions := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(object.Key), "=", int64(modRevision))}
	commit := func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return c.client.client.Txn(ctx).If(conditions...).Then(clientv3.OpPut(object.Key, string(object.Value), clientv3.WithLease(lease))).Commit()
	}
	// A mod revision of zero recurs after each deletion. Gateways also exempt this condition from their size limit.
	if version >= codec.Version5 {
		conditions[0] = newLastChangeCompare(object.Key, readRevision+1)
		return callEtcd(ctx, commit)
	}
	if modRevision != 0 {
		return callEtcd(ctx, commit)
	}
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	response, err := commit(ctx)
	for ; isRefusedForLoad(err); response, err = commit(ctx) {
		time.Sleep(etcdRetryDelay)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nIn format version %d, a creation without a reply may still apply, even after a later deletion. "+
			"First restart each gateway that does not answer", err, version)
	}
	return response, nil
}
