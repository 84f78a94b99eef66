package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const activationDelay = 2 * time.Second

func (s *simulation) startsInEarlierVersion() bool { return s.options.Seed%4 == 2 }

// limitVersion makes a quarter of the seeds found their cluster in codec.MinActiveVersion, and an eighth in
// codec.ReleasedVersion, because one gateway accepts no later one.
func (s *simulation) limitVersion() {
	if s.startsInEarlierVersion() {
		s.listMachines(cluster.RoleGateway)[0].maxVersion = codec.MinActiveVersion
	} else if s.options.Seed%8 == 4 {
		s.listMachines(cluster.RoleGateway)[0].maxVersion = codec.ReleasedVersion
	}
}

// liftVersionLimit restarts that gateway without its limit, and returns it.
func (s *simulation) liftVersionLimit(task *eventloop.Task) *machine {
	upgraded := s.listMachines(cluster.RoleGateway)[0]
	upgraded.maxVersion = codec.MaxVersion
	s.crashMachines(upgraded)
	s.restartMachines(upgraded)
	s.waitUntil(task, "the upgraded gateway to be ready", func() bool { return upgraded.process.CheckReadiness() == nil })
	return upgraded
}

// startUpgrade lifts that limit in half of those seeds. The newest version then becomes active during the
// faults, after activationDelay or by the operator's command.
func (s *simulation) startUpgrade(task *eventloop.Task) {
	if s.options.Seed%8 != 6 && s.options.Seed%16 != 12 {
		return
	}
	upgraded := s.liftVersionLimit(task)
	s.world.Schedule(s.world.DrawDuration(0, minFaultPhase), func() {
		if p := upgraded.process; p != nil && !s.isStopping {
			s.runOnProcess(p, func() {
				p.Loop.StartTask(func(task *eventloop.Task) {
					_, err := p.Catalog.CallAdmin(task, admin.MethodFinishUpgrade, nil, activationDelay)
					s.logger.Debug("asked to finish the upgrade", "error", err)
				})
			})
		}
	})
}

// checkVersions checks a catalog state. The world checks messages, and a node its log entries and records.
func (s *simulation) checkVersions(state *cluster.State) {
	active := state.GetFormatVersion()
	if active < codec.MaxVersion && codec.FindJSONVersion(state) > active {
		s.reportViolation(RuleUnexpectedError, "catalog version %d has a field that format version %d lacks", state.Version, active)
	}
	for _, m := range s.machines {
		if m.maxVersion != 0 && m.maxVersion < active {
			s.reportViolation(RuleUnexpectedError, "format version %d is active, but node %d accepts %d at most", active, m.ID, m.maxVersion)
		}
	}
}
