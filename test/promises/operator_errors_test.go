package promises

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

const allRoles = "coordinator, storage, gateway"

// layouts holds the roles of nodes 1, 2 and so on, by the value of KSHARD_PROMISE_LAYOUT.
var layouts = map[string][]string{
	"combined":   slices.Repeat([]string{allRoles}, 3),
	"combined-5": slices.Repeat([]string{allRoles}, 5),
	"production": slices.Concat(slices.Repeat([]string{"coordinator"}, 3), slices.Repeat([]string{"storage, gateway"}, 3)),
	"separate":   slices.Concat(slices.Repeat([]string{"coordinator"}, 3), slices.Repeat([]string{"storage"}, 4), slices.Repeat([]string{"gateway"}, 3)),
}

// operatorErrors apply to every layout. None destroys the disks of more than a minority of any group.
var operatorErrors = []fault{
	newFault("reads from a lagging follower", linkInjector.readFromLaggingFollower, true),
	newFault("links of a gateway are cut", linkInjector.cutOffGateway, true),
	newFault("links of a minority are cut or delayed", linkInjector.degradeLinks, true),
	newFault("links between two nodes are cut, and a third stops", linkInjector.cutLinkAndStopThirdNode, false),
	newFault("throttled process", restartInjector.throttleProcess, true),
	newFault("disk wiped repeatedly", diskInjector.wipeRepeatedly, true),
	newFault("disk restored twice from one copy", diskInjector.restoreTwice, true),
	newFault("disk lost beside a lagging replica", diskInjector.loseDiskBesideLaggingReplica, true),
	newFault("disk with files of a peer", diskInjector.copyFilesOfPeer, true),
	newFault("disk with files of another cluster", diskInjector.copyFilesOfForeignCluster, true),
	newFault("disk with swapped databases", diskInjector.swapDatabases, true),
	newFault("disks rotated among all nodes", diskInjector.rotateDisks, true),
	newFault("disk with flipped bits", diskInjector.flipBits, true),
	newFault("disk restored from a copy beside a lagging replica", diskInjector.restoreCopyBesideLaggingReplica, true),
	newFault("disk with a damaged log tail beside a lagging replica", diskInjector.damageLogTailBesideLaggingReplica, true),
	newFault("restart of a group in turn", restartInjector.restartGroupInTurn, true),
	newFault("restart of all nodes on copied directories", diskInjector.restartAllOnCopies, true),
	newFault("restart of the relays around a cut link", linkInjector.restartRelaysAroundCutLink, true),
	newFault("gateway paused during updates", restartInjector.pauseGatewayDuringUpdates, true),
}

// extendedOperatorErrors run only with KSHARD_PROMISE_DURATION or KSHARD_PROMISE_FAULT, which keeps the default run short.
var extendedOperatorErrors = []fault{
	newFault("replication: crashes during a membership change", diskInjector.interruptMembershipChanges, true),
	newFault("replication: leader killed during a catch-up", restartInjector.killLeaderDuringCatchUp, true),
	newFault("replication: leader with a high quorum latency", linkInjector.delayQuorumOfLeader, true),
	newFault("bursts of point reads over delayed links", linkInjector.fillReadWindow, true),
}

func TestPromisesHoldUnderOperatorErrors(t *testing.T) {
	t.Parallel()
	candidates := operatorErrors
	if os.Getenv("KSHARD_PROMISE_DURATION") != "" || os.Getenv("KSHARD_PROMISE_FAULT") != "" {
		candidates = slices.Concat(operatorErrors, extendedOperatorErrors)
	}
	settings := parseRunSettings(t, candidates)
	layout := cmp.Or(os.Getenv("KSHARD_PROMISE_LAYOUT"), "combined")
	require.Contains(t, layouts, layout, "KSHARD_PROMISE_LAYOUT")
	cluster, relayed := startRelayedCluster(t, layouts[layout], settings)
	faultInjector := newInjector(t, cluster, settings)
	faultInjector.relayed = relayed
	checkPromises(faultInjector)
}

// relayedCluster runs every node behind a relay. Only the test's goroutine may use it.
type relayedCluster struct {
	relaySet
	t         *testing.T
	nodes     []harness.Node // Node N has index N-1.
	processes map[uint64]*harness.Process
	// Node N has the portsPerNode ports from firstPort + (N-1)*portsPerNode.
	firstPort int
	// foreignDirectory belongs to a stopped cluster that had the same cluster file.
	foreignDirectory string
}

