package frontend

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	backlogCallCount = 3 * maxStartedCount / 2
	// maxStartedCount includes the call that exceeds maxStartedBytes.
	maxStartedCount = maxStartedBytes/callOverheadBytes + 1
)

// startBlockedFixture returns a fixture whose loop runs nothing until resumeLoop.
func startBlockedFixture(t *testing.T) (f *fixture, resumeLoop func()) {
	f = startFixture(t, Options{Memory: flowcontrol.NewBudget(8 << 30)})
	f.putKey(t, podKey, "value")
	isBlocked, resume := make(chan struct{}), make(chan struct{})
	f.dependencies.Driver.Post(func() { close(isBlocked); <-resume })
	<-isBlocked
	resumeLoop = sync.OnceFunc(func() { close(resume) })
	t.Cleanup(resumeLoop)
	return f, resumeLoop
}

// waitUntilRead requires that the workers take callCount calls from their sockets.
func (f *fixture) waitUntilRead(t *testing.T, callCount int, key string) {
	cost := getRequestCost(len(key) + 2)
	require.Eventually(t, func() bool { return f.pending.root.GetUsed()+f.postedBytes.Load() >= int64(callCount)*cost }, testTimeout, time.Millisecond)
}

func TestCallOfAnotherNamespaceOvertakesTheBacklogOfItsConnection(t *testing.T) {
	const floodKey, otherKey = deadPrefix + "flood/a", deadPrefix + "other/a"
	f, resumeLoop := startBlockedFixture(t)
	var group sync.WaitGroup
	for range backlogCallCount {
		group.Go(func() { assert.NoError(t, getError(f.client.Get(f.ctx, floodKey))) })
	}
	f.waitUntilRead(t, backlogCallCount, floodKey)
	group.Go(func() { assert.NoError(t, getError(f.client.Get(f.ctx, otherKey))) })
	f.waitUntilRead(t, backlogCallCount+1, floodKey)
	resumeLoop()
	f.waitUntil(t, func() bool { return len(f.store.heldKeys) == backlogCallCount+1 })
	assert.LessOrEqual(t, slices.Index(f.store.heldKeys, otherKey), maxStartedCount+1)
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
}

func TestCancelledCallLeavesTheQueue(t *testing.T) {
	const key = deadPrefix + "flood/a"
	f, resumeLoop := startBlockedFixture(t)
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	for range backlogCallCount {
		group.Go(func() { assert.Error(t, getError(f.client.Get(ctx, key))) })
	}
	f.waitUntilRead(t, backlogCallCount, key)
	cancel()
	group.Wait()
	// This call follows the cancellations in the socket, and the cancelled calls in their flow.
	group.Go(func() { assert.NoError(t, getError(f.client.Get(f.ctx, deadPrefix+"flood/b"))) })
	f.waitUntilRead(t, backlogCallCount+1, key)
	resumeLoop()
	f.waitUntil(t, func() bool { return slices.Contains(f.store.heldKeys, deadPrefix+"flood/b") })
	assert.LessOrEqual(t, len(f.store.heldKeys), maxStartedCount+1)
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
}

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
