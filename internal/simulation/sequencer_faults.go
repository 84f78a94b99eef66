package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// injectSequencerChurn drives the members' counters apart with large allocations over links that
// keep failing, while members restart and epochs change. Ordinary traffic keeps the counters so
// close together that a wrong choice among them rarely shows.
func (s *simulation) injectSequencerChurn(task *eventloop.Task) bool {
	coordinators := s.listMachines(cluster.RoleCoordinator)
	callers := excludeMachines(s.machines, coordinators...)
	for range 4 + s.random.IntN(8) {
		var undos []func()
		for _, caller := range callers {
			for _, coordinator := range coordinators {
				if s.drawChance(0.45) {
					undos = append(undos, s.blockLinks([]*machine{caller}, []*machine{coordinator}))
				}
			}
		}
		for range 6 {
			s.allocateRevisions(drawElement(s.random, callers...).process, 2)
			task.Sleep(s.drawSkewedDuration(20 * time.Millisecond))
		}
		if victim := drawElement(s.random, coordinators...); s.drawChance(0.4) {
			s.crashMachines(victim)
			s.restartMachines(victim)
		} else if s.drawChance(0.2) {
			s.sealEpoch()
		}
		task.Sleep(s.world.DrawDuration(0, 100*time.Millisecond))
		for _, undo := range undos {
			undo()
		}
	}
	return true
}

// allocateRevisions calls the sequencer from p, if not nil, and directly after its answer from up
// to followUpCount other processes in turn.
func (s *simulation) allocateRevisions(p *process, followUpCount int) {
	if p == nil || s.isStopping {
		return
	}
	s.runOnProcess(p, func() {
		floor, count := s.history.GetFloor(), drawElement(s.random, 0, 0, 1, 1+s.random.IntN(1000))
		p.Sequencer.Allocate(count, func(allocated sequencer.Range) {
			if p.isStopped || s.isStopping {
				return
			}
			s.logger.Debug("allocation", "node", p.Loop.ID, "count", count, "last", allocated.Last)
			if count > 0 {
				s.history.AddRevision(floor+1, allocated.GetRevision(0))
			}
			if s.history.AddRevision(floor, allocated.Last); followUpCount > 0 {
				s.allocateRevisions(drawElement(s.random, s.machines...).process, followUpCount-1)
			}
		})
	})
}
