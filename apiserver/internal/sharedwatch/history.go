package sharedwatch

import (
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
)

// historyRetention covers the time from a watch's last bookmark until its client has reconnected.
const historyRetention = 5 * time.Second

// history holds the recent changes of a feed. It is not safe for concurrent use.
type history struct {
	budget *memorybudget.Budget
	// changes has every change of the feed above startRevision, in order. entries has the same length.
	startRevision int64
	changes       []*change
	entries       []historyEntry
	memoryBytes   int
}

type historyEntry struct {
	memoryBytes int
	expiryTime  time.Time
}

func (h *history) appendChange(c *change, memoryBytes int, now time.Time) {
	h.changes, h.entries = append(h.changes, c), append(h.entries, historyEntry{memoryBytes, now.Add(historyRetention)})
	h.addMemory(memoryBytes)
}

func (h *history) addMemory(byteCount int) {
	h.budget.ResizeHistory(h.memoryBytes, h.memoryBytes+byteCount)
	h.memoryBytes += byteCount
}

func (h *history) trimEntries(now time.Time) {
	for len(h.entries) > 0 && (!now.Before(h.entries[0].expiryTime) || h.budget.ShouldTrimHistory(h.memoryBytes)) {
		h.startRevision, h.changes[0] = h.changes[0].revision, nil
		h.addMemory(-h.entries[0].memoryBytes)
		h.changes, h.entries = h.changes[1:], h.entries[1:]
	}
}

// readChanges returns the first changes above revision, which must be at least startRevision. It does not split a revision.
func (h *history) readChanges(revision int64) (changes []*change, hasMore bool) {
	changes = h.changes[sort.Search(len(h.changes), func(index int) bool { return h.changes[index].revision > revision }):]
	count := countRevisions(changes)
	return slices.Clone(changes[:count]), count < len(changes)
}
