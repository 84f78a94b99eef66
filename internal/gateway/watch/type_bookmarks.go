package watch

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// iterateUnnotifiedTypeWatchers yields the watchers of exactly one type that have not requested progress_notify.
func (h *Hub) iterateUnnotifiedTypeWatchers(yield func(*watcher) bool) {
	for _, t := range h.topics {
		if prefix := h.state.GetLayout().ParseScope(t.span.Start).Type; prefix == "" || t.span != keyspace.NewPrefixSpan(prefix) {
			continue
		}
		for _, w := range t.watchers {
			if !w.WithProgress && !yield(w) {
				return
			}
		}
	}
}

// HasUnnotifiedTypeWatch reports whether a watch of a whole type has not requested progress_notify.
func (h *Hub) HasUnnotifiedTypeWatch() bool {
	for range h.iterateUnnotifiedTypeWatchers {
		return true
	}
	return false
}

// SendTypeBookmarks sends a progress response at or above revision, which the sequencer must have reached, to each
// such watch that started at or below it. A watch gets one response for each revision, however many calls have it.
func (h *Hub) SendTypeBookmarks(revision domain.Revision) {
	for w := range h.iterateUnnotifiedTypeWatchers {
		if revision >= w.StartRevision && revision > w.typeBookmarkRevision && !w.stream.window.isOverfull() {
			w.typeBookmarkRevision = revision
			w.awaitProgress(revision)
			w.checkProgress()
		}
	}
}
