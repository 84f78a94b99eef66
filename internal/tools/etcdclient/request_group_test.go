package etcdclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestConcurrentWritesAreLimitedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		objects := slices.Repeat([]domain.KeyValue{{Value: make([]byte, maxInFlightBytes/4)}}, MaxRequestCount)
		require.NoError(t, NewLeaseGranter(Client{}).WriteObjects(t.Context(), objects, func(context.Context, *domain.KeyValue, clientv3.LeaseID) error {
			assert.LessOrEqual(t, requestCount.Add(1), int64(4))
			time.Sleep(time.Second)
			requestCount.Add(-1)
			return nil
		}))
	})
}
