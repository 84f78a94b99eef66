package frontend

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const floodCallCount = 1000

func TestLongKeyIsAbsentAndEndsNoOtherWatch(t *testing.T) {
	f := startFixture(t, Options{})
	longestKey := podKey + strings.Repeat("k", MaxKeyBytes-len(podKey))
	revision := f.putKey(t, longestKey, "value")
	other := f.client.Watch(f.ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.Len(t, (<-other).Events, 1)
	for _, excess := range []int{1, 2, 10_000, 1 << 20} {
		key := longestKey + strings.Repeat("k", excess/2+excess%2)
		for _, options := range [][]clientv3.OpOption{nil, {clientv3.WithPrefix()}, {clientv3.WithRev(revision)}} {
			response, err := f.client.Get(f.ctx, key, options...)
			require.NoError(t, err)
			require.Zero(t, response.Count)
			created := <-f.client.Watch(f.ctx, key, append(options, clientv3.WithCreatedNotify())...)
			require.NoError(t, created.Err())
			require.True(t, created.Created)
		}
		below, err := f.client.Get(f.ctx, podPrefix, clientv3.WithRange(key))
		require.NoError(t, err)
		require.EqualValues(t, 1, below.Count)
		deleted, err := f.client.Delete(f.ctx, key)
		require.NoError(t, err)
		require.Zero(t, deleted.Deleted)
	}
	select {
	case response := <-other:
		t.Fatalf("the other watch got %+v", response)
	default:
	}
}

func (f *fixture) answerHeldReads() {
	for _, done := range f.store.heldReads {
		done(&wire.ReadReply{Revision: 1})
	}
	f.store.heldReads = nil
}

func TestFloodInOneNamespaceLeavesMemoryForOthersOnItsConnection(t *testing.T) {
	const callCount = 1000
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(5 * callCount * callOverheadBytes)})
	results := make(chan error, callCount)
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { results <- getError(f.client.Get(f.ctx, deadPrefix+"flood/token")) })
	}
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(results) == callCount })
	assert.Equal(t, rpctypes.ErrTooManyRequests, <-results)
	f.putKey(t, deadPrefix+"flood/token", "value")
	group.Go(func() { assert.NoError(t, getError(f.client.Get(f.ctx, deadPrefix+"other/token"))) })
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(results) == callCount })
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
}

// readBesideFlood fills the quota of a namespace with reads of floodKeyCount keys, and returns the errors of readerCount
// concurrent reads of another key there.
func readBesideFlood(t *testing.T, floodKeyCount, readerCount int) (err error) {
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(floodCallCount * callOverheadBytes)})
	floodResults, otherResults := make(chan error, floodCallCount), make(chan error, readerCount)
	var group sync.WaitGroup
	for index := range floodCallCount {
		group.Go(func() {
			floodResults <- getError(f.client.Get(f.ctx, fmt.Sprint(deadPrefix, "shared/flood-", index%floodKeyCount)))
		})
	}
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(floodResults) == floodCallCount })
	assert.NotEmpty(t, floodResults, "refusals of the flood")
	for range readerCount {
		group.Go(func() { otherResults <- getError(f.client.Get(f.ctx, deadPrefix+"shared/other")) })
	}
	f.waitUntil(t, func() bool {
		return len(f.store.heldReads)+len(floodResults)+len(otherResults) == floodCallCount+readerCount
	})
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
	for range readerCount {
		err = errors.Join(err, <-otherResults)
	}
	return err
}

func TestFloodOfFewKeysLeavesMemoryForOtherKeysOfItsNamespace(t *testing.T) {
	for _, floodKeyCount := range []int{1, 20} {
		require.NoError(t, readBesideFlood(t, floodKeyCount, 1), "floodKeyCount %d", floodKeyCount)
	}
}

