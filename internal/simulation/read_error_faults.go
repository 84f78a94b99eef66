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
		{name: "unreadable file", inject: (*simulation).injectUnreadableFile},
		{name: "read errors on a whole group", inject: (*simulation).injectTransientReadErrors, isExclusive: true},
	})
}

// injectUnreadableFile fails every read of one file of a database from a start of its node until the file is unused.
func (s *simulation) injectUnreadableFile(task *eventloop.Task) bool {
	s.awaitRandomMessage(task)
	victim, _, id := s.drawIntactReplica()
	if victim == nil {
		return false
	}
	s.crashMachines(victim)
	path := s.drawDatabaseFile(victim.fs, id)
	isInodeDamaged := s.drawChance(0.5)
	s.logger.Debug("failing the reads of a file", "node", victim.ID, "path", path, "is_inode_damaged", isInodeDamaged)
	victim.readFaults.FailReads(func(operation errorfs.Op) bool {
		return operation.Path == path && (isInodeDamaged || world.IsDataRead(operation))
	})
	defer victim.readFaults.RestoreReads()
	s.restartMachines(victim)
	s.waitForDamageRepair(task, victim)
	return path != ""
}

// injectTransientReadErrors briefly fails the reads of all databases on the nodes of one group. Their
// replicas may all stop, and must return without a source for a rebuild.
func (s *simulation) injectTransientReadErrors(task *eventloop.Task) bool {
	s.awaitRandomMessage(task)
	victims := s.listReplicaMachines(s.drawGroup())
	isRestarting := s.drawChance(0.5) // A start reads every database.
	if isRestarting {
		s.crashMachines(victims...)
	}
	for _, m := range victims {
		m.readFaults.FailReads(func(operation errorfs.Op) bool {
			return world.IsDataRead(operation) && strings.Contains(operation.Path, "/replica-")
		})
	}
	if isRestarting {
		s.restartMachines(victims...)
	}
	s.waitDuringFault(task)
	for _, m := range victims {
		m.readFaults.RestoreReads()
	}
	s.waitUntil(task, "the replicas to return after read errors", func() bool {
		return !slices.ContainsFunc(victims, func(m *machine) bool { return m.process == nil || hasActiveAlarm(m) })
	})
	return true
}
