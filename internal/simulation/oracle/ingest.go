package oracle

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// Ingest is a restore or an import.
type Ingest struct {
	// Versions ascend by revision.
	Versions []domain.KeyValue
	// Snapshot is the revision from which an import keeps the history. It is zero for a restore.
	Snapshot domain.Revision
	// FinishRevision is the first revision at which clients must see all of Versions.
	FinishRevision domain.Revision
}

// GetLastRevision returns the source's last revision.
func (i *Ingest) GetLastRevision() domain.Revision { return i.Versions[len(i.Versions)-1].ModRevision }

func (i *Ingest) keepsRevision(revision domain.Revision) bool {
	return i.Snapshot > 0 && i.Snapshot <= revision && revision <= i.GetLastRevision()
}

// CheckIngest is Check for a history in which finished is the only ingest that clients may see. They
// must see all of it or nothing, and no watch may pass it without its versions. Clients must not write
// its keys. No watch of all keys is needed: a key is unchecked from its first unanswered write.
func (h *History) CheckIngest(finished *Ingest) []Violation {
	before, after := h.buildIngestLog(nil), h.buildIngestLog(finished.Versions)
	for _, page := range h.pages {
		if page.Revision >= finished.FinishRevision || (finished.keepsRevision(page.Revision) && !before.acceptsPage(page)) {
			after.checkPage(page)
		} else {
			before.checkPage(page)
		}
	}
	for _, watch := range h.watches {
		hasPassed := watch.after < finished.FinishRevision && watch.Position >= finished.FinishRevision
		if hasPassed && !finished.keepsRevision(watch.after) {
			h.report(checker.RuleWatchEvents, "a watch of %v over (%d, %d] has not expired at the ingest of revision %d",
				watch.Span, watch.after, watch.Position, finished.FinishRevision)
		}
		for _, event := range watch.events {
			if before.timelines[event.Current.Key] != nil {
				continue
			}
			hasPassed = true
			if known := after.changes[event.Current.ModRevision]; known == nil || !isSameState(known.version, event.Current, true) {
				h.report(checker.RulePhantomWrite, "a watch received %s, which no finished ingest has", formatVersion(event.Current))
			}
		}
		if hasPassed {
			after.checkWatch(watch)
		} else {
			before.checkWatch(watch)
		}
	}
	return h.violations
}

// buildIngestLog returns the log of versions and the acknowledged writes.
func (h *History) buildIngestLog(versions []domain.KeyValue) *changeLog {
	l := &changeLog{History: h, timelines: map[string]*timeline{}, changes: map[domain.Revision]*change{}}
	versions = slices.Clone(versions)
	for _, write := range h.writes {
		line := l.getTimeline(write.request.Key)
		if write.reply == nil {
			line.gaps = append(line.gaps, gap{after: write.floor, end: Page{Revision: math.MaxInt64}})
		} else if version, isChange := write.getResult(write.reply.Previous, write.reply.Revision); isChange {
			versions = append(versions, version)
		}
	}
	slices.SortFunc(versions, func(a, b domain.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	for _, version := range versions {
		l.addChange(version)
	}
	l.keys = slices.Sorted(maps.Keys(l.timelines))
	return l
}

func (l *changeLog) acceptsPage(page Page) bool {
	trial := *l
	trial.History = &History{}
	trial.checkPage(page)
	return len(trial.violations) == 0
}
