package promises

import (
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// relayInjector restarts nodes behind relays for one fault, and partitions or slows them.
type relayInjector struct{ *injector }

// relayedNode is a node that runs outside the harness's control, behind a relay on its peer address.
type relayedNode struct {
	process *harness.Process
	relay   net.Listener
}

// getAddressBehindRelay reserves one port per node for the whole run, because port blocks are limited.
func (i relayInjector) getAddressBehindRelay(nodeID uint64) string {
	const portsPerBlock = 32
	for int(nodeID)/portsPerBlock >= len(i.portBlocks) {
		i.portBlocks = append(i.portBlocks, harness.ReservePorts(i.t, portsPerBlock))
	}
	return harness.FormatLoopbackAddress(i.portBlocks[nodeID/portsPerBlock] + int(nodeID%portsPerBlock))
}

func (i relayInjector) restartWithoutRelay(nodeID uint64, relayed relayedNode) {
	relayed.process.Kill()
	require.NoError(i.t, relayed.relay.Close())
	processInjector(i).startAndWaitForNode(nodeID)
}

func (i relayInjector) restartBehindRelay(relays *relaySet, nodeID uint64) relayedNode {
	node := getNode(i.status.Status, nodeID)
	nodeAddress := i.getAddressBehindRelay(nodeID)
	i.cluster.KillNode(i.t, nodeID)
	relayed := relayedNode{
		relay:   relays.startRelay(i.t, node.PeerAddress, nodeAddress),
		process: harness.StartProcess(i.t, filepath.Join(i.t.TempDir(), "node.log"), slices.Concat(node.Command, []string{"--listen-peer", nodeAddress})...),
	}
	processInjector(i).waitForNewProcess(nodeID, node.PID)
	return relayed
}

// partitionLeaders twice separates a leader from its followers, while it still reaches the gateways
// and the coordinators. Only the terms that the coordinators hold tell it of its successor.
func (i relayInjector) partitionLeaders() {
	w, shard := i.workload, i.selectShard()
	relays, nodes := &relaySet{nodeIDs: map[uint64]bool{}}, map[uint64]relayedNode{}
	for _, nodeID := range shard.Replicas {
		relays.nodeIDs[nodeID] = true
	}
	for _, nodeID := range shard.Replicas {
		nodes[nodeID] = i.restartBehindRelay(relays, nodeID)
	}
	for _, duringPartition := range []func(leader uint64){
		func(leader uint64) {
			if i.random.IntN(2) == 0 {
				processInjector(i).restartCoordinators()
			}
			i.cluster.WaitForLeader(i.t, shard.ID, leader)
		},
		// The old leader resumes with queued reads and its old term, after its successor has committed
		// writes. The restarted coordinators know no term, and the paused successor cannot report its own.
		// One gateway reaches only the old leader, so it would accept that leader's answers.
		func(leader uint64) {
			gatewayIndex := i.random.IntN(2)
			relays.gatewayID.Store(i.status.GetNodesWithRole(harness.RoleGateway)[gatewayIndex].ID)
			nodes[leader].process.SendSignal(i.t, syscall.SIGSTOP)
			successor := i.cluster.WaitForLeader(i.t, shard.ID, leader)
			for _, namespace := range namespaces {
				w.sendWrite(w.clients[1-gatewayIndex], write{key: podPrefix + namespace + "/probe", expectedRevision: unconditional}, "")
				w.sendWrite(w.clients[1-gatewayIndex], write{key: eventPrefix + namespace + "/probe", expectedRevision: unconditional, lease: w.lease, ttl: eventTTL}, "")
			}
			nodes[successor].process.SendSignal(i.t, syscall.SIGSTOP)
			processInjector(i).killCoordinators()
			w.requireRead(i.t, read{kind: readPoint, keyRange: newSingleKeyRange(rootPrefix + "health")})
			var reads sync.WaitGroup
			defer reads.Wait()
			for index := range 10 * len(namespaces) {
				key := []string{podPrefix, eventPrefix}[index/len(namespaces)%2] + namespaces[index%len(namespaces)] + "/probe"
				reads.Go(func() {
					time.Sleep(time.Duration(index) * 5 * time.Millisecond)
					w.sendRead(w.clients[gatewayIndex], read{kind: readPoint, keyRange: newSingleKeyRange(key)})
				})
			}
			time.Sleep(100 * time.Millisecond) // The first reads wait in the paused leader's socket.
			nodes[leader].process.SendSignal(i.t, syscall.SIGCONT)
			time.Sleep(time.Second)
			nodes[successor].process.SendSignal(i.t, syscall.SIGCONT)
		},
	} {
		i.writeProbes()
		leader := i.cluster.WaitForLeader(i.t, shard.ID)
		previousCount := relays.delayedCount.Load()
		relays.isolatedID.Store(leader)
		duringPartition(leader)
		i.sleepRandomly(500 * time.Millisecond)
		relays.isolatedID.Store(0)
		require.Greater(i.t, relays.delayedCount.Load(), previousCount, "reads that the partition delayed")
	}
	for _, nodeID := range shard.Replicas {
		i.restartWithoutRelay(nodeID, nodes[nodeID])
	}
}
