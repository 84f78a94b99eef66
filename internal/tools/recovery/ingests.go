package recovery

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// keepUnfinishedIngest keeps clients off a restore or an import that all shards, or one with a majority, are in, unless some
// disk has seen its end.
func (p *planner) keepUnfinishedIngest(groups []*group) {
	id := p.State.IngestID
	// The repetition of an interrupted ingest may have reached only the catalog.
	isInIngest := func(g *group) bool {
		return g.best.IsIngesting && (g.best.IngestID == id || p.previous.IsIngesting && p.previous.IngestID == id)
	}
	hasOtherData := slices.ContainsFunc(groups, func(g *group) bool {
		return len(g.best.OwnedSpans) > 0 && g.best.IngestID != id && !isInIngest(g) && g.best.LastMove != 0
	})
	isIngesting := func(g *group) bool { return isInIngest(g) && (g.hasMajority() || !hasOtherData) }
	hasFinished := func(g *group) bool { return g.best.IngestID == id && !g.best.IsIngesting }
	if slices.ContainsFunc(groups, isIngesting) && !slices.ContainsFunc(groups, hasFinished) && (p.previous.IngestID < id || p.previous.IsIngesting) {
		p.State.IsIngesting = true
		p.addAction("A restore or an import is unfinished. The cluster refuses clients until you repeat it, or pass --abort.")
	} else if slices.ContainsFunc(groups, func(g *group) bool { return g.best.IsIngesting }) {
		// Those shards must still log the end, or the next recovery or restore would take their data for a partial copy.
		p.State.IngestRevision = p.State.Sequencer.Base
	}
}

// finishSealedFills opens the keys of each fill that its shard has sealed. The command may have exited before any
// storage node had stored the end of the fill. It seals only after its last write, and no command can change the keys afterward.
func (p *planner) finishSealedFills(groups []*group) {
	for index := range p.State.Recoveries {
		fill := &p.State.Recoveries[index]
		if !fill.IsRestoring {
			continue
		}
		unsealed := fill.Spans
		for _, g := range groups {
			// The keys of a fill do not move, so a later shard has them only from a further recovery.
			if g.id >= fill.Successor {
				unsealed = keyspace.SubtractSpans(unsealed, g.best.SealedSpans)
			}
		}
		if len(unsealed) > 0 {
			p.addAction("The keys in %v stay refused until you run `kshard recover shard %d` with --backup or --empty.", fill.Spans, fill.Shard)
			continue
		}
		fill.IsRestoring, fill.FilledRevision = false, p.State.Sequencer.Base
		p.addAction("`kshard recover shard %d` has written all its objects, and clients can use them.", fill.Shard)
	}
}
