package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// minShardCount is also the default.
const minShardCount = 3

// injector applies one fault at a time, on the test's goroutine. Each method waits for evidence of
// its fault's effect, and then starts or resumes the nodes.
type injector struct {
	runSettings
	t         *testing.T
	cluster   *harness.Cluster
	workload  *workload
	random    *rand.Rand
	status    clusterStatus // From just before the current fault.
	moveCount int
	// portBlocks holds the first port of each block that getAddressBehindRelay has reserved.
	portBlocks []int
	// relayed is set if all nodes stay behind relays for the whole run.
	relayed *relayedCluster
}

func newInjector(t *testing.T, cluster *harness.Cluster, settings runSettings) *injector {
	return &injector{runSettings: settings, t: t, cluster: cluster, random: rand.New(rand.NewPCG(settings.seed, 0))}
}

type clusterStatus struct {
	harness.Status
	Catalog  harness.Shard     `json:"catalog"`
	Moves    []json.RawMessage `json:"moves"`
	Problems []problem         `json:"problems"`
}

type problem struct {
	Description string `json:"description"`
	IsAdvisory  bool   `json:"is_advisory"`
}

type fault struct {
	name     string
	inject   func(*injector)
	hasMoves bool // Spans move and split during the fault.
}

var faults = []fault{
	{"kill shard leaders", (*injector).killLeaders, true},
	{"pause a shard leader", func(i *injector) { i.replaceLeader(i.cluster.PauseNode, i.cluster.ResumeNode) }, true},
	{"stop a shard leader", func(i *injector) { i.replaceLeader(i.cluster.StopNode, i.cluster.StartNode) }, true},
	{"kill a gateway and the catalog leader", func(i *injector) { i.interruptFrontNodes(i.cluster.KillNode, i.cluster.StartNode) }, true},
	{"pause a gateway and the catalog leader", func(i *injector) { i.interruptFrontNodes(i.cluster.PauseNode, i.cluster.ResumeNode) }, true},
	{"stop a gateway and the catalog leader", func(i *injector) { i.interruptFrontNodes(i.cluster.StopNode, i.cluster.StartNode) }, true},
	{"kill all coordinators", (*injector).killCoordinators, true},
	{"empty disk", func(i *injector) { i.replaceDisk(false) }, true},
	{"old disk", func(i *injector) { i.replaceDisk(true) }, true},
	{"crash the cluster", func(i *injector) { i.cluster.Crash(i.t); i.cluster.Start(i.t) }, true},
	{"kill a whole shard", (*injector).killShard, false},
	{"partition a leader from its followers", (*injector).partitionLeaders, true},
	{"pause a leader while coordinators restart", (*injector).pauseLeaderAndRestartCoordinators, true},
	{"pause a shard under a backlog", (*injector).pauseShardUnderBacklog, false},
	{"slow links", (*injector).slowLinks, true},
}

type nodeAction func(t testing.TB, nodeID uint64)

func (i *injector) sleepRandomly(maximum time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(maximum))))
}

// runFault injects the fault, and returns when every shard takes writes and watches have advanced.
func (i *injector) runFault(f fault) {
	i.waitUntilHealthy()
	ctx, stopMoves := context.WithCancel(i.t.Context())
	defer stopMoves()
	moveCount := make(chan int, 1)
	moveRandom := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	go func() {
		count := 0
		for f.hasMoves && ctx.Err() == nil {
			if i.moveSpan(ctx, moveRandom) == nil {
				count++
			}
			time.Sleep(50 * time.Millisecond)
		}
		moveCount <- count
	}()
	i.sleepRandomly(600 * time.Millisecond)
	f.inject(i)
	stopMoves()
	i.moveCount += <-moveCount
	waitForPosition(i.t, &i.workload.logPosition, i.writeProbes())
}

// writeProbes writes to every namespace of pods, and returns the last revision.
func (i *injector) writeProbes() int64 { return i.writeProbesThrough(i.workload.getSharedClient()) }

func (i *injector) writeProbesThrough(client *clientv3.Client) (revision int64) {
	for _, namespace := range namespaces {
		revision = i.workload.requirePutThrough(i.t, client, podPrefix+namespace+"/probe")
	}
	return revision
}

func (i *injector) moveSpan(ctx context.Context, random *rand.Rand) error {
	destination := strconv.Itoa(1 + random.IntN(i.shardCount))
	_, err := i.cluster.RunSubcommand(ctx, selectElement(random, [][]string{
		{"move", selectNamespacePrefix(random), "--to", destination},
		{"move", selectNamespacePrefix(random), "--to", destination},
		{"move", selectElement(random, []string{"events", quietPrefix}), "--to", destination},
		{"split", "pods", "--parts", strconv.Itoa(2 + random.IntN(i.shardCount-1))},
		{"split", "events", "--at", selectElement(random, namespaces)},
		{"move", selectElement(random, []string{bulkPrefix, selectBulkNamespacePrefix(random)}), "--to", destination},
		{"move", selectElement(random, []string{sparsePrefix, selectSparseNamespacePrefix(random), coldPrefix + selectElement(random, namespaces) + "/"}), "--to", destination},
	})...)
	return err
}

