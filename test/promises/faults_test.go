package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// minShardCount is also the default.
const minShardCount = 3

// injector applies one fault at a time, on the test's goroutine. It holds what all kinds of fault
// share. Each fault waits for evidence of its effect, and then starts or resumes the nodes.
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

// newFault takes a method of the injector for one kind of fault, such as diskInjector.
func newFault[T ~struct{ *injector }](name string, inject func(T), hasMoves bool) fault {
	return fault{name, func(i *injector) { inject(T{i}) }, hasMoves}
}

var faults = []fault{
	newFault("kill shard leaders", processInjector.killLeaders, true),
	newFault("pause a shard leader", func(i processInjector) { i.replaceLeader(i.cluster.PauseNode, i.cluster.ResumeNode) }, true),
	newFault("stop a shard leader", func(i processInjector) { i.replaceLeader(i.cluster.StopNode, i.cluster.StartNode) }, true),
	newFault("kill a gateway and the catalog leader", func(i processInjector) { i.interruptFrontNodes(i.cluster.KillNode, i.cluster.StartNode) }, true),
	newFault("pause a gateway and the catalog leader", func(i processInjector) { i.interruptFrontNodes(i.cluster.PauseNode, i.cluster.ResumeNode) }, true),
	newFault("stop a gateway and the catalog leader", func(i processInjector) { i.interruptFrontNodes(i.cluster.StopNode, i.cluster.StartNode) }, true),
	newFault("kill all coordinators", processInjector.killCoordinators, true),
	newFault("empty disk", func(i processInjector) { i.replaceDisk(false) }, true),
	newFault("old disk", func(i processInjector) { i.replaceDisk(true) }, true),
	newFault("crash the cluster", func(i processInjector) { i.cluster.Crash(i.t); i.cluster.Start(i.t) }, true),
	newFault("kill a whole shard", processInjector.killShard, false),
	newFault("partition a leader from its followers", relayInjector.partitionLeaders, true),
	newFault("pause a leader while coordinators restart", processInjector.pauseLeaderAndRestartCoordinators, true),
	newFault("pause a shard under a backlog", processInjector.pauseShardUnderBacklog, false),
	newFault("slow links", relayInjector.slowLinks, true),
}

func (i *injector) sleepRandomly(maximum time.Duration) {
	time.Sleep(time.Duration(i.random.Int64N(int64(maximum))))
}

// runFault injects the fault, and returns when every shard takes writes and watches have advanced.
func (i *injector) runFault(f fault) {
	i.waitUntilHealthy()
	i.checkResidentMemory()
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
	i.requireService("the end of the fault", func() {})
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

func getNode(status harness.Status, nodeID uint64) harness.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node harness.Node) bool { return node.ID == nodeID })]
}
