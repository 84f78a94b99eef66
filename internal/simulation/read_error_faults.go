package simulation

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func init() {
	registerFaults([]fault{
		{name: "unreadable file", inject: injectUnreadableFile},
		{name: "read errors on a whole group", inject: injectTransientReadErrors, isExclusive: true},
	})
}

// injectUnreadableFile fails every read of one file of a database from a start of its node until the file is unused.
func injectUnreadableFile(s *simulation, task *eventloop.Task) bool {
	awaitRandomMessage(s, task)
	targetNode, _, id := drawIntactReplica(s)
	if targetNode == nil {
		return false
	}
	s.crashMachines(targetNode)
	path := drawDatabaseFile(s, targetNode.fs, id)
	isInodeDamaged := s.drawChance(0.5)
	s.logger.Debug("failing the reads of a file", "node", targetNode.ID, "path", path, "is_inode_damaged", isInodeDamaged)
	targetNode.readFaults.FailReads(func(operation errorfs.Op) bool {
		return operation.Path == path && (isInodeDamaged || world.IsDataRead(operation))
	})
	defer targetNode.readFaults.RestoreReads()
	s.restartMachines(targetNode)
	waitForDamageRepair(s, task, targetNode)
	return path != ""
}

// injectTransientReadErrors briefly fails the reads of all databases on the nodes of one group. Their
// replicas may all stop, and must return without a source for a rebuild.
func injectTransientReadErrors(s *simulation, task *eventloop.Task) bool {
	awaitRandomMessage(s, task)
	targetNodes := s.listReplicaMachines(drawGroup(s))
	isRestarting := s.drawChance(0.5) // A start reads every database.
	if isRestarting {
		s.crashMachines(targetNodes...)
	}
	for _, m := range targetNodes {
		m.readFaults.FailReads(func(operation errorfs.Op) bool {
			return world.IsDataRead(operation) && strings.Contains(operation.Path, "/replica-")
		})
	}
	if isRestarting {
		s.restartMachines(targetNodes...)
	}
	waitDuringFault(s, task)
	for _, m := range targetNodes {
		m.readFaults.RestoreReads()
	}
	s.waitUntil(task, "the replicas to return after read errors", func() bool {
		return !slices.ContainsFunc(targetNodes, func(m *machine) bool { return m.process == nil || hasActiveAlarm(m) })
	})
	return true
}
