package recovery

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// keepStandby keeps a standby promotable if its shards have all their writes. The surviving record may be stale, so the
// shards may have, and a paused follower may still send, a part of any later changes. The new record therefore skips to a
// limit that no command can reach, which leaves a revert or a load.
func (p *planner) keepStandby(groups []*group) {
	const unreachableSequence = 1 << 52
	previous := p.previous.GetStandby()
	if previous == nil || !p.State.IsIngesting {
		return
	}
	stored, isIntact := previous.Stored, p.State.GetFormatVersion() >= codec.Version7 && previous.IngestID == p.State.IngestID && len(p.State.ListShardSpans(0)) == 0
	for _, g := range groups {
		if len(p.State.ListShardSpans(g.id)) > 0 {
			isIntact = isIntact && g.hasMajority() && g.best.IsIngesting && g.best.IngestID == previous.IngestID
			// The history below a later complete state is gone.
			stored.Revision = max(stored.Revision, g.best.CompleteRevision)
		}
	}
	if !isIntact {
		p.addLoss("LOST: the state of the standby. Only `kshard restore` with the LOCATION can load it again")
		return
	}
	floor := p.State.Sequencer.Base
	p.State.Standby = &cluster.Standby{
		IngestID: previous.IngestID, ArchiveID: previous.ArchiveID, Stored: stored, IsSkipping: true,
		Limit: cluster.ArchivePosition{Sequence: unreachableSequence, Revision: floor, Ceiling: floor, Time: stored.Time},
	}
	p.addAction("The cluster stays a standby. `kshard restore --promote` opens it at revision %d, and a command with the LOCATION loads it again.", stored.Revision)
}
