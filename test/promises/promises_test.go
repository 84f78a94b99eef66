package promises

import (
	"cmp"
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

// runSettings holds the environment variables that the package comment describes.
type runSettings struct {
	duration, maxStall            time.Duration
	seed                          uint64
	shardCount                    int
	faults                        []fault
	coldKeyCount, coldClientCount int
	clusterFlags                  []string
}

// parseCount returns minimum if the environment variable is empty.
func parseCount(t *testing.T, variable string, minimum int) int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv(variable), strconv.Itoa(minimum)))
	require.NoError(t, err, "parse %s", variable)
	require.GreaterOrEqual(t, count, minimum, variable)
	return count
}

// parseRunSettings skips the test if KSHARD_PROMISE_FAULT selects only faults of the other test.
func parseRunSettings(t *testing.T, candidates []fault) (settings runSettings) {
	harness.SkipOnEtcd(t)
	var err error
	settings.duration, err = time.ParseDuration(cmp.Or(os.Getenv("KSHARD_PROMISE_DURATION"), "0s"))
	require.NoError(t, err, "parse KSHARD_PROMISE_DURATION")
	// The default is the bound of docs/failures.md.
	settings.maxStall, err = time.ParseDuration(cmp.Or(os.Getenv("KSHARD_PROMISE_MAX_STALL"), "10s"))
	require.NoError(t, err, "parse KSHARD_PROMISE_MAX_STALL")
	settings.seed, err = strconv.ParseUint(cmp.Or(os.Getenv("KSHARD_PROMISE_SEED"), "1"), 10, 64)
	require.NoError(t, err, "parse KSHARD_PROMISE_SEED")
	// From 64 shards on, nodes allocate revisions through sequencer relays.
	settings.shardCount = parseCount(t, "KSHARD_PROMISE_SHARDS", minShardCount)
	settings.coldKeyCount, settings.coldClientCount = parseCount(t, "KSHARD_PROMISE_KEYS", 1000), parseCount(t, "KSHARD_PROMISE_CLIENTS", 1)
	settings.clusterFlags = append([]string{"--memory-limit", "1GiB"}, strings.Fields(os.Getenv("KSHARD_PROMISE_FLAGS"))...)
	isExcluded := func(f fault) bool { return !strings.Contains(f.name, os.Getenv("KSHARD_PROMISE_FAULT")) }
	require.NotEmpty(t, slices.DeleteFunc(slices.Concat(faults, operatorErrors, extendedOperatorErrors), isExcluded), "faults whose name contains KSHARD_PROMISE_FAULT")
	settings.faults = slices.DeleteFunc(slices.Clone(candidates), isExcluded)
	if len(settings.faults) == 0 {
		t.Skip("KSHARD_PROMISE_FAULT selects no fault of this test")
	}
	return settings
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	settings := parseRunSettings(t, faults)
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: settings.shardCount, StorageNodeCount: max(3*minShardCount, settings.shardCount), GatewayCount: 2,
		Flags: append([]string{"--min-retention", "0s"}, settings.clusterFlags...),
	})
	counts := checkPromises(newInjector(t, cluster, settings))
	assert.Positive(t, counts["unknown writes"], "too little traffic: unknown writes")
}

// checkPromises runs the workload and the faults, checks the history, and returns the result of countTraffic.
func checkPromises(faultInjector *injector) map[string]int {
	t, cluster, seed, duration, selectedFaults := faultInjector.t, faultInjector.cluster, faultInjector.seed, faultInjector.duration, faultInjector.faults
	cluster.RequireSubcommand(t, "balancer", "off") // killShard needs to know the owner of each span.
	cluster.SplitPrefix(t, "pods", "c", "r")
	cluster.SplitPrefix(t, "configmaps", "c", "r")
	clients := startWorkload(t, cluster.Endpoints, faultInjector.runSettings)
	faultInjector.workload = clients
	faultCount := 0
	for faultCount == 0 || clients.getTime() < duration {
		for _, index := range faultInjector.random.Perm(len(selectedFaults)) {
			t.Logf("%.1f s: %s", clients.getTime().Seconds(), selectedFaults[index].name)
			faultInjector.runFault(selectedFaults[index])
			faultCount++
		}
	}
	faultInjector.waitUntilHealthy()
	faultInjector.checkResidentMemory()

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
		"acknowledged writes": 500, "conflicts": 100, "TTL expiries": 5,
		string(readPoint): 500, string(readPage): 100, string(readStream): 20, string(readCount): 20,
		"watch events": 2000, "progress responses": 100, "compactions": 1, "move and split commands": 3, "large pages": 50,
	} {
		assert.GreaterOrEqual(t, counts[name], minimum, "too little traffic: %s", name)
	}
	return counts
}

func countTraffic(c *checker) map[string]int {
	counts := map[string]int{"TTL expiries": c.expiryCount, "unknown writes that applied": c.appliedUnknownCount, "watches": len(c.watches)}
	for _, w := range c.writes {
		counts[map[outcome]string{outcomeSucceeded: "acknowledged writes", outcomeConflict: "conflicts", outcomeUnknown: "unknown writes", outcomeOverloaded: "refused writes"}[w.outcome]]++
	}
	for _, r := range c.reads {
		counts[map[outcome]string{outcomeSucceeded: string(r.kind), outcomeCompacted: "expired reads", outcomeUnknown: "failed reads", outcomeOverloaded: "refused reads"}[r.outcome]]++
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
