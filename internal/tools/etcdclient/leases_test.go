package etcdclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestTTLDoesNotGrowWithDurationOfUndo(t *testing.T) {
	granter := NewLeaseGranter(Client{&clientv3.Client{Lease: statelessLessor{}}})
	granter.StartsAtWrite = true
	for _, seconds := range []int{3700, 100} {
		lease, err := granter.GetLease(t.Context(), time.Duration(seconds)*time.Second)
		require.NoError(t, err)
		require.EqualValues(t, seconds+20, lease)
		granter.startTime = granter.startTime.Add(-time.Hour)
	}
}

func TestMaximumTTLIsNotExtended(t *testing.T) {
	for StartsAtWrite, seconds := range map[bool]int64{true: domain.MaxLeaseSeconds, false: clientv3.MaxLeaseTTL} {
		granter := NewLeaseGranter(Client{&clientv3.Client{Lease: statelessLessor{}}})
		granter.StartsAtWrite = StartsAtWrite
		lease, err := granter.GetLease(t.Context(), time.Duration(seconds)*time.Second)
		require.NoError(t, err)
		require.EqualValues(t, seconds, lease)
	}
}

// statelessLessor returns the TTL as the lease ID, as kshard does in effect.
type statelessLessor struct{ clientv3.Lease }

func (statelessLessor) Grant(_ context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error) {
	return &clientv3.LeaseGrantResponse{ID: clientv3.LeaseID(seconds)}, nil
}
