package etcdclient

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// LeaseGranter shares one lease among the keys that expire within leaseInterval of each other.
type LeaseGranter struct {
	client      Client
	startTime   time.Time
	idsByExpiry map[int64]clientv3.LeaseID
	// StartsAtWrite is set for kshard, where a TTL counts from each write and not from the grant.
	StartsAtWrite bool
}

const leaseInterval = 10 * time.Second

// NewLeaseGranter returns a granter that serves one goroutine.
func NewLeaseGranter(client Client) *LeaseGranter {
	return &LeaseGranter{client: client, startTime: time.Now(), idsByExpiry: map[int64]clientv3.LeaseID{}}
}

// WriteObjects calls write concurrently for each object, with a lease for its TTL.
func (g *LeaseGranter) WriteObjects(ctx context.Context, objects []domain.KeyValue, write func(context.Context, *domain.KeyValue, clientv3.LeaseID) error) error {
	group, ctx := NewRequestGroup(ctx)
	for _, object := range objects {
		lease, err := g.GetLease(ctx, object.Deadline)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.StartRequest(len(object.Key)+len(object.Value), func() error { return write(ctx, &object, lease) })
	}
	return group.Wait()
}

// GetLease returns a lease that lasts from one to two intervals longer than ttl, or as long as the store allows. The first
// interval keeps it alive until the put arrives.
func (g *LeaseGranter) GetLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	if ttl == 0 {
		return clientv3.NoLease, nil
	}
	elapsed, maxTTL := time.Since(g.startTime), clientv3.MaxLeaseTTL*time.Second
	if g.StartsAtWrite {
		elapsed = 0
	}
	expiry := int64((elapsed+ttl)/leaseInterval) + 2
	if id, exists := g.idsByExpiry[expiry]; exists {
		return id, nil
	}
	grantedTTL := time.Duration(expiry)*leaseInterval - elapsed
	if ttl < maxTTL+leaseInterval {
		grantedTTL = min(grantedTTL, maxTTL)
	}
	id, err := g.client.GrantLease(ctx, grantedTTL)
	if err == nil {
		g.idsByExpiry[expiry] = id
	}
	return id, err
}

// GrantLease is Grant with retries.
func (c Client) GrantLease(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	response, err := RetryCall(ctx, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return c.Grant(ctx, int64(ttl/time.Second))
	})
	if err != nil {
		return clientv3.NoLease, fmt.Errorf("grant a lease: %w", err)
	}
	return response.ID, nil
}
