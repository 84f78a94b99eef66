package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const activationDelay = 100 * time.Millisecond

// planUpgrade makes a quarter of the seeds found their cluster in wire.MinVersion, because one gateway
// accepts no other. Half of those restart that gateway without the limit during the faults.
func (s *simulation) planUpgrade() {
	if s.options.Seed%4 != 2 {
		return
	}
	limited := s.listMachines(cluster.RoleGateway)[0]
	limited.maxVersion = wire.MinVersion
	if s.options.Seed%8 == 2 {
		return
	}
	s.driver.Loop.StartTask(func(task *eventloop.Task) {
		hasClients := s.pollUntil(task, convergenceTimeout, func() bool { return s.hasClients })
		task.Sleep(s.world.DrawDuration(0, minFaultPhase))
		if hasClients && !s.isStopping {
			limited.maxVersion = wire.MaxVersion
			s.crashMachines(limited)
			s.restartMachines(limited)
		}
	})
}

// checkVersions checks a catalog state. The world checks messages, and a node its log entries and records.
func (s *simulation) checkVersions(state *cluster.State) {
	active := state.GetFormatVersion()
	if active < wire.MaxVersion && wire.FindJSONVersion(state) > active {
		s.reportViolation(RuleUnexpectedError, "catalog version %d has a field that format version %d lacks", state.Version, active)
	}
	for _, m := range s.machines {
		if m.maxVersion != 0 && m.maxVersion < active {
			s.reportViolation(RuleUnexpectedError, "format version %d is active, but node %d accepts %d at most", active, m.ID, m.maxVersion)
		}
	}
}
