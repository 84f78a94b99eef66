package recovery

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// decideDeletions ends the range deletions for which a replica has a fence. Each is committed if any disk has
// seen its commit, and otherwise aborted. A shard that has finished one ignores the decision.
func (p *planner) decideDeletions(groups []*group) {
	var committedIDs []uint64
	for _, deletion := range p.previous.Deletions {
		if deletion.Phase == cluster.DeletionCommitted {
			committedIDs = append(committedIDs, deletion.ID)
		}
	}
	for _, g := range groups {
		for _, survivor := range g.survivors {
			committedIDs = append(committedIDs, survivor.CommittedDeletionIDs...)
			if survivor.Deletion == nil {
				continue
			}
			if p.addDeletion(g, *survivor.Deletion); survivor.Deletion.Phase == cluster.DeletionCommitted {
				committedIDs = append(committedIDs, survivor.Deletion.ID)
			}
		}
	}
	for index := range p.State.Deletions {
		if deletion := &p.State.Deletions[index]; slices.Contains(committedIDs, deletion.ID) {
			deletion.Phase = cluster.DeletionCommitted
			p.addAction("The range delete of %v is committed, and continues.", deletion.Span)
		} else {
			deletion.Phase = cluster.DeletionAborted
			p.addLoss("MAY BE LOST: the range delete of %v, whose commit no report has; shards %v keep their keys", deletion.Span, deletion.PendingShards)
		}
	}
}

// addDeletion makes the shard that continues g, if any, take part in deletion.
func (p *planner) addDeletion(g *group, deletion cluster.Deletion) {
	s, shard := &p.State, g.id
	if recovery := s.FindRecovery(shard); recovery != nil && recovery.Revision == s.Sequencer.Base {
		shard = recovery.Successor
	}
	if !slices.ContainsFunc(s.Shards[1:], func(kept cluster.Shard) bool { return kept.ID == shard }) {
		return
	}
	if s.FindDeletion(deletion.ID) == nil {
		s.Deletions = append(s.Deletions, deletion)
		slices.SortFunc(s.Deletions, func(a, b cluster.Deletion) int { return cmp.Compare(a.ID, b.ID) })
	}
	if added := s.FindDeletion(deletion.ID); !slices.Contains(added.PendingShards, shard) {
		added.PendingShards = append(added.PendingShards, shard)
	}
}
