//go:build linux

package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// A fault lasts up to maxFaultDuration, which is over twice the followers' leader timeout.
	maxFaultDuration = 1200 * time.Millisecond
	// In a long run, one round in longRoundPeriod outlasts the timeouts of requests, connections
	// and moves.
	longRoundPeriod   = 50
	longRoundDuration = 22 * time.Second
)

// faultKind is one way to fail.
type faultKind struct {
	name string
	// role selects the target nodes. It is empty for a fault that selects its own.
	role cluster.Role
	// canOverlap allows the fault to start while another one lasts.
	canOverlap     bool
	needsIsolation bool
	// inject starts the fault. repair ends it, and reports whether it had an observable effect.
	inject func(n *nemesis, targetNodes []*node) (repair func() (isEffective bool))
}

// nemesis injects faults in rounds. A round starts on a healthy cluster and has one fault, or two
// that overlap. Together they may take down a majority, but destroy the disks of a minority at most.
type nemesis struct {
	*testCluster
	random       *rand.Rand
	minoritySize int
	roundCount   int
	// status is from the start of the round.
	status admin.Status
	// unaffected holds the nodes that no fault of the round has selected.
	unaffected []*node
	// afterRepair holds the round's waits that need all faults to have ended.
	afterRepair []func()

	effectiveCounts                  map[string]int
	effectiveCount, ineffectiveCount int
}

func TestNemesis(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, "Replicas"), func(t *testing.T) {
			options := clusterOptions{shardCount: 4, storageNodeCount: replicaCount + 1, replicaCount: replicaCount}
			kinds := listFaultKinds()
			if isIsolated {
				options.diskBytes = 1 << 30
			} else {
				t.Log("skipping partitions, power loss, and full and stalled disks, which need root")
				kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return kind.needsIsolation })
			}
			c := startCluster(t, options)
			n := &nemesis{testCluster: c, random: newRandom(t, uint64(replicaCount)), minoritySize: replicaCount / 2, effectiveCounts: map[string]int{}}
			minimumCount := getIntegerVariable(t, "KSHARD_FAULT_COUNT", 0)
			config := c.newLoadConfig()
			c.loadObjects(config)
			c.runSubcommand("split", "pods", "--parts", "4")
			moveCount := 0
			c.runUnderLoad(config, func() {
				stopMoves := c.startRandomMoves(&moveCount)
				defer stopMoves()
				defer n.logCounts()
				for n.injectEveryKind(kinds); n.effectiveCount < minimumCount; {
					n.injectEveryKind(kinds)
				}
			})
			t.Logf("%d moves completed", moveCount)
			require.Positive(t, moveCount)
			require.Positive(t, c.waitUntilHealthy().CompactRevision)
			c.requireSingleOwners()
		})
	}
}

func (n *nemesis) shuffleKinds(kinds []faultKind) {
	n.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
}

// injectEveryKind runs rounds until each kind has had an effect.
func (n *nemesis) injectEveryKind(kinds []faultKind) {
	const maxAttemptCount = 5
	attemptCounts := map[string]int{}
	pending := slices.Clone(kinds)
	for n.shuffleKinds(pending); len(pending) > 0; {
		round := []faultKind{pending[0]}
		pending = pending[1:]
		index := slices.IndexFunc(pending, func(kind faultKind) bool { return kind.canOverlap })
		if n.random.IntN(3) > 0 && index >= 0 {
			round, pending = append(round, pending[index]), slices.Delete(pending, index, index+1)
		}
		for _, kind := range n.runRound(round) {
			attemptCounts[kind.name]++
			require.Less(n.t, attemptCounts[kind.name], maxAttemptCount, "fault %q has no effect", kind.name)
			pending = slices.Insert(pending, 0, kind)
		}
	}
}

