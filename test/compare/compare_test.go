package compare

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

var (
	systemList      = flag.String("systems", "etcd,etcd-split,kshard", "systems to compare; NAME=PATH is another kshard binary")
	measureList     = flag.String("measures", "idle,peak,latency,reads,writes,fan-out", "measures to take")
	serverCPUs      = flag.String("server-cpus", "0-7", "CPUs of all server processes, as for taskset -c")
	objectCount     = flag.Int("objects", 1_000_000, "number of objects")
	valueSize       = flag.Int("value-size", 0, "size of every value in bytes; 0 is the reference distribution")
	repeatCount     = flag.Int("repeats", 3, "number of times that the systems take turns")
	warmup          = flag.Duration("warmup", 5*time.Second, "load before each measured window")
	duration        = flag.Duration("duration", 20*time.Second, "length of each measured window")
	etcdRate        = flag.Float64("etcd-rate", 7_000, "operations/s at which the search starts for etcd")
	kshardRate      = flag.Float64("kshard-rate", 60_000, "operations/s at which the search starts for kshard")
	latencyRate     = flag.Float64("latency-rate", 7_000, "operations/s of the latency measure")
	fanOutWriteRate = flag.Float64("fan-out-write-rate", 15_000, "writes/s of the fan-out measure for kshard")
	concurrency     = flag.Int("concurrency", 2048, "closed-loop clients of the reads and writes measures")
)

// BenchmarkComparison loads each system once, lets the systems take turns, and prints every result.
func BenchmarkComparison(b *testing.B) {
	var systems []*system
	for specification := range strings.SplitSeq(*systemList, ",") {
		s := startSystem(b, specification)
		if *objectCount > 0 {
			s.loadObjects(b)
		}
		s.waitUntilIdle(b)
		systems = append(systems, s)
	}
	results := map[string]map[*system][]string{}
	for range *repeatCount {
		for _, s := range systems {
			for name := range strings.SplitSeq(*measureList, ",") {
				require.Contains(b, measures, name)
				for figure, value := range measures[name](s, b) {
					if results[figure] == nil {
						results[figure] = map[*system][]string{}
					}
					results[figure][s] = append(results[figure][s], formatValue(value))
				}
			}
			s.waitUntilIdle(b)
		}
	}
	var table strings.Builder
	for _, figure := range slices.Sorted(maps.Keys(results)) {
		table.WriteString(figure)
		for _, s := range systems {
			fmt.Fprintf(&table, "\t%s %s", s.name, strings.Join(results[figure][s], " "))
		}
		table.WriteString("\n")
	}
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprint(writer, table.String())
	require.NoError(b, err)
	require.NoError(b, writer.Flush())
}

func (s *system) loadObjects(b *testing.B) {
	config := s.newConfig()
	config.LoadConcurrency, config.ClientsPerServer = min(*concurrency, 1024), 2
	report, err := workload.Load(b.Context(), config)
	require.NoError(b, err)
	fmt.Printf("loaded %s in %.0f s\n", s.name, report.Seconds)
}

func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.2f", value)
}
