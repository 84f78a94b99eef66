package compare

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// rateStep is the factor between the rates that the search tries.
const rateStep = 1.15

var curveRates = flag.String("curve", "20000,40000,60000", "operations/s of the curve measure, which skips those at or above a system's peak")

// searchPeakRate steps from peakRate until the SLO result changes, sets peakRate to the highest
// rate that met the SLO, and returns that trial.
func (s *system) searchPeakRate(b *testing.B) *workload.Report {
	clear(s.missCounts)
	report := s.runReferenceMix(b, s.peakRate)
	for !report.SLOMet {
		s.peakRate /= rateStep
		require.Greater(b, s.peakRate, 500.0, "%s meets the SLO at no rate", s.name)
		report = s.runReferenceMix(b, s.peakRate)
	}
	for {
		// The search ends only at a rate that has missed twice, so one disturbed trial cannot end it.
		rate := s.peakRate * rateStep
		if s.missCounts[getRateKey(rate)] >= 2 {
			return report
		}
		if next := s.runReferenceMix(b, rate); next.SLOMet {
			report, s.peakRate = next, rate
		}
	}
}

// getRateKey rounds away the floating-point error of repeated steps.
func getRateKey(rate float64) string { return fmt.Sprintf("%.4g", rate) }

// getLatencyRate returns the rate at which all systems are compared.
func (s *system) getLatencyRate() float64 {
	index := slices.IndexFunc(s.peers, func(peer *system) bool { return peer.name == "etcd" })
	if *latencyRate > 0 || index < 0 {
		return cmp.Or(*latencyRate, *etcdRate)
	}
	return s.peers[index].peakRate
}

// printCurve fills the gap in the plot between etcd's rates and peakRate.
func (s *system) printCurve(b *testing.B) {
	for text := range strings.SplitSeq(*curveRates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		require.NoError(b, err, "-curve")
		if rate < s.peakRate {
			s.runReferenceMix(b, rate)
		}
	}
}

// newMixConfig returns the reference mix at rate operations per second, six reads to one write.
func (s *system) newMixConfig(rate float64) workload.Config {
	config := s.newConfig()
	config.ReadRate, config.WriteRate = rate*6/7, rate/7
	return config
}

// runReferenceMix applies rate operations per second and prints a CSV row for ../plot:
// "point", system, rate, the p99 in ms of reads, writes and deliveries, and cores.
func (s *system) runReferenceMix(b *testing.B, rate float64) *workload.Report {
	report := s.runTrial(b, fmt.Sprintf("mix at %.0f/s", rate), s.newMixConfig(rate))
	operations := report.Operations
	fmt.Printf("point,%s,%.0f,%.1f,%.1f,%.1f,%.1f\n", s.name, rate, operations[workload.Read].P99,
		operations[workload.Write].P99, operations[workload.WriteToWatcher].P99, report.ServerCores)
	if !report.SLOMet {
		s.missCounts[getRateKey(rate)]++
		s.waitUntilIdle(b)
	}
	return report
}