// The offsets of a node's ports.
const (
	relayPort = iota
	peerPort
	metricsPort
	clientPort // `kshard dev` replaces it.
	portsPerNode
)

func (c *relayedCluster) getAddress(nodeID uint64, portOffset int) string {
	return harness.FormatLoopbackAddress(c.firstPort + int(nodeID-1)*portsPerNode + portOffset)
}

func startRelayedCluster(t *testing.T, layout []string, settings runSettings) (*harness.Cluster, *relayedCluster) {
	c := &relayedCluster{t: t, processes: map[uint64]*harness.Process{}, firstPort: harness.ReservePorts(t, len(layout)*portsPerNode)}
	options := harness.ClusterOptions{
		Flags:       settings.clusterFlags,
		ClusterFile: fmt.Sprintf("name: promises\nshards: %d\nsettings: {min_retention: 0s}\nnodes:\n", settings.shardCount),
	}
	for index, roles := range layout {
		nodeID := uint64(index + 1)
		options.ClusterFile += fmt.Sprintf("- id: %d\n  roles: [%s]\n  peer_address: %s\n  metrics_address: %s\n",
			nodeID, roles, c.getAddress(nodeID, relayPort), c.getAddress(nodeID, metricsPort))
		if strings.Contains(roles, harness.RoleGateway) {
			options.ClusterFile += fmt.Sprintf("  client_address: %s\n", c.getAddress(nodeID, clientPort))
			options.GatewayCount++
		}
	}
	foreign := harness.StartCluster(t, options)
	_, err := harness.NewClient(t, foreign.Endpoints).Put(harness.NewContext(t), quietPrefix+"foreign", "foreign")
	require.NoError(t, err)
	foreign.Stop(t)
	cluster := harness.StartCluster(t, options)
	c.nodes, c.foreignDirectory = cluster.GetStatus(t).Nodes, foreign.Directory
	cluster.Stop(t)
	t.Cleanup(func() {
		for nodeID, process := range c.processes {
			process.Kill()
			harness.PrintLogTailOnFailure(t, c.getLogPath(nodeID))
		}
	})
	for _, node := range c.nodes {
		c.startRelay(t, node.PeerAddress, c.getAddress(node.ID, peerPort))
		c.startNode(node.ID)
	}
	return cluster, c
}

func (c *relayedCluster) getLogPath(nodeID uint64) string {
	return filepath.Join(c.t.ArtifactDir(), fmt.Sprintf("node-%d.log", nodeID))
}

func (c *relayedCluster) startNode(nodeID uint64) {
	command := slices.Concat(c.nodes[nodeID-1].Command, []string{"--listen-peer", c.getAddress(nodeID, peerPort)})
	c.processes[nodeID] = harness.LaunchProcess(c.t, c.getLogPath(nodeID), command)
}

// killNode fails the test if the node has exited by itself.
func (c *relayedCluster) killNode(nodeID uint64) {
	require.False(c.t, c.processes[nodeID].HasExited(), "node %d has exited", nodeID)
	c.processes[nodeID].Kill()
}

