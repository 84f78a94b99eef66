package oracle

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// RulePartialDeletion is broken if the store selects a snapshot with a part of a range deletion, or one stays incomplete.
// A pinned page must equal the state that the events give, like any other, and only a compaction may refuse it.
const RulePartialDeletion = "partial-range-deletion"

// RangeDeletion is a range deletion that has been sent. Without a reply, its outcome is unknown.
type RangeDeletion struct {
	span  keyspace.Span
	floor domain.Revision
	// previousRevision is the last revision before its deletes, or zero unless it is known to be committed.
	previousRevision domain.Revision
	// revision is that of the reply, or zero.
	revision domain.Revision
}

// AddRangeDeletion records that a deletion of span is being sent.
func (h *History) AddRangeDeletion(span keyspace.Span) *RangeDeletion {
	request := &RangeDeletion{span: span, floor: h.floor}
	h.rangeDeletions = append(h.rangeDeletions, request)
	return request
}

// RemoveRangeDeletion records that request was refused, so it must never apply.
func (h *History) RemoveRangeDeletion(request *RangeDeletion) {
	h.rangeDeletions = slices.DeleteFunc(h.rangeDeletions, func(other *RangeDeletion) bool { return other == request })
}

// AddRangeDeletionReply records the success of request, whose span must be empty at revision. previousRevision is zero if there was no commit.
func (h *History) AddRangeDeletionReply(request *RangeDeletion, previousRevision, revision domain.Revision, deletedCount int64) {
	request.previousRevision, request.revision = previousRevision, revision
	if previousRevision == 0 {
		h.RemoveRangeDeletion(request)
	} else {
		h.AddRevision(request.floor, previousRevision)
		h.AddPage(Page{Span: request.span, Revision: previousRevision, IsCountOnly: true, Count: deletedCount})
	}
	h.AddPage(Page{Span: request.span, Revision: revision, IsCountOnly: true})
	h.AddRevision(request.floor, revision)
}

// spanRevision names the state of a span at one revision.
type spanRevision struct {
	span     keyspace.Span
	revision domain.Revision
}

// AddRangeCommit records that the store has decided to delete the keys that span has at previousRevision. It is idempotent.
func (h *History) AddRangeCommit(span keyspace.Span, previousRevision domain.Revision) {
	if commit := (spanRevision{span, previousRevision}); !slices.Contains(h.rangeCommits, commit) {
		h.rangeCommits = append(h.rangeCommits, commit)
	}
}

// isRangeDeleted reports whether a commit explains the delete event.
func (h *History) isRangeDeleted(event *timedEvent) bool {
	return event.Previous.IsLive() && slices.ContainsFunc(h.rangeCommits, func(commit spanRevision) bool {
		return commit.span.ContainsKey(event.Current.Key) && event.Previous.ModRevision <= commit.revision && commit.revision < event.Current.ModRevision
	})
}

// mayBeRangeDeleted reports whether a commit can delete key inside unwatched. The key's timeline must have its earlier gaps.
func (l *changeLog) mayBeRangeDeleted(key string, unwatched gap) bool {
	state, isKnown := l.getState(key, unwatched.after)
	return slices.ContainsFunc(l.rangeCommits, func(commit spanRevision) bool {
		isPending := unwatched.after < commit.revision || !isKnown || state.IsLive() && state.ModRevision <= commit.revision
		return isPending && commit.revision < unwatched.end.Revision && commit.span.ContainsKey(key)
	})
}

func (l *changeLog) checkRangeDeletions() {
	for _, commit := range l.rangeCommits {
		// The earliest commit takes the earliest request, which leaves the most requests to the later ones.
		index := slices.IndexFunc(l.rangeDeletions, func(r *RangeDeletion) bool { return r.previousRevision == commit.revision })
		if index < 0 {
			index = slices.IndexFunc(l.rangeDeletions, func(r *RangeDeletion) bool {
				return r.previousRevision == 0 && r.span == commit.span && r.floor < commit.revision
			})
		}
		if index < 0 {
			l.report(checker.RulePhantomWrite, "no request explains the deletion of %v after revision %d", commit.span, commit.revision)
			continue
		}
		request := l.rangeDeletions[index]
		request.previousRevision = commit.revision
		l.checkDeleted(commit, spanRevision{commit.span, request.revision})
		for _, page := range l.pages {
			if !page.IsPinned {
				l.checkDeleted(commit, spanRevision{page.Span, page.Revision})
			}
		}
	}
}

// checkDeleted checks that a read above the revision of commit has none of the versions which that deletes.
func (l *changeLog) checkDeleted(commit, read spanRevision) {
	for _, key := range l.keys {
		if read.revision <= commit.revision || !commit.span.ContainsKey(key) || !read.span.ContainsKey(key) {
			continue
		}
		if state, isKnown := l.getState(key, read.revision); isKnown && state.IsLive() && state.ModRevision <= commit.revision {
			l.report(RulePartialDeletion, "%v at revision %d has %s, although %v was deleted after revision %d",
				read.span, read.revision, formatVersion(state), commit.span, commit.revision)
		}
	}
}
