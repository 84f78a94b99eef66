package sharedwatch

import (
	"sort"
	"time"
)

const (
	// historyRetention covers the time from a watch's last bookmark until its client has reconnected.
	historyRetention = 5 * time.Second
	maxHistoryBytes  = 128 << 20
)

// history holds the recent changes of a feed. It is not safe for concurrent use.
type history struct {
	// entries has every change of the feed above startRevision, in order.
	startRevision int64
	entries       []historyEntry
	byteCount     int
}

type historyEntry struct {
	*change
	expiryTime time.Time
}

func (h *history) appendChanges(changes []*change, now time.Time) {
	for _, c := range changes {
		h.entries = append(h.entries, historyEntry{c, now.Add(historyRetention)})
		h.byteCount += c.byteCount
	}
	h.trimEntries(now)
}

func (h *history) trimEntries(now time.Time) {
	for len(h.entries) > 0 && (h.byteCount > maxHistoryBytes || !now.Before(h.entries[0].expiryTime)) {
		h.startRevision = h.entries[0].revision
		h.byteCount -= h.entries[0].byteCount
		h.entries[0] = historyEntry{}
		h.entries = h.entries[1:]
	}
}

// readChanges returns about maxQueueBytes of the changes above revision, which must be at least startRevision.
// It does not split a revision.
func (h *history) readChanges(revision int64) (changes []*change, hasMore bool) {
	byteCount := 0
	firstIndex := sort.Search(len(h.entries), func(index int) bool { return h.entries[index].revision > revision })
	for _, entry := range h.entries[firstIndex:] {
		if byteCount >= maxQueueBytes && entry.revision > changes[len(changes)-1].revision {
			return changes, true
		}
		changes = append(changes, entry.change)
		byteCount += entry.byteCount
	}
	return changes, false
}
