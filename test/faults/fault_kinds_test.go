//go:build linux

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	quarantineMessage = "moved the store aside"
	damageMessage     = "replica is damaged"
	rebuildMessage    = "rebuilt replica"
)

func listFaultKinds() []faultKind {
	kinds := []faultKind{
		{name: "kill all nodes", inject: func(n *nemesis, _ []*node) func() bool { return n.injectKill(n.reserveNodes(n.nodes)) }},
		{name: "kill all gateways", inject: func(n *nemesis, _ []*node) func() bool { return n.injectKill(n.reserveNodes(n.listNodes(gatewayRole))) }},
		{name: "kill all coordinators", inject: func(n *nemesis, _ []*node) func() bool {
			return n.injectKill(n.reserveNodes(n.listNodes(coordinatorRole)))
		}},
		{name: "power loss of all nodes", needsIsolation: true, inject: func(n *nemesis, _ []*node) func() bool { return n.injectPowerLoss(n.reserveNodes(n.nodes)) }},
		{name: "power loss of a shard", needsIsolation: true, inject: func(n *nemesis, _ []*node) func() bool {
			return n.injectPowerLoss(n.reserveNodes(n.listReplicas(n.status, selectElement(n.random, n.status.Shards).ID)))
		}},
		{name: "partition into halves", needsIsolation: true, inject: (*nemesis).injectBisection},
		{name: "partition of some links", role: storageRole, canOverlap: true, needsIsolation: true, inject: (*nemesis).injectPartialPartition},
		{name: "stalled disk of storage", role: storageRole, canOverlap: true, needsIsolation: true, inject: (*nemesis).injectStalledDisk},
	}
	addKinds := func(roles []cluster.Role, templates ...faultKind) {
		for _, template := range templates {
			for _, role := range roles {
				kind := template
				kind.name, kind.role = fmt.Sprint(template.name, " of ", role), role
				kinds = append(kinds, kind)
			}
		}
	}
	addKinds([]cluster.Role{storageRole, coordinatorRole, gatewayRole},
		faultKind{name: "kill", canOverlap: true, inject: (*nemesis).injectKill},
		faultKind{name: "pause", canOverlap: true, inject: (*nemesis).injectPause},
		faultKind{name: "graceful stop", canOverlap: true, inject: (*nemesis).injectStop},
		faultKind{name: "symmetric partition", canOverlap: true, needsIsolation: true, inject: (*nemesis).injectIsolation},
		faultKind{name: "outbound partition", canOverlap: true, needsIsolation: true, inject: func(n *nemesis, targetNodes []*node) func() bool {
			return n.network.cutOneWay(targetNodes, excludeNodes(n.nodes, targetNodes...)).restoreLinks
		}},
		faultKind{name: "inbound partition", canOverlap: true, needsIsolation: true, inject: func(n *nemesis, targetNodes []*node) func() bool {
			return n.network.cutOneWay(excludeNodes(n.nodes, targetNodes...), targetNodes).restoreLinks
		}},
	)
	addKinds([]cluster.Role{storageRole, coordinatorRole},
		faultKind{name: "power loss", canOverlap: true, needsIsolation: true, inject: (*nemesis).injectPowerLoss},
		faultKind{name: "full disk", needsIsolation: true, inject: (*nemesis).injectFullDisk},
		faultKind{name: "empty disk", inject: (*nemesis).injectEmptyDisk},
		faultKind{name: "old disk", inject: (*nemesis).injectOldDisk},
		faultKind{name: "corrupt log", inject: func(n *nemesis, targetNodes []*node) func() bool {
			n.corruptFiles(targetNodes, "wal/*.wal")
			return n.startOnBadDisks(targetNodes)
		}},
		faultKind{name: "corrupt tables", inject: func(n *nemesis, targetNodes []*node) func() bool {
			n.corruptFiles(targetNodes, "replica-*/*.sst")
			return n.startWithDamagedReplicas(targetNodes, n.countReplicas)
		}},
		faultKind{name: "corrupt manifest", inject: (*nemesis).injectCorruptManifest},
	)
	return kinds
}

// newRepair returns the repair of a fault whose injection has verified its effect.
func newRepair(action func(...*node), targetNodes []*node) func() bool {
	return func() bool {
		action(targetNodes...)
		return true
	}
}

func (*nemesis) injectKill(targetNodes []*node) func() bool {
	killNodes(targetNodes...)
	return newRepair(startNodes, targetNodes)
}

func (*nemesis) injectPause(targetNodes []*node) func() bool {
	pauseNodes(targetNodes...)
	return newRepair(resumeNodes, targetNodes)
}

func (*nemesis) injectStop(targetNodes []*node) func() bool {
	for _, targetNode := range targetNodes {
		targetNode.stopProcess()
	}
	return newRepair(startNodes, targetNodes)
}

func (*nemesis) injectPowerLoss(targetNodes []*node) func() bool {
	cutPower(targetNodes...)
	return newRepair(startNodes, targetNodes)
}

func (n *nemesis) injectIsolation(targetNodes []*node) func() bool {
	return n.network.cutLinks(targetNodes, excludeNodes(n.nodes, targetNodes...)).restoreLinks
}

func (n *nemesis) selectHalf(nodes []*node) (half []*node) {
	for _, index := range n.random.Perm(len(nodes))[:len(nodes)/2] {
		half = append(half, nodes[index])
	}
	return half
}

func (n *nemesis) injectBisection([]*node) func() bool {
	return n.injectIsolation(n.selectHalf(n.nodes))
}