// listNodeIDs returns the nodes that have any of the roles.
func (c *relayedCluster) listNodeIDs(roles ...string) (nodeIDs []uint64) {
	for _, node := range c.nodes {
		if slices.ContainsFunc(roles, func(role string) bool { return slices.Contains(node.Roles, role) }) {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

// selectGroup returns the nodes of the catalog or of a shard with traffic, in a random order.
func (i *injector) selectGroup() []uint64 {
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(selectElement(i.random, []harness.Shard{i.selectShard(), i.selectShard(), i.status.Catalog}).Replicas)))
	i.random.Shuffle(len(nodeIDs), func(a, b int) { nodeIDs[a], nodeIDs[b] = nodeIDs[b], nodeIDs[a] })
	return nodeIDs
}

// selectBusyNode prefers leaders.
func (i *injector) selectBusyNode() uint64 {
	return selectElement(i.random, []uint64{i.selectShard().Leader, i.status.Catalog.Leader, selectElement(i.random, i.relayed.nodes).ID})
}

func (i *injector) logStep(format string, arguments ...any) {
	i.t.Helper()
	i.t.Logf("%.1f s (%s):   %s", i.workload.getTime().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (i *injector) waitUntilStopIsSafe() {
	i.cluster.RequireSubcommand(i.t, "status", "--wait-until-safe", (harness.Timeout - 10*time.Second).String())
}

// stopNodeWhenSafe kills the node at the first moment that `kshard status` allows it.
func (i *injector) stopNodeWhenSafe(nodeID uint64) {
	if i.random.IntN(2) == 0 {
		harness.WaitUntil(i.t, "the status has no problem", i.checkStatusIsSafe)
	} else {
		i.waitUntilStopIsSafe()
	}
	i.requireServiceWithoutNode(nodeID)
}

func (i *injector) requireServiceWithoutNode(nodeID uint64) {
	i.requireService(fmt.Sprintf("the stop of node %d, which the status allowed", nodeID), func() { i.relayed.killNode(nodeID) })
	i.cluster.GetStatus(i.t) // It needs a leader of the catalog.
	i.relayed.startNode(nodeID)
}

// requireService checks P8 for a client of all gateways. Within maxStall of startFault, and while
// the fault lasts, a whole round of probes succeeds and a watch from before the fault delivers it.
func (i *injector) requireService(description string, startFault func()) {
	w := i.workload
	i.logStep("%s", description)
	startFault()
	startTime, maxStall := time.Now(), i.maxStall+i.relayed.getSlowLinkDelay()
	revision := i.requireAnswers(w.getSharedClient(), description)
	requestStall := time.Since(startTime)
	for w.logPosition.Load() < revision {
		require.Less(i.t, time.Since(startTime), maxStall, "P8: a watch stalls at revision %d, below %d, after %s", w.logPosition.Load(), revision, description)
		time.Sleep(harness.PollInterval)
	}
	i.logStep("requests served after %.1f s, watch after %.1f s", requestStall.Seconds(), time.Since(startTime).Seconds())
}

// requireLastingService checks P8 at the start of a fault, and again after the reactions to it.
func (i *injector) requireLastingService(description string, startFault func()) {
	i.requireService(description, startFault)
	i.sleepRandomly(4 * time.Second)
	i.requireService("the continuation of "+description, func() {})
}

// requireAnswers requires that a whole round of probes succeeds within maxStall, and returns its highest revision.
func (i *injector) requireAnswers(client *clientv3.Client, description string) int64 {
	revision, err := i.probeUntilAnswered(client, description)
	require.NoError(i.t, err)
	return revision
}

func (i *injector) probeUntilAnswered(client *clientv3.Client, description string) (int64, error) {
	startTime, extraTimeout := time.Now(), i.relayed.getSlowLinkDelay()
	lastError := errors.New("the first round of probes was late")
	for ; ; time.Sleep(harness.PollInterval) {
		revision, err := i.workload.sendProbes(client, extraTimeout)
		lastError = cmp.Or(err, lastError)
		if stall := time.Since(startTime); stall >= i.maxStall+extraTimeout {
			return 0, fmt.Errorf("P8: requests stall for %v after %s: %w", stall, description, lastError)
		} else if err == nil {
			return revision, nil
		}
	}
}

// sendProbes concurrently writes, reads and lists in each namespace. It returns the highest revision.
func (w *workload) sendProbes(client *clientv3.Client, extraTimeout time.Duration) (revision int64, err error) {
	calls := make([]call, 3*len(namespaces))
	var requests sync.WaitGroup
	for index, namespace := range namespaces {
		prefix := podPrefix + namespace + "/"
		requests.Go(func() {
			calls[3*index] = w.sendWrite(client, write{key: prefix + "probe", expectedRevision: unconditional, extraTimeout: extraTimeout}, "").call
		})
		requests.Go(func() {
			calls[3*index+1] = w.sendRead(client, read{kind: readPoint, keyRange: newSingleKeyRange(prefix + "probe"), extraTimeout: extraTimeout}).call
		})
		requests.Go(func() {
			calls[3*index+2] = w.sendRead(client, read{kind: readPage, keyRange: newPrefixRange(prefix), limit: 5, extraTimeout: extraTimeout}).call
		})
	}
	requests.Wait()
	for _, result := range calls {
		revision, err = max(revision, result.headerRevision), cmp.Or(err, result.getError())
	}
	return revision, err
}
