package migration

import (
	"context"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// expiryBounds bracket the end of a lease by the local monotonic clock, since etcd rounds a TTL down to seconds.
type expiryBounds struct {
	earliest, latest time.Time
	isRevoked        bool
}

// readLeaseExpiry is not linearizable: a former leader may answer with its own timer, or not know the lease.
func (e *Etcd) readLeaseExpiry(ctx context.Context, lease int64) (expiryBounds, error) {
	startTime := time.Now()
	response, err := e.client.TimeToLive(ctx, clientv3.LeaseID(lease))
	if err != nil {
		return expiryBounds{}, err
	}
	seconds := max(response.TTL, 0)
	if seconds > clientv3.MaxLeaseTTL {
		seconds = response.GrantedTTL // A new leader reports no expiry until it has restarted the lease.
	}
	ttl := time.Duration(seconds) * time.Second
	return expiryBounds{earliest: startTime.Add(ttl), latest: time.Now().Add(ttl + time.Second), isRevoked: response.GrantedTTL == 0}, nil
}

// addDeadlines gives each version an estimate of the remaining TTL of its lease, which is always positive.
func (e *Etcd) addDeadlines(ctx context.Context, versions []domain.KeyValue) error {
	const maxCachedLeaseCount = 100_000
	for index := range versions {
		version := &versions[index]
		if version.Lease == 0 {
			continue
		}
		// A lease that seems to have ended may have been renewed.
		if time.Until(e.leaseExpiries[version.Lease]) <= 0 {
			expiry, err := etcdclient.RetryCall(ctx, func(ctx context.Context) (expiryBounds, error) { return e.readLeaseExpiry(ctx, version.Lease) })
			if err != nil {
				return fmt.Errorf("read the TTL of key %q: %w", version.Key, err)
			}
			if len(e.leaseExpiries) >= maxCachedLeaseCount {
				clear(e.leaseExpiries)
			}
			e.leaseExpiries[version.Lease] = expiry.latest
		}
		version.Deadline = max(time.Until(e.leaseExpiries[version.Lease]), 1)
	}
	return nil
}

// readCurrentExpiries returns the expiries of leases according to the current leader. e must have one endpoint. If that
// member has committed an entry in the same term before and after its answers, they came from the leader of that term.
func (e *Etcd) readCurrentExpiries(ctx context.Context, leases map[int64]bool) (map[int64]expiryBounds, error) {
	first, err := e.probeWrites(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	expiries := map[int64]expiryBounds{}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(etcdclient.MaxRequestCount)
	for lease := range leases {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, maxProbeGap)
			defer cancel()
			expiry, err := e.readLeaseExpiry(ctx, lease)
			mutex.Lock()
			defer mutex.Unlock()
			expiries[lease] = expiry
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	last, err := e.probeWrites(ctx)
	if err == nil && last.term != first.term {
		err = fmt.Errorf("etcd's term changed from %d to %d", first.term, last.term)
	}
	return expiries, err
}
