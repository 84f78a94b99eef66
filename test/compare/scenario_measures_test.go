package compare

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// measureHotKey lets ten clients update one key, so that about 90% of the writes conflict.
func (s *system) measureHotKey(b *testing.B) figures {
	config := s.newSaturationConfig()
	config.HotKeyWriters = 10
	report := s.runTrial(b, "hot key", config)
	result := getTailLatencies("hot ", report, workload.Write)
	result["hot commits/s"] = report.Operations[workload.Write].Rate - float64(report.ConflictCount)/report.MeasuredSeconds
	return result
}

// measureChurn lets eight clients empty and refill namespaces, one request at a time each.
func (s *system) measureChurn(b *testing.B) figures {
	config := s.newConfig()
	config.ChurnWorkers = 8
	report := s.runTrial(b, "churn", config)
	result := getTailLatencies("churn ", report, workload.Write)
	result["churn writes/s"] = report.Operations[workload.Write].Rate
	return result
}

// measureExpiry lets 50,000 keys expire at once, in leases of 1,000 keys as kube-apiserver makes them.
// It reports when the last deletion reached a watch, and the slowest write to a neighboring key.
func (s *system) measureExpiry(b *testing.B) figures {
	const leaseCount, keysPerLease, ttlSeconds, prefix = 50, 1000, 12, "/expiry/events/"
	client, ctx, value := s.newClient(b, s.endpoints), harness.NewContext(b), strings.Repeat("event ", 100)
	var leases []clientv3.LeaseID
	for range leaseCount {
		lease, err := client.Grant(ctx, ttlSeconds)
		require.NoError(b, err)
		leases = append(leases, lease.ID)
	}
	deadline := time.Now().Add(ttlSeconds * time.Second)
	runConcurrently(b, leaseCount*keysPerLease, 512, func(index int) error {
		_, err := client.Put(ctx, fmt.Sprint(prefix, index), value, clientv3.WithLease(leases[index/keysPerLease]))
		return err
	})
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := client.Watch(watchContext, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
	var writer errgroup.Group
	var slowestWrite float64
	writer.Go(func() (err error) {
		for err == nil && watchContext.Err() == nil {
			slowestWrite = max(slowestWrite, measureSeconds(func() { _, err = client.Put(ctx, "/expiry/neighbor", value) }))
			time.Sleep(5 * time.Millisecond)
		}
		return err
	})
	for deletionCount := 0; deletionCount < leaseCount*keysPerLease; {
		response, isOpen := <-responses
		require.True(b, isOpen, "the watch ended after %d deletions", deletionCount)
		require.NoError(b, response.Err())
		deletionCount += len(response.Events)
	}
	delay := time.Since(deadline)
	cancel()
	require.NoError(b, writer.Wait())
	return figures{"expiry delay s": delay.Seconds(), "expiry slowest write ms": 1000 * slowestWrite}
}

// runConcurrently calls action for each index below count, with at most limit calls at a time.
func runConcurrently(b *testing.B, count, limit int, action func(index int) error) {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return action(index) })
	}
	require.NoError(b, group.Wait())
}