func (n *nemesis) injectPartialPartition(targetNodes []*node) func() bool {
	return n.network.cutLinks(targetNodes, n.selectHalf(excludeNodes(n.nodes, targetNodes...))).restoreLinks
}

func (*nemesis) injectStalledDisk(targetNodes []*node) func() bool {
	targetNodes[0].disk.blockWrites()
	return func() bool {
		targetNodes[0].disk.unblockWrites()
		return true
	}
}

// injectFullDisk returns once the target node has halted or has reported the lack of space. It may run
// on inside files that it has already allocated.
func (n *nemesis) injectFullDisk(targetNodes []*node) func() bool {
	targetNode := targetNodes[0]
	process := targetNode.process
	targetNode.process = nil // Its exit is not a failure.
	n.waitForStatus(targetNode.String()+" notices its full disk", func(status admin.Status) error {
		if targetNode.disk.fillSpace(0); !process.HasExited() && !hasProblem(status, fmt.Sprintf("disk of %s is nearly full", targetNode)) {
			return errors.New("the node is running and reports free space")
		}
		return nil
	})
	return func() bool {
		targetNode.disk.releaseSpace()
		if targetNode.process = process; strings.Contains(process.ReadLog(n.t), "no space left on device") {
			process.Kill() // It may be about to halt.
			targetNode.process = nil
			targetNode.startProcess()
		}
		return true
	}
}

func (n *nemesis) injectEmptyDisk(targetNodes []*node) func() bool {
	killNodes(targetNodes...)
	for _, targetNode := range targetNodes {
		require.NoError(n.t, os.RemoveAll(targetNode.getDataDirectory()))
		n.expectNewReplicas(targetNode)
	}
	return newRepair(startNodes, targetNodes)
}

// injectOldDisk rolls each target node back by one restart and the writes that followed it.
func (n *nemesis) injectOldDisk(targetNodes []*node) func() bool {
	getCopyPath := func(targetNode *node) string { return targetNode.getDataDirectory() + ".old" }
	killNodes(targetNodes...)
	for _, targetNode := range targetNodes {
		harness.RequireCommand(n.t, "cp", "--archive", targetNode.getDataDirectory(), getCopyPath(targetNode))
	}
	startNodes(targetNodes...)
	n.waitUntilHealthy()
	killNodes(targetNodes...)
	for _, targetNode := range targetNodes {
		require.NoError(n.t, os.RemoveAll(targetNode.getDataDirectory()))
		require.NoError(n.t, os.Rename(getCopyPath(targetNode), targetNode.getDataDirectory()))
	}
	return n.startOnBadDisks(targetNodes)
}

// injectCorruptManifest accepts two recoveries. Pebble takes a damaged end of its manifest for a
// torn write and opens an earlier state, which the Raft log repairs if it reaches back that far.
// Otherwise the node rebuilds the replica.
func (n *nemesis) injectCorruptManifest(targetNodes []*node) func() bool {
	n.corruptFiles(targetNodes, "replica-*/MANIFEST-*")
	return n.startWithDamagedReplicas(targetNodes, func(targetNode *node) int { return strings.Count(targetNode.process.ReadLog(n.t), damageMessage) })
}

// startWithDamagedReplicas requires that each target node keeps its store and rebuilds the damaged replicas.
func (n *nemesis) startWithDamagedReplicas(targetNodes []*node, countDamagedReplicas func(*node) int) func() bool {
	startNodes(targetNodes...)
	for _, targetNode := range targetNodes {
		targetNode.waitUntilReady()
		expectedCount := countDamagedReplicas(targetNode)
		n.afterRepair = append(n.afterRepair, func() {
			targetNode.waitForLog(rebuildMessage, expectedCount)
			require.NotContains(n.t, targetNode.process.ReadLog(n.t), quarantineMessage)
		})
	}
	return func() bool { return true }
}

// corruptFiles inverts one bit in every 64 bytes of the files of the store that match pattern,
// and spares only a header. The graceful stop flushes every database, so each has tables.
func (n *nemesis) corruptFiles(targetNodes []*node, pattern string) {
	const headerSize, stride = 32, 64
	for _, targetNode := range targetNodes {
		targetNode.stopProcess()
		paths, err := filepath.Glob(filepath.Join(targetNode.getDataDirectory(), "store", pattern))
		require.NoError(n.t, err)
		require.NotEmpty(n.t, paths, "files of %s that match %q", targetNode, pattern)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(n.t, err)
			for offset := headerSize + n.random.IntN(stride); offset < len(content); offset += stride {
				content[offset] ^= 1
			}
			require.NoError(n.t, os.WriteFile(path, content, 0o600))
		}
	}
}

// startOnBadDisks requires that each target node discards its store. An overlapping fault then
// interrupts the replacement of its replicas.
func (n *nemesis) startOnBadDisks(targetNodes []*node) func() bool {
	startNodes(targetNodes...)
	for _, targetNode := range targetNodes {
		targetNode.waitForLog(quarantineMessage, 1)
		n.expectNewReplicas(targetNode)
	}
	return func() bool { return true }
}

// expectNewReplicas makes the round wait until targetNode has recreated each of its replicas.
func (n *nemesis) expectNewReplicas(targetNode *node) {
	replicaCount := n.countReplicas(targetNode)
	n.afterRepair = append(n.afterRepair, func() { targetNode.waitForLog("created replica", replicaCount) })
}

func (n *nemesis) countReplicas(targetNode *node) (replicaCount int) {
	for _, shard := range append(slices.Clone(n.status.Shards), n.status.Catalog) {
		if slices.Contains(shard.Replicas, targetNode.ID) {
			replicaCount++
		}
	}
	return replicaCount
}