// runRound returns the kinds that were not injected or had no effect.
func (n *nemesis) runRound(kinds []faultKind) (remaining []faultKind) {
	if n.unaffected = n.nodes; n.status.ClusterID == "" {
		n.status = n.waitUntilHealthy()
	}
	var repairs []func()
	for _, kind := range kinds {
		targetNodes := n.selectTargetNodes(kind.role)
		if kind.role != "" && len(targetNodes) == 0 {
			remaining = append(remaining, kind)
			continue
		}
		n.t.Logf("%s %s %v", time.Now().Format("15:04:05.000"), kind.name, targetNodes)
		repair := kind.inject(n, targetNodes)
		repairs = append(repairs, func() {
			if repair() {
				n.effectiveCounts[kind.name]++
				n.effectiveCount++
			} else {
				n.ineffectiveCount++
				remaining = append(remaining, kind)
			}
		})
		time.Sleep(time.Duration(n.random.Int64N(int64(maxFaultDuration) / int64(len(repairs)))))
	}
	if n.roundCount++; n.roundCount%longRoundPeriod == 0 {
		time.Sleep(longRoundDuration)
	}
	for _, step := range append(repairs, n.afterRepair...) {
		step()
	}
	n.afterRepair, n.status = nil, n.waitUntilHealthy()
	// Every span must serve again, so that a lasting outage cannot hide among the later faults.
	for _, route := range n.status.Spans {
		n.getRange(route.Start + "probe/probe")
	}
	return remaining
}

// selectTargetNodes returns up to a minority of the unaffected nodes with role, and prefers a leader.
func (n *nemesis) selectTargetNodes(role cluster.Role) []*node {
	candidates := slices.DeleteFunc(slices.Clone(n.unaffected), func(candidate *node) bool { return !candidate.HasRole(role) })
	n.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	shard, count := selectElement(n.random, n.status.Shards), 1+n.random.IntN(n.minoritySize)
	switch role {
	case coordinatorRole:
		shard = n.status.Catalog
	case gatewayRole:
		count = 1
	}
	if index := slices.Index(candidates, n.getNode(shard.Leader)); n.random.IntN(2) == 0 && index > 0 {
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
	return n.reserveNodes(candidates[:min(count, len(candidates))])
}

// reserveNodes excludes targetNodes from the round's other fault, and returns them.
func (n *nemesis) reserveNodes(targetNodes []*node) []*node {
	n.unaffected = excludeNodes(n.unaffected, targetNodes...)
	return targetNodes
}

func (n *nemesis) logCounts() {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(n.effectiveCounts)) {
		lines = append(lines, fmt.Sprintf("%5d %s", n.effectiveCounts[name], name))
	}
	n.t.Logf("seed %d: injected %d effective faults, and %d without effect:\n%s", getSeed(n.t), n.effectiveCount, n.ineffectiveCount, strings.Join(lines, "\n"))
}

// startRandomMoves moves busy types between shards, one after another, and counts the completed
// moves in *moveCount, which may be read after stopMoves.
func (c *testCluster) startRandomMoves(moveCount *int) (stopMoves func()) {
	random, client, status := newRandom(c.t, 'm'), c.newAdminClient(), c.waitUntilHealthy()
	owners := map[string]domain.ShardID{}
	return startLoop(c.t, func(ctx context.Context) {
		prefix := selectElement(random, []string{eventsPrefix, "/registry/leases/", "/registry/configmaps/", "/registry/secrets/"})
		if owners[prefix] == 0 {
			owners[prefix] = findOwner(status, prefix)
		}
		destination := selectElement(random, status.Shards).ID
		if destination == owners[prefix] {
			return
		}
		goal, err := requestMove(ctx, client, prefix, destination)
		for progress := (admin.Progress{}); err == nil && !progress.IsDone; time.Sleep(100 * time.Millisecond) {
			err = client.Call(ctx, admin.MethodProgress, goal, &progress)
		}
		if err == nil {
			owners[prefix] = destination
			*moveCount++
		} else if ctx.Err() == nil {
			c.t.Errorf("move %q to shard %d: %v", prefix, destination, err)
			<-ctx.Done()
		}
	})
}

func requestMove(ctx context.Context, client *admin.Client, prefix string, destination domain.ShardID) (goal admin.Goal, err error) {
	err = client.Call(ctx, admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: prefix}, To: destination}, &goal)
	return goal, err
}
