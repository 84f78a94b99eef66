package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// runWithFault simulates seed with one injector that repeats inject. A run ends only after
// minFaultCount injections have found something to act on.
func runWithFault(t *testing.T, seed uint64, adjust func(*scenario), inject func(*simulation, *eventloop.Task) bool) *Result {
	t.Helper()
	selected := drawScenario(seed)
	selected.faults, selected.injectorCount = []fault{{name: "under test", inject: inject}}, 1
	adjust(&selected)
	result := runScenario(Options{Seed: seed}, selected, (*simulation).runWorkload)
	requireNoViolations(t, result)
	require.GreaterOrEqual(t, result.Counts["fault: under test"], minFaultCount)
	return result
}

func TestFailureOfEachPartyAtEachMoveStep(t *testing.T) {
	faults := listMoveFaults()
	stride := len(faults) / int(scaleSeedCount(uint64(len(faults))))
	for index := 0; index < len(faults); index += stride {
		t.Run(faults[index].String(), func(t *testing.T) {
			t.Parallel()
			runWithFault(t, uint64(index), func(*scenario) {}, func(s *simulation, task *eventloop.Task) bool {
				return injectMoveFault(s, task, faults[index])
			})
		})
	}
}

func TestLossOfDestinationBeforeDecision(t *testing.T) {
	for seed := range scaleSeedCount(5) {
		result := runWithFault(t, seed, func(selected *scenario) {
			selected.storageNodeCount, selected.shardCount, selected.replicaCount, selected.coordinatorsHaveStorage = 9, 2, 3, false
			selected.changesShards = false
		}, injectLostDestination)
		require.Positive(t, result.Counts["log: aborting a move"])
	}
}
