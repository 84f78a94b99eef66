package isolation

import (
	"context"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

var (
	serverCPUs  = flag.String("server-cpus", "0", "CPUs of the cluster; the load generator needs ten times as many others")
	firstRate   = flag.Float64("first-rate", 20_000, "operations per second at which the search for the peak starts")
	maxInFlight = flag.Int("max-in-flight", 200_000, "most open requests of the load generator; 80 API servers admit 48,000 by default")
)

const (
	overloadFactor = 5
	// Latency is normal once probes have met the SLO of a write for normalDuration.
	normalLatency, normalDuration = 50 * time.Millisecond, 500 * time.Millisecond
)

// runAtRate offers the reference mix at rate operations per second, and returns the rate of those that succeed.
func runAtRate(b *testing.B, config workload.Config, rate float64, duration time.Duration) (float64, *workload.Report) {
	config.WriteRate = rate * workload.ReferenceWriteRate / (workload.ReferenceReadRate + workload.ReferenceWriteRate)
	config.ReadRate, config.Warmup, config.Duration = rate-config.WriteRate, 2*time.Second, duration
	report, err := workload.Run(harness.NewContext(b), config)
	require.NoError(b, err)
	require.NoError(b, report.Verify())
	// The timeline counts by end time. A count by start time would include the backlog that ends after the window.
	rates := map[string]float64{}
	for _, entry := range report.Timeline {
		if elapsed := time.Duration(entry.Second)*time.Second - config.Warmup; elapsed >= 0 && elapsed < duration {
			rates[entry.Operation] += float64(entry.SuccessCount) / duration.Seconds()
		}
	}
	refusedCount, unsentCount := countErrors(report, "too many requests$"), countErrors(report, "not sent")
	b.Logf("offered %.0f/s: %.0f reads/s, %.0f writes/s, %.0f lists/s; %d refused, %d not sent, %d other errors", rate,
		rates[workload.Read], rates[workload.Write], rates[workload.List], refusedCount, unsentCount, countErrors(report, "")-refusedCount-unsentCount)
	return rates[workload.Read] + rates[workload.Write], report
}

func countErrors(report *workload.Report, pattern string) (errorCount int64) {
	for message, count := range report.Errors {
		if regexp.MustCompile(pattern).MatchString(message) {
			errorCount += count
		}
	}
	return errorCount
}

// probeWrites returns the end times of its writes that fail or exceed normalLatency.
func probeWrites(ctx context.Context, client pb.KVClient) (slowTimes []time.Time) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		startTime := time.Now()
		_, err := client.Put(ctx, &pb.PutRequest{Key: []byte("/registry/probes/default/probe"), Value: smallValue})
		if ctx.Err() != nil {
			return slowTimes
		}
		if err != nil || time.Since(startTime) > normalLatency {
			slowTimes = append(slowTimes, time.Now())
		}
	}
}

// BenchmarkOverload raises an open-loop load to twice the highest goodput, and then offers overloadFactor
// times that peak.
func BenchmarkOverload(b *testing.B) {
	cluster := harness.StartCluster(b, harness.ClusterOptions{
		ShardCount: 1, GatewayCount: 1, Flags: []string{"--balancer=false", fmt.Sprintf("--memory-limit=%dMiB", *memoryLimitMiB)},
		Launcher: []string{"taskset", "-c", *serverCPUs},
	})
	config := workload.NewConfig(0.01)
	config.Endpoints, config.APIServerCount, config.WatchCount = cluster.Endpoints, 8, 0
	config.MaxInFlight = *maxInFlight
	_, err := workload.Load(harness.NewContext(b), config)
	require.NoError(b, err)
	peak := 0.0
	for rate := *firstRate; rate <= max(2*peak, *firstRate); rate *= 1.3 {
		goodput, _ := runAtRate(b, config, rate, 3*time.Second)
		peak = max(peak, goodput)
	}

	ctx, stopProbe := context.WithCancel(b.Context())
	client, slowTimes := pb.NewKVClient(harness.DialWithStaticWindows(b, cluster.Endpoints[0])), make(chan []time.Time)
	go func() { slowTimes <- probeWrites(ctx, client) }()
	goodput, report := runAtRate(b, config, overloadFactor*peak, 10*time.Second)
	stopProbe()
	endTime := report.StartTime.Add(time.Duration((report.WarmupSeconds + report.MeasuredSeconds) * float64(time.Second)))
	recoveryTime := endTime
	for _, slowTime := range <-slowTimes {
		if slowTime.After(recoveryTime) && (recoveryTime.Equal(endTime) || slowTime.Sub(recoveryTime) < normalDuration) {
			recoveryTime = slowTime
		}
	}
	// The probe has its own connection, so it does not wait for a backlog in those of the load.
	lastSecond := slices.MaxFunc(report.Timeline, func(first, second workload.TimelineEntry) int { return first.Second - second.Second }).Second
	b.ReportMetric(float64(lastSecond+1)-report.WarmupSeconds-report.MeasuredSeconds, "max-backlog-s")
	b.ReportMetric(peak, "peak-ops/s")
	b.ReportMetric(100*goodput/peak, "goodput-%")
	b.ReportMetric(recoveryTime.Sub(endTime).Seconds(), "recovery-s")
}
