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
		faultKind{name: "outbound partition", canOverlap: true, needsIsolation: true, inject: func(n *nemesis, victims []*node) func() bool {
			return n.network.cutOneWay(victims, excludeNodes(n.nodes, victims...)).restoreLinks
		}},
		faultKind{name: "inbound partition", canOverlap: true, needsIsolation: true, inject: func(n *nemesis, victims []*node) func() bool {
			return n.network.cutOneWay(excludeNodes(n.nodes, victims...), victims).restoreLinks
		}},
	)
	addKinds([]cluster.Role{storageRole, coordinatorRole},
		faultKind{name: "power loss", canOverlap: true, needsIsolation: true, inject: (*nemesis).injectPowerLoss},
		faultKind{name: "full disk", needsIsolation: true, inject: (*nemesis).injectFullDisk},
		faultKind{name: "empty disk", inject: (*nemesis).injectEmptyDisk},
		faultKind{name: "old disk", inject: (*nemesis).injectOldDisk},
		faultKind{name: "corrupt log", inject: func(n *nemesis, victims []*node) func() bool {
			n.corruptFiles(victims, "wal/*.wal")
			return n.startOnBadDisks(victims)
		}},
		faultKind{name: "corrupt tables", inject: func(n *nemesis, victims []*node) func() bool {
			n.corruptFiles(victims, "replica-*/*.sst")
			return n.startWithDamagedReplicas(victims, n.countReplicas)
		}},
		faultKind{name: "corrupt manifest", inject: (*nemesis).injectCorruptManifest},
	)
	return kinds
}

// newRepair returns the repair of a fault whose injection has verified its effect.
func newRepair(action func(...*node), victims []*node) func() bool {
	return func() bool {
		action(victims...)
		return true
	}
}

func (*nemesis) injectKill(victims []*node) func() bool {
	killNodes(victims...)
	return newRepair(startNodes, victims)
}

func (*nemesis) injectPause(victims []*node) func() bool {
	pauseNodes(victims...)
	return newRepair(resumeNodes, victims)
}

func (*nemesis) injectStop(victims []*node) func() bool {
	for _, victim := range victims {
		victim.stopProcess()
	}
	return newRepair(startNodes, victims)
}

func (*nemesis) injectPowerLoss(victims []*node) func() bool {
	cutPower(victims...)
	return newRepair(startNodes, victims)
}

func (n *nemesis) injectIsolation(victims []*node) func() bool {
	return n.network.cutLinks(victims, excludeNodes(n.nodes, victims...)).restoreLinks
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

func (n *nemesis) injectPartialPartition(victims []*node) func() bool {
	return n.network.cutLinks(victims, n.selectHalf(excludeNodes(n.nodes, victims...))).restoreLinks
}

func (*nemesis) injectStalledDisk(victims []*node) func() bool {
	victims[0].disk.blockWrites()
	return func() bool {
		victims[0].disk.unblockWrites()
		return true
	}
}

// injectFullDisk returns once the victim has halted or has reported the lack of space. It may run
// on inside files that it has already allocated.
func (n *nemesis) injectFullDisk(victims []*node) func() bool {
	victim := victims[0]
	process := victim.process
	victim.process = nil // Its exit is not a failure.
	n.waitForStatus(victim.String()+" notices its full disk", func(status admin.Status) error {
		if victim.disk.fillSpace(0); !process.HasExited() && !hasProblem(status, fmt.Sprintf("disk of %s is nearly full", victim)) {
			return errors.New("the node is running and reports free space")
		}
		return nil
	})
	return func() bool {
		victim.disk.releaseSpace()
		if victim.process = process; strings.Contains(process.ReadLog(n.t), "no space left on device") {
			process.Kill() // It may be about to halt.
			victim.process = nil
			victim.startProcess()
		}
		return true
	}
}

func (n *nemesis) injectEmptyDisk(victims []*node) func() bool {
	killNodes(victims...)
	for _, victim := range victims {
		require.NoError(n.t, os.RemoveAll(victim.getDataDirectory()))
		n.expectNewReplicas(victim)
	}
	return newRepair(startNodes, victims)
}

// injectOldDisk rolls each victim back by one restart and the writes that followed it.
func (n *nemesis) injectOldDisk(victims []*node) func() bool {
	getCopyPath := func(victim *node) string { return victim.getDataDirectory() + ".old" }
	killNodes(victims...)
	for _, victim := range victims {
		harness.RequireCommand(n.t, "cp", "--archive", victim.getDataDirectory(), getCopyPath(victim))
	}
	startNodes(victims...)
	n.waitUntilHealthy()
	killNodes(victims...)
	for _, victim := range victims {
		require.NoError(n.t, os.RemoveAll(victim.getDataDirectory()))
		require.NoError(n.t, os.Rename(getCopyPath(victim), victim.getDataDirectory()))
	}
	return n.startOnBadDisks(victims)
}

// injectCorruptManifest accepts two recoveries. Pebble takes a damaged end of its manifest for a
// torn write and opens an earlier state, which the Raft log repairs if it reaches back that far.
// Otherwise the node rebuilds the replica.
func (n *nemesis) injectCorruptManifest(victims []*node) func() bool {
	n.corruptFiles(victims, "replica-*/MANIFEST-*")
	return n.startWithDamagedReplicas(victims, func(victim *node) int { return strings.Count(victim.process.ReadLog(n.t), damageMessage) })
}

// startWithDamagedReplicas requires that each victim keeps its store and rebuilds the damaged replicas.
func (n *nemesis) startWithDamagedReplicas(victims []*node, countDamagedReplicas func(*node) int) func() bool {
	startNodes(victims...)
	for _, victim := range victims {
		victim.waitUntilReady()
		expectedCount := countDamagedReplicas(victim)
		n.afterRepair = append(n.afterRepair, func() {
			victim.waitForLog(rebuildMessage, expectedCount)
			require.NotContains(n.t, victim.process.ReadLog(n.t), quarantineMessage)
		})
	}
	return func() bool { return true }
}

// corruptFiles inverts one bit in every 64 bytes of the files of the store that match pattern,
// and spares only a header. The graceful stop flushes every database, so each has tables.
func (n *nemesis) corruptFiles(victims []*node, pattern string) {
	const headerSize, stride = 32, 64
	for _, victim := range victims {
		victim.stopProcess()
		paths, err := filepath.Glob(filepath.Join(victim.getDataDirectory(), "store", pattern))
		require.NoError(n.t, err)
		require.NotEmpty(n.t, paths, "files of %s that match %q", victim, pattern)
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

// startOnBadDisks requires that each victim discards its store. An overlapping fault then
// interrupts the replacement of its replicas.
func (n *nemesis) startOnBadDisks(victims []*node) func() bool {
	startNodes(victims...)
	for _, victim := range victims {
		victim.waitForLog(quarantineMessage, 1)
		n.expectNewReplicas(victim)
	}
	return func() bool { return true }
}

// expectNewReplicas makes the round wait until victim has recreated each of its replicas.
func (n *nemesis) expectNewReplicas(victim *node) {
	replicaCount := n.countReplicas(victim)
	n.afterRepair = append(n.afterRepair, func() { victim.waitForLog("created replica", replicaCount) })
}

func (n *nemesis) countReplicas(victim *node) (replicaCount int) {
	for _, shard := range append(slices.Clone(n.status.Shards), n.status.Catalog) {
		if slices.Contains(shard.Replicas, victim.ID) {
			replicaCount++
		}
	}
	return replicaCount
}
