package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

const (
	// fenceKey exists in etcd only during a load. It is short because every request has it, beside an object of any size.
	fenceKey = "\x00kshard"
	// fenceTTL limits the duration of a load, and the life of the unused lease of a delayed grant.
	fenceTTL = 7 * 24 * time.Hour
)

// runWithFence calls write, which must make each of its requests conditional on isFenceHeld, or use commitOnce. Once it has returned
// nil, the condition was true throughout write, and etcd refuses every delayed copy of those requests.
// The fence is a key with a lease, so after the revocation a delayed copy cannot create the key again either.
func (e *Etcd) runWithFence(ctx context.Context, write func(isFenceHeld clientv3.Cmp) error) (err error) {
	lease, err := e.client.GrantLease(ctx, fenceTTL)
	if err != nil {
		return err
	}
	defer func() {
		_, revokeErr := etcdclient.RetryCall(ctx, func(ctx context.Context) (*clientv3.LeaseRevokeResponse, error) { return e.client.Revoke(ctx, lease) })
		if err == nil && revokeErr != nil && !errors.Is(revokeErr, rpctypes.ErrLeaseNotFound) {
			err = fmt.Errorf("delete key %q: %w", fenceKey, revokeErr)
		}
	}()
	isEmpty := clientv3.Compare(clientv3.ModRevision(etcdclient.FirstKey).WithRange(etcdclient.UnboundedEnd), "=", 0)
	if _, err := e.commitIf(ctx, []clientv3.Cmp{isEmpty}, clientv3.OpPut(fenceKey, "", clientv3.WithLease(lease))); err != nil {
		return fmt.Errorf("create key %q: %w", fenceKey, err)
	}
	isFenceHeld := clientv3.Compare(clientv3.LeaseValue(fenceKey), "=", lease)
	if err := write(isFenceHeld); err != nil {
		return err
	}
	isHeld, err := e.commitIf(ctx, []clientv3.Cmp{isFenceHeld})
	if err == nil && !isHeld {
		err = fmt.Errorf("another client wrote to etcd before the load, or deleted key %q during it", fenceKey)
	}
	return err
}

// commitOnce is for an operation that fits etcd's size limit only without conditions. It is never repeated, so
// after a success no delayed copy exists. It does nothing if isFenceHeld is false beforehand.
func (e *Etcd) commitOnce(ctx context.Context, isFenceHeld clientv3.Cmp, operation clientv3.Op) error {
	isHeld, err := e.commitIf(ctx, []clientv3.Cmp{isFenceHeld})
	if isHeld {
		ctx, cancel := context.WithTimeout(ctx, etcdclient.OutageTimeout)
		defer cancel()
		_, err = e.client.Do(ctx, operation)
	}
	return err
}

// commitIf reports whether conditions were true for the last copy of the request.
func (e *Etcd) commitIf(ctx context.Context, conditions []clientv3.Cmp, operations ...clientv3.Op) (isTrue bool, err error) {
	response, err := etcdclient.RetryCall(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return e.client.Txn(ctx).If(conditions...).Then(operations...).Commit()
	})
	return err == nil && response.Succeeded, err
}
