package recovery

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// decideDeletions ends the unfinished range deletions. Each is committed if any disk has seen its commit,
// and otherwise aborted. A shard that has finished one ignores the decision.
func (p *planner) decideDeletions(groups []*group) {
	known := slices.Clone(p.previous.Deletions)
	var committedIDs []uint64
	for _, g := range groups {
		for _, survivor := range g.survivors {
			committedIDs = append(committedIDs, survivor.CommittedDeletionIDs...)
			if survivor.Deletion != nil {
				p.addDeletion(g, *survivor.Deletion)
				known = append(known, *survivor.Deletion)
			}
		}
	}
	for _, deletion := range known {
		if deletion.Phase == cluster.DeletionCommitted {
			committedIDs = append(committedIDs, deletion.ID)
		}
	}
	committed := slices.DeleteFunc(known, func(d cluster.Deletion) bool { return !slices.Contains(committedIDs, d.ID) })
	for _, deletion := range committed {
		for _, g := range groups {
			if slices.Contains(deletion.PendingShards, g.id) || p.hasMissedDeletion(g, deletion) {
				p.addDeletion(g, deletion)
			}
		}
	}
	p.reportDeletionsInFills(committed)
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

// hasMissedDeletion reports whether g continues with keys of deletion, from a state before it. A surviving catalog
// may be stale, so the revision must prove that g has no key which was written after the commit.
func (p *planner) hasMissedDeletion(g *group, deletion cluster.Deletion) bool {
	revision := max(g.best.LastRevision, p.findEmptyOriginRevision(g.id))
	return g.best.CatalogVersion < deletion.ID && revision <= deletion.Revision && slices.ContainsFunc(g.best.OwnedSpans, deletion.Span.Overlaps)
}

// findEmptyOriginRevision returns the revision at which shard, or a shard whose data it has inherited, began as an empty
// successor, or zero. Such a shard has no revision of its own until its first write.
func (p *planner) findEmptyOriginRevision(shard domain.ShardID) domain.Revision {
	for _, recovery := range slices.Backward(p.previous.Recoveries) {
		if recovery.Successor != shard {
			continue
		}
		if recovery.Source == 0 {
			return recovery.Revision
		}
		shard = recovery.Shard
	}
	return 0
}

// reportDeletionsInFills names the keys of the committed deletions that an unfinished fill may restore. The fill
// must not omit them: the reports may be stale, and a restore may have written the same objects after the deletion.
func (p *planner) reportDeletionsInFills(committed []cluster.Deletion) {
	for index, deletion := range committed {
		if slices.ContainsFunc(committed[:index], func(d cluster.Deletion) bool { return d.ID == deletion.ID }) {
			continue
		}
		for _, fill := range p.State.Recoveries {
			spans := keyspace.IntersectSpans(fill.Spans, []keyspace.Span{deletion.Span.Span})
			continued := p.State.FindDeletion(deletion.ID)
			if fill.IsRestoring && len(spans) > 0 && (continued == nil || !slices.Contains(continued.PendingShards, fill.Successor)) {
				p.addLoss("MAY BE LOST: the range delete of %v, because `kshard recover shard %d` with --backup also restores the objects that it has deleted in %v",
					deletion.Span, fill.Shard, spans)
			}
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
		deletion.PendingShards = nil
		s.Deletions = append(s.Deletions, deletion)
		slices.SortFunc(s.Deletions, func(a, b cluster.Deletion) int { return cmp.Compare(a.ID, b.ID) })
	}
	if added := s.FindDeletion(deletion.ID); !slices.Contains(added.PendingShards, shard) {
		added.PendingShards = append(added.PendingShards, shard)
	}
}
