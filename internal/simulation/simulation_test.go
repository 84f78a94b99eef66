package simulation

import (
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// scaleSeedCount reduces count for the race detector, which makes a seed about ten times slower.
func scaleSeedCount(count uint64) uint64 {
	if isRaceEnabled || testing.Short() {
		return max(count/10, 1)
	}
	return count
}

func requireNoViolations(t *testing.T, result *Result) {
	t.Helper()
	require.Empty(t, result.FormatViolations())
}

func TestSeeds(t *testing.T) {
	counts := map[string]int{}
	RunSeeds(Options{Seed: 1}, scaleSeedCount(300), runtime.GOMAXPROCS(0), func(result *Result) bool {
		for name, count := range result.Counts {
			counts[name] += count
		}
		return assert.Empty(t, result.FormatViolations(), "replay it: go run ./cmd/kshard-sim replay --seed %d", result.Seed)
	})
	expected := []string{
		"answer: conflict", "answer: progress", "answer: compacted", "answer: expired watch", "moves cancelled",
		"log: moved a span", "log: fetched snapshot", "log: deleted replica", "log: sequencer epoch opened",
		"admin: status", "admin: split", "admin: shard.add", "admin: shard.remove", "admin goals reached",
	}
	for _, name := range expected {
		assert.Positive(t, counts[name], "count of %q", name)
	}
}

// Some faults need a certain topology, so a seed may pass without them.
func TestEachFaultOccurs(t *testing.T) {
	if isRaceEnabled {
		t.Skip("TestSeeds covers the same code with the race detector")
	}
	const maxSeedCount = 50
	for _, name := range ListFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasOccurred := false
			for seed := uint64(1); seed <= maxSeedCount && !hasOccurred; seed++ {
				result := Run(Options{Seed: seed, Fault: name})
				requireNoViolations(t, result)
				hasOccurred = result.Counts["fault: "+name] > 0
			}
			require.True(t, hasOccurred)
		})
	}
}

func TestSeedDeterminesTrace(t *testing.T) {
	hashes := map[uint64]bool{}
	// A near-full disk compacts its databases, on Pebble's goroutines.
	for fault, seedCount := range map[string]uint64{"": 30, "near-full disks": 10} {
		RunSeeds(Options{Seed: 1001, Fault: fault}, scaleSeedCount(seedCount), runtime.GOMAXPROCS(0), func(result *Result) bool {
			assert.False(t, hashes[result.TraceHash], "seed %d repeats the trace of another seed", result.Seed)
			hashes[result.TraceHash] = true
			// Logging must not change the run, or a failure could not be inspected.
			return assert.Equal(t, result, Run(Options{Seed: result.Seed, Fault: fault, Log: io.Discard}))
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		require.Empty(b, Run(Options{Seed: seed}).FormatViolations())
	}
}
