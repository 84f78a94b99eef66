package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// ceilingLimit keeps the sequencer's ceiling from growing faster than cluster.ComputeClockRevision during one term.
// It starts without credit, so any sequence of terms obeys the same rate.
type ceilingLimit struct {
	// proposedCeiling bounds the ceiling that the admitted commands can produce.
	proposedCeiling domain.Revision
	// The limit was startCeiling at startTime, which is monotonic.
	startCeiling domain.Revision
	startTime    time.Duration
}

// admitCommand reports whether the leader, whose applied state is state, may propose command at now.
func (l *ceilingLimit) admitCommand(state *cluster.State, command catalogstate.Command, now time.Duration) bool {
	if l.proposedCeiling == 0 {
		l.proposedCeiling, l.startCeiling = state.Sequencer.Ceiling, state.Sequencer.Ceiling
	}
	l.proposedCeiling = max(l.proposedCeiling, state.Sequencer.Ceiling)
	ceiling, step := l.proposedCeiling, state.GetCeilingStep()
	switch command := command.(type) {
	case catalogstate.StartMember:
		if hasMemberStarted(state, command.Member) {
			ceiling += step
		}
	case catalogstate.OpenEpoch:
		ceiling += step
	case catalogstate.RaiseCeiling:
		ceiling = max(ceiling, min(command.Counter, ceiling)+step)
	case catalogstate.ReserveRevisions:
		// The floor of a restore or an import is the origin of the limit.
		if next, _, err := catalogstate.ApplyCommand(state, command); err == nil && next.Sequencer.Ceiling > ceiling {
			*l = ceilingLimit{proposedCeiling: next.Sequencer.Ceiling, startCeiling: next.Sequencer.Ceiling, startTime: now}
		}
		return true
	}
	// A cluster without a history floor has started at revision 1, too far behind the clock to reach it.
	if state.HistoryFloor > 0 && ceiling > max(l.proposedCeiling, l.startCeiling+cluster.CountRevisions(now-l.startTime)) {
		return false
	}
	l.proposedCeiling = ceiling
	return true
}

func hasMemberStarted(state *cluster.State, identity cluster.SequencerMember) bool {
	for _, member := range state.Sequencer.Members {
		if member.HasSameIdentity(identity) {
			return member.HasStarted
		}
	}
	return false
}
