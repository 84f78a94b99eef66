package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestRefusalOfAnOverloadedShardIsEtcdsAndCoversOnlyItsFlow(t *testing.T) {
	f := startFixture(t, Options{})
	f.runOnLoop(func() { f.store.writeStatus = wire.StatusOverloaded })
	require.Equal(t, rpctypes.ErrTooManyRequests, getError(f.client.Put(f.ctx, podKey, "value")))
	require.Positive(t, f.refusedFlows.expiry.Load())
	f.runOnLoop(func() { f.store.writeStatus = wire.StatusOK })
	require.NoError(t, getError(f.client.Get(f.ctx, podKey)))
	f.putKey(t, podPrefix+"other/web", "value")
}

func TestRefusedFlowExpiresAfterTheNextEpoch(t *testing.T) {
	var flows refusedFlows
	const hash, now = 1 << 50, 100 * refusalEpoch
	require.True(t, flows.isEmpty(now))
	flows.recordRefusal(hash, now)
	for epochCount, isRefused := range []bool{true, true, false} {
		later := now + time.Duration(epochCount)*refusalEpoch
		require.Equal(t, isRefused, flows.isRefused(hash, later), fmt.Sprint("epochCount ", epochCount))
		require.Equal(t, isRefused, !flows.isEmpty(later))
		require.False(t, flows.isRefused(hash+uint64(len(flows.records)), later))
	}
}