func TestFloodOfFewKeysLeavesMemoryForConcurrentReadsOfAnotherKey(t *testing.T) {
	for _, floodKeyCount := range []int{1, 5} {
		require.NoError(t, readBesideFlood(t, floodKeyCount, 4), "floodKeyCount %d", floodKeyCount)
	}
}

func TestFloodOfManyNamespacesIsCountedAndLeavesMemoryForAnother(t *testing.T) {
	const callCount, namespaceCount = 3000, 100
	refusedCount := 0
	f := startFixture(t, Options{
		Memory: flowcontrol.NewBudget(callCount * callOverheadBytes),
		ObserveCall: func(method, typeName string, code codes.Code, _ time.Duration) {
			if code == codes.ResourceExhausted && method == "Range" && deadPrefix == "/registry/"+typeName+"/" {
				refusedCount++
			}
		},
	})
	var group sync.WaitGroup
	for index := range callCount {
		group.Go(func() {
			assert.Contains(t, []error{nil, rpctypes.ErrTooManyRequests}, getError(f.client.Get(f.ctx, fmt.Sprint(deadPrefix, index%namespaceCount, "/token"))))
		})
	}
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+refusedCount == callCount && refusedCount > callCount/2 })
	group.Go(func() { assert.NoError(t, getError(f.client.Get(f.ctx, deadPrefix+"other/token"))) })
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+refusedCount == callCount+1 })
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
}

func TestLargeRequestsWaitAtTheirClient(t *testing.T) {
	const callCount = 50
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(64 << 20)})
	largeText, results := strings.Repeat("k", 1<<20), make(chan error, callCount)
	cancelledContext, cancel := context.WithCancel(f.ctx)
	var group, cancelledGroup sync.WaitGroup
	for range callCount {
		group.Go(func() { results <- getError(f.client.Get(f.ctx, deadPrefix+largeText)) })
		cancelledGroup.Go(func() { assert.Error(t, getError(f.client.Get(cancelledContext, deadPrefix+largeText))) })
	}
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+f.pending.waiting.GetLength() == 2*callCount })
	assert.Less(t, f.options.Memory.GetUsed(), int64(12<<20))
	f.putKey(t, podKey, largeText)
	f.putKey(t, deadPrefix+"small", "value")
	cancel()
	cancelledGroup.Wait()
	f.waitUntil(t, func() bool {
		f.answerHeldReads()
		return len(results) == callCount
	})
	for range callCount {
		assert.NoError(t, <-results)
	}
	group.Wait()
}

func TestFloodWithOneCallPerNamespaceLeavesMemoryForOtherConnectionsAndTypes(t *testing.T) {
	const callCount, otherCallCount = 20_000, 8
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(callCount * callOverheadBytes)})
	var charges []charge
	tryAdmitList := func(connection uint64, key string) bool {
		held := f.pending.tryAcquire(f.findFlow(&callOrigin{kindList, "List", key, connection}), key, callOverheadBytes)
		charges = append(charges, held)
		return held.cost > 0
	}
	f.runOnLoop(func() {
		for index := range callCount {
			tryAdmitList(1, fmt.Sprint("/registry/configmaps/n", index, "/"))
		}
		assert.False(t, tryAdmitList(1, "/registry/configmaps/other/"), "list of the flood")
		assert.Greater(t, f.pending.root.GetUsed(), f.pending.root.GetLimit()/2, "memory of the flood")
		for range otherCallCount {
			assert.True(t, tryAdmitList(2, "/registry/configmaps/other/"), "list of another connection")
			assert.True(t, tryAdmitList(1, "/registry/controllers/other/"), "list of another type")
		}
		for connection := range uint64(callCount) {
			tryAdmitList(connection, "/registry/configmaps/other/")
		}
		assert.Less(t, f.pending.root.GetUsed(), f.pending.root.GetLimit()*3/5, "memory of the pool")
		for index := range charges {
			f.pending.release(&charges[index])
		}
		assert.Empty(t, f.pending.usedBytes)
		assert.Empty(t, f.pending.groupCounts)
	})
}
