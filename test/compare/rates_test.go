package compare

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// rateStep is the factor between the rates that the search tries.
const rateStep = 1.15

var curveFactors = flag.String("curve", "0.25,0.5,0.75,1,1.15,1.3", "rates of the curve measure, as multiples of each system's peak rate")

// searchPeakRate steps from peakRate until the SLO verdict changes, sets peakRate to the highest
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

// printCurve runs the reference mix at multiples of peakRate.
func (s *system) printCurve(b *testing.B) {
	for text := range strings.SplitSeq(*curveFactors, ",") {
		factor, err := strconv.ParseFloat(text, 64)
		require.NoError(b, err, "-curve")
		s.runReferenceMix(b, factor*s.peakRate)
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
