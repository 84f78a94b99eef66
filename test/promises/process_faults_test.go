package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// processInjector kills, pauses and restarts the nodes that the harness controls.
type processInjector struct{ *injector }

type nodeAction func(t testing.TB, nodeID uint64)

func (i processInjector) replaceLeader(interrupt, resume nodeAction) {
	shard := i.selectShard()
	leader := i.cluster.WaitForLeader(i.t, shard.ID)
	i.requireService(fmt.Sprint("the loss of node ", leader), func() { interrupt(i.t, leader) })
	i.cluster.WaitForLeader(i.t, shard.ID, leader)
	i.sleepRandomly(500 * time.Millisecond)
	resume(i.t, leader)
}

// killLeaders kills several leaders in turn, because only some kills fall between the replication
// of a write and its reply, where a retry could apply the write twice.
func (i processInjector) killLeaders() {
	for range 6 {
		i.replaceLeader(i.cluster.KillNode, func(_ testing.TB, nodeID uint64) { i.startAndWaitForNode(nodeID) })
	}
}

func (i processInjector) interruptFrontNodes(interrupt, resume nodeAction) {
	nodeIDs := []uint64{selectElement(i.random, i.status.GetNodesWithRole(harness.RoleGateway)).ID, i.status.Catalog.Leader}
	for _, nodeID := range nodeIDs {
		interrupt(i.t, nodeID)
	}
	i.workload.requirePut(i.t, podPrefix+"a/probe")
	time.Sleep(500 * time.Millisecond)
	i.sleepRandomly(requestTimeout)
	for _, nodeID := range nodeIDs {
		resume(i.t, nodeID)
	}
}

func (i processInjector) killCoordinators() {
	coordinators := i.status.GetNodesWithRole(harness.RoleCoordinator)
	for _, node := range coordinators {
		i.cluster.KillNode(i.t, node.ID)
	}
	i.sleepRandomly(time.Second)
	for _, node := range coordinators {
		i.cluster.StartNode(i.t, node.ID)
	}
}

// replaceDisk restarts the leader of a shard or of the catalog with an empty or an old store.
func (i processInjector) replaceDisk(isOld bool) {
	nodeID := selectElement(i.random, []uint64{i.selectShard().Leader, i.selectShard().Leader, i.status.Catalog.Leader})
	storeDirectory := filepath.Join(getNode(i.status.Status, nodeID).DataDirectory, "store")
	copyDirectory := filepath.Join(i.t.TempDir(), "store")
	if isOld {
		i.cluster.KillNode(i.t, nodeID)
		harness.RequireCommand(i.t, "cp", "-a", storeDirectory, copyDirectory)
		i.startAndWaitForNode(nodeID)
		time.Sleep(2 * time.Second) // docs/failures.md: a rollback of under a second may be undetectable.
	}
	i.cluster.KillNode(i.t, nodeID)
	require.NoError(i.t, os.RemoveAll(storeDirectory))
	if isOld {
		require.NoError(i.t, os.Rename(copyDirectory, storeDirectory))
	}
	countQuarantines := func() int {
		log, err := os.ReadFile(filepath.Join(i.cluster.Directory, "nodes", fmt.Sprint(nodeID), "node.log"))
		require.NoError(i.t, err)
		return strings.Count(string(log), "quarantine")
	}
	previousCount := countQuarantines()
	i.startAndWaitForNode(nodeID)
	if isOld {
		// The heartbeat that reports the new process does not wait for the check of the disk.
		harness.WaitUntil(i.t, "the old store is quarantined", func() error {
			if countQuarantines() == previousCount {
				return fmt.Errorf("the log of node %d has no new quarantine", nodeID)
			}
			return nil
		})
	}
}

// startAndWaitForNode returns once the status names a new process for the node.
func (i processInjector) startAndWaitForNode(nodeID uint64) {
	previousPID := getNode(i.cluster.GetStatus(i.t), nodeID).PID
	i.cluster.StartNode(i.t, nodeID)
	i.waitForNewProcess(nodeID, previousPID)
}

func (i processInjector) waitForNewProcess(nodeID uint64, previousPID int) {
	i.cluster.WaitForStatus(i.t, "the node has registered", func(status harness.Status) error {
		if getNode(status, nodeID).PID == previousPID {
			return fmt.Errorf("node %d still has pid %d", nodeID, previousPID)
		}
		return nil
	})
}

// restartCoordinators restarts one coordinator after another, without waiting for any of them.
func (i processInjector) restartCoordinators() {
	for _, node := range i.status.GetNodesWithRole(harness.RoleCoordinator) {
		i.cluster.RestartNode(i.t, node.ID)
		i.sleepRandomly(300 * time.Millisecond)
	}
}

func (i processInjector) pauseLeaderAndRestartCoordinators() {
	i.replaceLeader(i.cluster.PauseNode, func(_ testing.TB, leader uint64) {
		i.restartCoordinators()
		i.cluster.ResumeNode(i.t, leader)
	})
}

// pauseShardUnderBacklog sends a paused shard more requests than the gateways' windows of 1,024
// operations hold, for long enough that they admit the newest first.
func (i processInjector) pauseShardUnderBacklog() {
	const requestCount, duration = 5000, 2500 * time.Millisecond
	prefix := podPrefix + selectElement(i.random, namespaces) + "/"
	shard := i.status.GetShard(i.status.GetShardIDsOfKeys(prefix + "object-0")[0])
	for _, nodeID := range shard.Replicas {
		i.cluster.PauseNode(i.t, nodeID)
	}
	var requests sync.WaitGroup
	startTime := i.workload.getTime()
	for range requestCount {
		random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
		requests.Go(func() {
			time.Sleep(time.Duration(random.Int64N(int64(duration))))
			i.workload.runWrite(random, fmt.Sprint(prefix, "object-", random.IntN(30)), map[string]int64{})
		})
	}
	time.Sleep(duration)
	for _, nodeID := range shard.Replicas {
		i.cluster.ResumeNode(i.t, nodeID)
	}
	requests.Wait()
	appendLocked(&i.workload.history, &i.workload.outages, outage{newPrefixRange(prefix), startTime, i.workload.getTime()})
}
