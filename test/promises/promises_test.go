package promises

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	harness.SkipOnEtcd(t)
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("KSHARD_PROMISE_DURATION"), "0s"))
	require.NoError(t, err, "parse KSHARD_PROMISE_DURATION")
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("KSHARD_PROMISE_SEED"), "1"), 10, 64)
	require.NoError(t, err, "parse KSHARD_PROMISE_SEED")
	// From 64 shards on, nodes allocate revisions through sequencer relays.
	shardCount, err := strconv.Atoi(cmp.Or(os.Getenv("KSHARD_PROMISE_SHARDS"), strconv.Itoa(minShardCount)))
	require.NoError(t, err, "parse KSHARD_PROMISE_SHARDS")
	require.GreaterOrEqual(t, shardCount, minShardCount, "KSHARD_PROMISE_SHARDS")
	selectedFaults := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !strings.Contains(f.name, os.Getenv("KSHARD_PROMISE_FAULT")) })
	require.NotEmpty(t, selectedFaults, "faults whose name contains KSHARD_PROMISE_FAULT")

	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: shardCount, StorageNodeCount: max(3*minShardCount, shardCount), GatewayCount: 2, Flags: []string{"--min-retention", "0s"},
	})
	cluster.RequireSubcommand(t, "balancer", "off") // killShard needs to know the owner of each span.
	cluster.SplitPrefix(t, "pods", "c", "r")
	cluster.SplitPrefix(t, "configmaps", "c", "r")
	clients := startWorkload(t, cluster.Endpoints, seed)
	faultInjector := &injector{t: t, cluster: cluster, shardCount: shardCount, workload: clients, random: rand.New(rand.NewPCG(seed, 0))}
	faultCount := 0
	for faultCount == 0 || clients.getTime() < duration {
		for _, index := range faultInjector.random.Perm(len(selectedFaults)) {
			t.Logf("%.1f s: %s", clients.getTime().Seconds(), selectedFaults[index].name)
			faultInjector.runFault(selectedFaults[index])
			faultCount++
		}
	}
	faultInjector.waitUntilHealthy()

	result := checkHistory(clients.finishHistory(t))
	for promise, violations := range result.violations {
		for _, violation := range violations[:min(len(violations), 3)] {
			t.Errorf("%s (%d violations): %.1500s", promise, len(violations), violation)
		}
	}
	counts := countTraffic(result)
	counts["move and split commands"] = faultInjector.moveCount
	t.Logf("seed %d, %d faults: %v", seed, faultCount, counts)
	for name, minimum := range map[string]int{
		"acknowledged writes": 500, "conflicts": 100, "unknown writes": 1, "TTL expiries": 5,
		string(readPoint): 500, string(readPage): 100, string(readStream): 20, string(readCount): 20,
		"watch events": 2000, "progress responses": 100, "compactions": 1, "move and split commands": 3, "large pages": 50,
	} {
		assert.GreaterOrEqual(t, counts[name], minimum, "too little traffic: %s", name)
	}
}

func countTraffic(c *checker) map[string]int {
	counts := map[string]int{"TTL expiries": c.expiryCount, "unknown writes that applied": c.appliedUnknownCount, "watches": len(c.watches)}
	for _, w := range c.writes {
		counts[map[outcome]string{outcomeSucceeded: "acknowledged writes", outcomeConflict: "conflicts", outcomeUnknown: "unknown writes"}[w.outcome]]++
	}
	for _, r := range c.reads {
		counts[map[outcome]string{outcomeSucceeded: string(r.kind), outcomeCompacted: "expired reads", outcomeUnknown: "failed reads"}[r.outcome]]++
		if r.kind == readPage && r.limit > 64 && r.hasMore && newPrefixRange(bulkPrefix).containsKey(r.start) {
			counts["large pages"]++
		}
	}
	for _, w := range c.watches {
		if w.isExpired {
			counts["expired watches"]++
		}
		for _, n := range w.notifications {
			if n.key == "" {
				counts["progress responses"]++
			} else {
				counts["watch events"]++
			}
		}
	}
	for _, attempt := range c.compactions {
		if attempt.outcome == outcomeSucceeded {
			counts["compactions"]++
		}
	}
	return counts
}
