package compare

import (
	"cmp"
	"context"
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
	measureList     = flag.String("measures", "idle,peak,latency,curve,reads,writes,fan-out", "measures to take")
	extraMeasures   = flag.String("extra-system-measures", "", "measures of the systems other than etcd and kshard; empty is -measures")
	serverCPUs      = flag.String("server-cpus", "0-7", "CPUs of all server processes, as for taskset -c; a space-separated list gives each system its own, and loads them concurrently")
	objectCount     = flag.Int("objects", 1_000_000, "number of objects")
	valueSize       = flag.Int("value-size", 0, "size of every value in bytes; 0 is the reference distribution")
	repeatCount     = flag.Int("repeats", 3, "number of times that the systems take turns")
	warmup          = flag.Duration("warmup", 5*time.Second, "load before each measured window")
	duration        = flag.Duration("duration", 20*time.Second, "length of each measured window")
	etcdRate        = flag.Float64("etcd-rate", 7_000, "operations/s at which the search starts for etcd")
	kshardRate      = flag.Float64("kshard-rate", 60_000, "operations/s at which the search starts for kshard")
	startRates      = flag.String("start-rates", "", "space-separated NAME=RATE that override -etcd-rate and -kshard-rate for single systems")
	latencyRate     = flag.Float64("latency-rate", 0, "operations/s of the latency, restart and memory measures; 0 is the last peak of etcd, or else -etcd-rate")
	fanOutWriteRate = flag.Float64("fan-out-write-rate", 15_000, "writes/s of the fan-out measure for kshard")
	concurrency     = flag.Int("concurrency", 2048, "closed-loop clients of the reads and writes measures")
)

// BenchmarkComparison loads each system once, lets the systems take turns, and prints every result.
func BenchmarkComparison(b *testing.B) {
	var systems []*system
	for index, specification := range strings.Split(*systemList, ",") {
		s := startSystem(b, index, specification)
		require.Subset(b, slices.Collect(maps.Keys(measures)), s.listMeasures(), "measures of %s", s.name)
		systems = append(systems, s)
	}
	for _, s := range systems {
		s.peers = systems
	}
	loadSystems(b, systems)
	results := map[string]map[*system][]string{}
	turnCount := *repeatCount * len(systems)
	for range *repeatCount {
		for _, s := range systems {
			for _, name := range s.listMeasures() {
				for figure, value := range measures[name](s, b) {
					if results[figure] == nil {
						results[figure] = map[*system][]string{}
					}
					results[figure][s] = append(results[figure][s], formatValue(value))
				}
			}
			if turnCount--; turnCount > 0 {
				s.waitUntilIdle(b)
			}
		}
	}
	var table strings.Builder
	table.WriteString("figure")
	for _, s := range systems {
		table.WriteString("\t" + s.name)
	}
	table.WriteString("\n")
	for _, figure := range slices.Sorted(maps.Keys(results)) {
		table.WriteString(figure)
		for _, s := range systems {
			table.WriteString("\t" + cmp.Or(strings.Join(results[figure][s], "; "), "-"))
		}
		table.WriteString("\n")
	}
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprint(writer, table.String())
	require.NoError(b, err)
	require.NoError(b, writer.Flush())
}

func (s *system) listMeasures() []string {
	if s.name == "etcd" || s.name == "kshard" {
		return strings.Split(*measureList, ",")
	}
	return strings.Split(cmp.Or(*extraMeasures, *measureList), ",")
}

// loadSystems creates the objects in every system, and waits for their background work to end.
func loadSystems(b *testing.B, systems []*system) {
	if *objectCount > 0 {
		runConcurrently(b, len(systems), len(strings.Fields(*serverCPUs)), func(index int) error { return systems[index].loadObjects(b.Context()) })
	}
	for _, s := range systems {
		s.waitUntilIdle(b)
	}
}

func (s *system) loadObjects(ctx context.Context) error {
	config := s.newConfig()
	config.LoadConcurrency, config.ClientsPerServer = min(*concurrency, 1024), 2
	report, err := workload.Load(ctx, config)
	if err != nil {
		return fmt.Errorf("load %s: %w", s.name, err)
	}
	fmt.Printf("loaded %s in %.0f s\n", s.name, report.Seconds)
	return nil
}

func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.2f", value)
}
