package migration

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// effectCheck reports whether a cluster shows the effect of an admin command.
type effectCheck func(*testing.T, *harness.Cluster) bool

func newStatusCheck(check func(harness.Status) bool) effectCheck {
	return func(t *testing.T, cluster *harness.Cluster) bool { return check(cluster.GetStatus(t)) }
}

func newOutputCheck(line, text string, isExpected bool) effectCheck {
	return func(t *testing.T, cluster *harness.Cluster) bool {
		return strings.Contains(cluster.RequireSubcommand(t, strings.Fields(line)...), text) == isExpected
	}
}

// listAdminTrials returns the trials of the commands that must keep all objects.
func listAdminTrials() map[string]func(*testing.T) commandTrial {
	arePodsOn := func(shards ...uint64) effectCheck {
		return newStatusCheck(func(s harness.Status) bool {
			return slices.Equal(shards, slices.Compact(slices.Sorted(slices.Values(s.GetShardIDsOfKeys(getPodKey(0), getPodKey(30))))))
		})
	}
	hasShardCount := func(count int) effectCheck {
		return newStatusCheck(func(s harness.Status) bool { return len(s.Shards) == count })
	}
	isNodeDrained := newStatusCheck(func(s harness.Status) bool {
		return !slices.ContainsFunc(s.Shards, func(shard harness.Shard) bool { return slices.Contains(shard.Replicas, 4) })
	})
	trials := map[string]func(*testing.T) commandTrial{}
	for line, trial := range map[string]struct {
		hasEffect  effectCheck
		revertLine string
	}{
		"move pods --to 2":             {arePodsOn(2), "move pods --to 1"},
		"split pods --at ns-20":        {arePodsOn(1, 2), "move pods --to 1"},
		"rule clear --all":             {newOutputCheck("rule list", "pods", false), "move pods --to 2"},
		"shard remove 2":               {hasShardCount(1), "shard add"},
		"balancer off":                 {newOutputCheck("settings", "false", true), "balancer on"},
		"node drain 4":                 {isNodeDrained, "cancel --node 4"},
		"settings --min-retention 17m": {newOutputCheck("settings", "17m", true), "settings --min-retention 1h"},
	} {
		trials[line] = func(t *testing.T) commandTrial {
			cluster, client := startTrialCluster(t)
			cluster.MovePrefix(t, podPrefix, 1)
			expected := createTrialPods(t, client)
			require.False(t, trial.hasEffect(t, cluster))
			return commandTrial{endpoint: cluster.Endpoints[0], cluster: cluster, arguments: strings.Fields(line), verifyAndRevert: func() {
				require.True(t, trial.hasEffect(t, cluster))
				require.Equal(t, expected, listObjects(t, client, 0))
				cluster.RequireSubcommand(t, strings.Fields(trial.revertLine)...)
			}}
		}
	}
	return trials
}
