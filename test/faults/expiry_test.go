//go:build linux

package faults

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// Leaders change more often than the TTL until the last key is gone. If an election renewed TTLs,
// no key would expire.
func TestMassExpiryDuringElectionsAndAMove(t *testing.T) {
	const prefix = "/expiry/events/"
	keyCount, ttl := selectSize(20_000, 1_000_000), selectSize(5*time.Second, 90*time.Second)
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, memoryLimit: "2GiB"})
	config := c.newLoadConfig()
	config.CompactInterval = 0 // The watch below must be able to lag.

	// Times are offsets from startTime. A key's TTL starts between its send and its acknowledgement.
	startTime := time.Now()
	sendTimes, acknowledgementTimes, deleteTimes := make([]time.Duration, keyCount), make([]time.Duration, keyCount), make([]time.Duration, keyCount)
	var deleteCount atomic.Int64
	watch := c.openWatch(prefix, c.getRevision()+1)
	var lastRevision int64
	stopWatch := startLoop(t, func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case response, isOpen := <-watch.responses:
			if !isOpen || response.Err() != nil {
				t.Errorf("the watch ended: %v", response.Err())
				<-ctx.Done()
			}
			for _, event := range response.Events {
				index, _ := strconv.Atoi(string(event.Kv.Key[strings.LastIndexByte(string(event.Kv.Key), '-')+1:]))
				if event.Kv.ModRevision <= lastRevision || deleteTimes[index] != 0 || (event.Type == clientv3.EventTypeDelete) != (event.PrevKv != nil) {
					t.Errorf("unexpected event after revision %d: %v", lastRevision, event)
				}
				if lastRevision = event.Kv.ModRevision; event.Type == clientv3.EventTypeDelete {
					deleteTimes[index] = time.Since(startTime)
					deleteCount.Add(1)
				}
			}
		}
	})

	electionCount := 0
	report := c.runUnderLoad(config, func() {
		lease, err := c.client.Grant(harness.NewContext(t), int64(ttl/time.Second))
		require.NoError(t, err)
		require.NoError(t, runConcurrently(keyCount, selectSize(64, 512), func(ctx context.Context, index int) error {
			sendTimes[index] = time.Since(startTime)
			_, err := c.client.Put(ctx, fmt.Sprintf("%sns-%d/event-%d", prefix, index%100, index), "value", clientv3.WithLease(lease.ID))
			acknowledgementTimes[index] = time.Since(startTime)
			return err
		}))
		isMoved := false
		for deadline := time.Now().Add(ttl + selectSize(harness.Timeout, 3*harness.Timeout)); deleteCount.Load() < int64(keyCount); electionCount++ {
			require.True(t, time.Now().Before(deadline), "only %d of %d keys have expired", deleteCount.Load(), keyCount)
			if !isMoved && deleteCount.Load() > 0 {
				_, err := requestMove(harness.NewContext(t), c.adminClient, prefix, 2)
				require.NoError(t, err)
				isMoved = true
			}
			c.restartLeader(findOwner(c.waitUntilHealthy(), prefix))
			time.Sleep(ttl / 15)
		}
		c.movePrefix(prefix, 2)
	})
	stopWatch()
	requireNoClientError(t, report)
	require.Zero(t, c.getRange(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count)
	var lateness metrics.Histogram
	for index := range keyCount {
		require.GreaterOrEqual(t, deleteTimes[index]-sendTimes[index], ttl, "key %d expired early", index)
		lateness.Record(max(0, deleteTimes[index]-acknowledgementTimes[index]-ttl))
	}
	t.Logf("%d keys written in %v; %d elections; lateness of the deletes in ms: %+v; p99 of other writes: %.1f ms", keyCount,
		acknowledgementTimes[keyCount-1]-sendTimes[0], electionCount, lateness.Summarize(), report.Operations[workload.Write].P99)
}
