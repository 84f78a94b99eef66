package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// injectCheckedCrashLoop makes the first crash loop of a run one that attracts replicas: two storage nodes lose
// theirs to repairs, and then run for almost their first penalty. Later crash loops are random.
func injectCheckedCrashLoop(s *simulation, task *eventloop.Task) bool {
	if s.result.Counts["crash cycles checked"] > 0 {
		return injectCrashLoop(s, task)
	}
	runCrashLoop(s, task, s.listMachines(cluster.RoleStorage)[:2], s.deadNodeTimeout*9/10, s.deadNodeTimeout+time.Second, true)
	return true
}

// Few random scenarios have enough shards and spare nodes for a replica to move to a node in a crash loop.
func TestCrashLoopsBesideSpareNodes(t *testing.T) {
	for _, seed := range []uint64{1, 3, 4, 5, 7, 9, 11}[:scaleSeedCount(7)] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			selected := drawScenario(seed)
			if selected.storageNodeCount == 0 {
				selected.coordinatorsHaveStorage = false // The target nodes would be a majority of the catalog, which could record no failure.
			}
			selected.storageNodeCount, selected.replicaCount, selected.shardCount, selected.deadNodeTimeout = 5, 3, 4, 2*time.Second
			selected.changesShards, selected.isBalancerEnabled = false, true
			selected.tuning.Placement = tuning.NewDefault().Placement
			selected.tuning.Placement.ReplicaMoveInterval = 100 * time.Millisecond
			selected.faults, selected.injectorCount = []fault{{name: "crash loop", inject: injectCheckedCrashLoop}}, 1
			result := runScenario(Options{Seed: seed}, selected, (*simulation).runWorkload)
			requireNoViolations(t, result)
			require.Positive(t, result.Counts["crash cycles checked"])
		})
	}
}
