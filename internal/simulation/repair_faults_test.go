package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// Few random scenarios have enough shards and spare nodes for a replica to move to a node in a crash loop.
func TestCrashLoopsBesideSpareNodes(t *testing.T) {
	for _, seed := range []uint64{1, 3, 4}[:scaleSeedCount(3)] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			selected := drawScenario(seed)
			selected.storageNodeCount, selected.replicaCount, selected.shardCount, selected.deadNodeTimeout = 5, 3, 4, 2*time.Second
			selected.changesShards, selected.isBalancerEnabled = false, true
			selected.tuning.Placement = tuning.NewDefault().Placement
			selected.tuning.Placement.ReplicaMoveInterval = 100 * time.Millisecond
			selected.faults, selected.injectorCount = []fault{{name: "crash loop", inject: (*simulation).injectCrashLoop}}, 1
			result := runScenario(Options{Seed: seed}, selected, (*simulation).runWorkload)
			requireNoViolations(t, result)
			require.Positive(t, result.Counts["crash cycles checked"])
		})
	}
}
