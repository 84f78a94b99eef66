//go:build linux

package faults

import (
	"testing"

	"github.com/rovana-cloud/kshard/test/harness"
)

const copiedDiskMessage = "the data directory is a copy"

// runWithCombinedRoles runs body on three nodes that have all roles, and so no witness outside their groups.
func runWithCombinedRoles(t *testing.T, name string, body func(a *diskFault)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		diskFaultSlots <- struct{}{}
		t.Cleanup(func() { <-diskFaultSlots })
		options := clusterOptions{shardCount: diskFaultShardCount, hasCombinedRoles: true}
		if isIsolated {
			options.diskBytes = 512 << 20
		}
		a := &diskFault{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
		a.placeMarkers()
		a.writeMarkers()
		body(a)
	})
}

// acceptCopiedDisks restarts nodes with the flags that their logs name.
func acceptCopiedDisks(nodes ...*node) {
	for _, n := range nodes {
		n.waitForLog(copiedDiskMessage, 1)
		n.command = append(n.command, acceptFlagPattern.FindString(n.process.ReadLog(n.t)))
	}
	killNodes(nodes...)
	startNodes(nodes...)
}

func TestCopiedDisksWithCombinedRoles(t *testing.T) {
	// Each script puts the copy $1 back into the data directory $2.
	for name, script := range map[string]string{
		"old copy in a new directory": `rm -r "$2" && mkdir "$2" && tar -C "$1" -c . | tar -C "$2" -x`,
		"old copy over the directory": copyOverDirectory,
		"old copy over the log":       `cp "$1"/store/wal/* "$2/store/wal"`,
	} {
		runWithCombinedRoles(t, name, func(a *diskFault) {
			leader, targetNode, lagging := a.listMembers()
			killNodes(lagging)
			oldDisk := targetNode.copyRunningDisk()
			a.writeMarkers()
			killNodes(leader, targetNode)
			harness.RequireCommand(a.t, "sh", "-c", script, "sh", oldDisk, targetNode.getDataDirectory())
			startNodes(targetNode, lagging)
			targetNode.waitForLog(copiedDiskMessage, 2) // The second warning follows every grace period.
			leader.startProcess()
			a.requireMarkers()
		})
	}
	runWithCombinedRoles(t, "current copies of all nodes", func(a *diskFault) {
		killNodes(a.nodes...)
		for _, n := range a.nodes {
			n.replaceDisk(n.copyDisk())
		}
		startNodes(a.nodes...)
		a.requireMarkers()

		// They are originals now, so two of them start after a power loss and a change of permissions.
		cutPower(a.nodes...)
		harness.RequireCommand(a.t, "chmod", "-R", "g+r", a.nodes[0].getDataDirectory())
		startNodes(a.nodes[:2]...)
		a.writeMarkers()
	})
	runWithCombinedRoles(t, "accepted copy", func(a *diskFault) {
		copied, intact := a.nodes[0], a.nodes[1]
		killNodes(a.nodes...)
		oldDisk := copied.copyDisk()
		copied.replaceDisk(copied.copyDisk())
		startNodes(copied, intact)
		acceptCopiedDisks(copied)
		a.writeMarkers()

		// The flag stays, and does not accept the same contents again.
		killNodes(copied, intact)
		copied.replaceDisk(oldDisk)
		copied.startProcess()
		copied.waitForLog(copiedDiskMessage, 1)
	})
}
