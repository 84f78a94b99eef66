//go:build linux

package faults

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/underload"
)

const (
	podsPrefix   = "/registry/pods/"
	eventsPrefix = "/registry/events/"
)

// newLoadConfig returns the reference mix at a low rate, with frequent compaction and expiry.
func (c *testCluster) newLoadConfig() workload.Config {
	config := workload.NewConfig(0.0005)
	config.Endpoints, config.Seed, config.StrictRevisions = c.endpoints, getSeed(c.t), true
	config.Dataset.NamespaceCount, config.Dataset.ValueSize = 100, 1000
	config.ReadRate, config.WriteRate, config.ListFraction, config.PageSize, config.RaceFraction = 1500, 600, 0.02, 50, 0.05
	config.ClientsPerServer, config.WatchCount, config.ProgressInterval = 2, 300, time.Second
	config.Warmup, config.Duration, config.DrainTimeout = 0, 2*time.Hour, harness.Timeout
	config.EventTTL, config.CompactInterval, config.CountInterval = 3*time.Second, 2*time.Second, 10*time.Second
	return config
}

func (c *testCluster) loadObjects(config workload.Config) {
	_, err := workload.Load(harness.NewContext(c.t), config)
	require.NoError(c.t, err)
}

// runUnderLoad creates the objects and calls action under load. It requires that every answer was
// correct, and that enough requests succeeded for that to be evidence.
func (c *testCluster) runUnderLoad(config workload.Config, action func()) *workload.Report {
	t := c.t
	t.Helper()
	c.loadObjects(config)
	report := underload.RunAction(t, config, func() {
		time.Sleep(500 * time.Millisecond)
		action()
		time.Sleep(500 * time.Millisecond)
	})
	require.Greater(t, report.Operations[workload.Read].Rate, config.ReadRate/2, "too little traffic: successful reads per second")
	require.Greater(t, report.Operations[workload.Write].Rate, config.WriteRate/2, "too little traffic: successful writes per second")
	require.Positive(t, report.Watches.DeliveryRate, "too little traffic: watch deliveries per second")
	require.Positive(t, report.Check.ClaimCount, "too little traffic: checked pages, counts and watch intervals")
	return report
}

func requireNoClientError(t testing.TB, report *workload.Report) {
	t.Helper()
	for name, operation := range report.Operations {
		require.Zero(t, operation.ErrorCount, "failed %s operations: %v", name, report.Errors)
	}
	require.Zero(t, report.UnknownWriteCount, "writes with an unknown outcome")
	requireNoExpiredWatch(t, report)
}

func requireNoExpiredWatch(t testing.TB, report *workload.Report) {
	t.Helper()
	require.Zero(t, report.Watches.ExpiredCount+report.Watches.CanceledCount+report.Watches.RelistCount, "%+v", report.Watches)
}

// newValue returns an incompressible value.
func newValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // It never fails.
	return string(value)
}

// retryRequest repeats request until it succeeds.
func retryRequest[Response any](t testing.TB, request func(context.Context) (Response, error)) (response Response) {
	t.Helper()
	harness.WaitUntil(t, "the request succeeds", func() (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		defer cancel()
		response, err = request(ctx)
		return err
	})
	return response
}

// putKey writes once, and returns the write's revision.
func (c *testCluster) putKey(key, value string) int64 {
	c.t.Helper()
	response, err := c.client.Put(harness.NewContext(c.t), key, value)
	require.NoError(c.t, err)
	return response.Header.Revision
}

func (c *testCluster) deleteKey(key string) int64 {
	c.t.Helper()
	response, err := c.client.Delete(harness.NewContext(c.t), key)
	require.NoError(c.t, err)
	require.EqualValues(c.t, 1, response.Deleted)
	return response.Header.Revision
}

func (c *testCluster) getRange(key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	c.t.Helper()
	return retryRequest(c.t, func(ctx context.Context) (*clientv3.GetResponse, error) { return c.client.Get(ctx, key, options...) })
}

func (c *testCluster) getRevision() int64 { return c.getRange("/registry/pods").Header.Revision }

func (c *testCluster) compactHistory(revision int64) {
	c.t.Helper()
	_, err := c.client.Compact(harness.NewContext(c.t), revision)
	require.NoError(c.t, err)
}

// runConcurrently calls request for each index in [0, count), at most concurrency at a time.
func runConcurrently(count, concurrency int, request func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, harness.Timeout)
			defer cancel()
			return request(ctx, index)
		})
	}
	return group.Wait()
}

// startLoop calls step on another goroutine until the returned function is called or the test ends.
func startLoop(t testing.TB, step func(ctx context.Context)) (stopLoop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for ctx.Err() == nil {
			step(ctx)
		}
	}()
	stopLoop = func() { cancel(); <-finished }
	t.Cleanup(stopLoop)
	return stopLoop
}
