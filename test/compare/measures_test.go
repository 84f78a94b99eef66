package compare

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// figures maps the name of a result to its value.
type figures map[string]float64

var sloOperations = []string{workload.Read, workload.Write, workload.WriteToWatcher}

var measures = map[string]func(*system, *testing.B) figures{
	"hot-key":     (*system).measureHotKey,
	"large-value": (*system).measureLargeValueReaders,
	"churn":       (*system).measureChurn,
	"expiry":      (*system).measureExpiry,
	"restart":     (*system).measureRestart,
	"memory":      (*system).measureMemory,
	"commands":    (*system).measureCommands,
	"kubernetes":  (*system).measureKubernetes,
	"leader-kill": (*system).measureLeaderKill,
	"snapshot":    (*system).measureSnapshot,
	"compaction":  (*system).measureCompaction,
	"peak": func(s *system, b *testing.B) figures {
		report := s.searchPeakRate(b)
		return figures{"operations/s within the SLO": s.peakRate, "cores at that rate": report.ServerCores}
	},
	"latency": func(s *system, b *testing.B) figures {
		report := s.runReferenceMix(b, s.getLatencyRate())
		result := getTailLatencies("", report, sloOperations...)
		result["latency rate"], result["cores at the latency rate"] = s.getLatencyRate(), report.ServerCores
		return result
	},
	"curve": func(s *system, b *testing.B) figures {
		s.printCurve(b)
		return nil
	},
	"idle": func(s *system, b *testing.B) figures {
		report := s.runReferenceMix(b, 140)
		result := figures{}
		for _, operation := range sloOperations {
			result["idle "+operation+" p50 ms"] = report.Operations[operation].P50
		}
		return result
	},
	"writes": func(s *system, b *testing.B) figures {
		config := s.newSaturationConfig()
		config.WriteConcurrency = *concurrency
		return s.measureRatePerCore(b, workload.Write, config)
	},
	"reads": (*system).measureSaturatedReads,
	"fan-out": func(s *system, b *testing.B) figures {
		config := s.newConfig()
		config.FanOut, config.WriteRate = true, *etcdFanOutRate
		if s.isKshard() {
			config.WriteRate = *fanOutWriteRate
		}
		report := s.runTrial(b, "fan-out", config)
		return figures{"deliveries/s": report.Watches.DeliveryRate, "deliveries/s per core": report.Watches.DeliveryRate / report.ServerCores}
	},
}

func getTailLatencies(prefix string, report *workload.Report, operations ...string) figures {
	result := figures{}
	for _, operation := range operations {
		result.addTailLatencies(prefix+operation, report.Operations[operation].Latency)
	}
	return result
}

func (f figures) addTailLatencies(name string, latency metrics.Latency) {
	f[name+" p99 ms"], f[name+" p99.9 ms"] = latency.P99, latency.P999
}

func (s *system) measureSaturatedReads(b *testing.B) figures {
	config := s.newSaturationConfig()
	config.ReadConcurrency = *concurrency
	return s.measureRatePerCore(b, workload.Read, config)
}

func (s *system) newSaturationConfig() workload.Config {
	config := s.newConfig()
	config.WatchCount, config.CountInterval, config.RaceFraction, config.ClientsPerServer = 0, 0, 0, 2
	return config
}

func (s *system) measureRatePerCore(b *testing.B, operation string, config workload.Config) figures {
	report := s.runTrial(b, operation+"s", config)
	rate := report.Operations[operation].Rate
	return figures{operation + "s/s": rate, operation + "s/s per core": rate / report.ServerCores}
}

// runTrial fails the benchmark unless every answer was right.
func (s *system) runTrial(b *testing.B, label string, config workload.Config) *workload.Report {
	return s.runTrialWithAction(b, label, config, func(func()) {})
}

// runTrialWithAction calls action when the measured window starts. endWindow ends the window early.
func (s *system) runTrialWithAction(b *testing.B, label string, config workload.Config, action func(endWindow func())) *workload.Report {
	startTime, windowStarted, finished := time.Now(), make(chan struct{}), make(chan error, 1)
	ctx, endWindow := context.WithCancel(b.Context())
	defer endWindow()
	config.OnStart = func() { time.AfterFunc(config.Warmup, func() { close(windowStarted) }) }
	var report *workload.Report
	go func() {
		var err error
		report, err = workload.Run(ctx, config)
		finished <- err
	}()
	select {
	case <-windowStarted:
		action(endWindow)
		require.NoError(b, <-finished)
	case err := <-finished:
		b.Fatalf("trial %q of %s ended before its measured window: %v", label, s.name, err)
	}
	require.NoError(b, report.Verify(), "%s\n%s", s.name, report)
	operations := report.Operations
	fmt.Printf("trial %s %s: p99 %.1f/%.1f/%.1f ms, %.2f cores, lag %.1f ms, SLO %t, %.0f s\n", s.name, label,
		operations[workload.Read].P99, operations[workload.Write].P99, operations[workload.WriteToWatcher].P99,
		report.ServerCores, report.SchedulingLag.P99, report.SLOMet, time.Since(startTime).Seconds())
	return report
}