// waitUntilHealthy follows docs/failures.md: a node may be stopped once the status has no problem.
func (i *injector) waitUntilHealthy() {
	harness.WaitUntil(i.t, "the status has no problem and no move", func() error {
		if err := i.checkStatusIsSafe(); err != nil {
			return err
		}
		if len(i.status.Moves) > 0 {
			return fmt.Errorf("moves %s", i.status.Moves)
		}
		return nil
	})
}

// checkStatusIsSafe updates i.status. It ignores advisory problems, such as the test machine's free
// space and its slow processes, with which docs/operations.md allows the stop of any node.
func (i *injector) checkStatusIsSafe() error {
	output, err := i.cluster.RunSubcommand(harness.NewContext(i.t), "status", "--output", "json")
	if err != nil {
		return err
	}
	i.status = clusterStatus{}
	require.NoError(i.t, json.Unmarshal([]byte(output), &i.status))
	if slices.ContainsFunc(i.status.Problems, func(p problem) bool { return !p.IsAdvisory }) {
		return fmt.Errorf("problems %v", i.status.Problems)
	}
	return nil
}

// selectShard returns a shard that has traffic.
func (i *injector) selectShard() harness.Shard {
	return i.status.GetShard(i.status.GetShardIDsOfKeys(selectKey(i.random))[0])
}

func (i *injector) replaceLeader(interrupt, resume nodeAction) {
	shard := i.selectShard()
	leader := i.cluster.WaitForLeader(i.t, shard.ID)
	interrupt(i.t, leader)
	i.cluster.WaitForLeader(i.t, shard.ID, leader)
	i.sleepRandomly(500 * time.Millisecond)
	resume(i.t, leader)
}

// killLeaders kills several leaders in turn, because only some kills fall between the replication
// of a write and its reply, where a retry could apply the write twice.
func (i *injector) killLeaders() {
	for range 6 {
		i.replaceLeader(i.cluster.KillNode, func(_ testing.TB, nodeID uint64) { i.startAndWaitForNode(nodeID) })
	}
}

func (i *injector) interruptFrontNodes(interrupt, resume nodeAction) {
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

func (i *injector) killCoordinators() {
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
func (i *injector) replaceDisk(isOld bool) {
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
func (i *injector) startAndWaitForNode(nodeID uint64) {
	previousPID := getNode(i.cluster.GetStatus(i.t), nodeID).PID
	i.cluster.StartNode(i.t, nodeID)
	i.waitForNewProcess(nodeID, previousPID)
}

func getNode(status harness.Status, nodeID uint64) harness.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node harness.Node) bool { return node.ID == nodeID })]
}

func (i *injector) waitForNewProcess(nodeID uint64, previousPID int) {
	i.cluster.WaitForStatus(i.t, "the node has registered", func(status harness.Status) error {
		if getNode(status, nodeID).PID == previousPID {
			return fmt.Errorf("node %d still has pid %d", nodeID, previousPID)
		}
		return nil
	})
}

// killShard checks P5: a namespace on each of two other shards serves writes, reads, lists and watches.
func (i *injector) killShard() {
	for index := range minShardCount {
		i.cluster.MovePrefix(i.t, podPrefix+namespaces[index]+"/", uint64(index+1))
	}
	i.waitUntilHealthy()
	victim := i.status.GetShard(uint64(1 + i.random.IntN(minShardCount)))
	for _, nodeID := range victim.Replicas {
		i.cluster.KillNode(i.t, nodeID)
	}
	w := i.workload
	w.requireRead(i.t, read{kind: readPoint, keyRange: newSingleKeyRange(rootPrefix + "health")})
	servingCount := 0
	for index := range minShardCount {
		shard, prefix := i.status.GetShard(uint64(index+1)), podPrefix+namespaces[index]+"/"
		survivors := slices.DeleteFunc(slices.Clone(shard.Replicas), func(nodeID uint64) bool { return slices.Contains(victim.Replicas, nodeID) })
		if len(survivors) <= len(shard.Replicas)/2 {
			result := w.sendWrite(w.getSharedClient(), write{key: prefix + "probe", expectedRevision: unconditional}, "")
			require.Equal(i.t, outcomeUnknown, result.outcome, "write to shard %d, which has no majority", shard.ID)
			continue
		}
		listed := w.requireRead(i.t, read{kind: readPage, keyRange: newPrefixRange(prefix)})
		ctx, cancel := context.WithCancel(i.t.Context())
		var position atomic.Int64
		w.watchTasks.Go(func() {
			appendLocked(&w.history, &w.watches, w.receiveWatch(ctx, w.getSharedClient(), watch{keyRange: listed.keyRange, startRevision: listed.headerRevision + 1}, &position))
		})
		waitForPosition(i.t, &position, w.requirePut(i.t, prefix+"probe"))
		cancel()
		w.requireRead(i.t, read{kind: readPoint, keyRange: newSingleKeyRange(prefix + "probe")})
		servingCount++
	}
	require.Positive(i.t, servingCount, "shards that kept a majority")
	for _, nodeID := range victim.Replicas {
		i.cluster.StartNode(i.t, nodeID)
	}
}
