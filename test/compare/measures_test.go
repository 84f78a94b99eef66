package compare

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// figures maps the name of a result to its value.
type figures map[string]float64

var measures = map[string]func(*system, *testing.B) figures{
	"hot-key":    (*system).measureHotKey,
	"churn":      (*system).measureChurn,
	"expiry":     (*system).measureExpiry,
	"restart":    (*system).measureRestart,
	"memory":     (*system).measureMemory,
	"commands":   (*system).measureCommands,
	"kubernetes": (*system).measureKubernetes,
	"peak": func(s *system, b *testing.B) figures {
		report := s.searchPeakRate(b)
		return figures{"operations/s within the SLO": s.peakRate, "cores at that rate": report.ServerCores}
	},
	"latency": func(s *system, b *testing.B) figures {
		report := s.runReferenceMix(b, *latencyRate)
		result := getTailLatencies("", report, workload.Read, workload.Write, workload.WriteToWatcher)
		result["cores at the fixed rate"] = report.ServerCores
		return result
	},
	"curve": func(s *system, b *testing.B) figures {
		s.printCurve(b)
		return nil
	},
	"idle": func(s *system, b *testing.B) figures {
		report := s.runReferenceMix(b, 140)
		result := figures{}
		for _, operation := range []string{workload.Read, workload.Write, workload.WriteToWatcher} {
			result["idle "+operation+" p50 ms"] = report.Operations[operation].P50
		}
		return result
	},
	"writes": func(s *system, b *testing.B) figures {
		config := s.newSaturationConfig()
		config.WriteConcurrency = *concurrency
		return s.measureRatePerCore(b, workload.Write, config)
	},
	"reads": func(s *system, b *testing.B) figures {
		config := s.newSaturationConfig()
		config.ReadConcurrency = *concurrency
		return s.measureRatePerCore(b, workload.Read, config)
	},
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
		result[prefix+operation+" p99 ms"] = report.Operations[operation].P99
		result[prefix+operation+" p99.9 ms"] = report.Operations[operation].P999
	}
	return result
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
	startTime := time.Now()
	report, err := workload.Run(b.Context(), config)
	require.NoError(b, err)
	require.NoError(b, report.Verify(), "%s\n%s", s.name, report)
	operations := report.Operations
	fmt.Printf("trial %s %s: p99 %.1f/%.1f/%.1f ms, %.2f cores, lag %.1f ms, SLO %t, %.0f s\n", s.name, label,
		operations[workload.Read].P99, operations[workload.Write].P99, operations[workload.WriteToWatcher].P99,
		report.ServerCores, report.SchedulingLag.P99, report.SLOMet, time.Since(startTime).Seconds())
	return report
}
