package watch

import (
	"bytes"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// The caches of all feeds may take 1/cacheBufferShare of Options.BufferBytes. Above that, each retires
	// 1/retiredShare of its entries.
	cacheBufferShare = 4
	retiredShare     = 8
	// cacheEntryOverhead approximates the memory of an entry besides its value.
	cacheEntryOverhead = 64
)

// valueCache holds the values of a feed's recent events, so that the replica can omit them from the next events of
// the same keys. No result depends on the two agreeing: an update that cannot be completed counts as lost.
type valueCache struct {
	// from is wire.Subscribe.CachedFrom. It never decreases. Entries below it are retired: they remain for the
	// updates that are under way, until the next retirement or the second maintenance run.
	from domain.Revision
	// maintainedFrom was from at the last maintenance run.
	maintainedFrom domain.Revision
	// revisions ascend. The value at the same index is nil once a later event has replaced it.
	revisions []domain.Revision
	values    [][]byte
	// size covers the entries that are not retired.
	size int64
}

// completeEvents restores the previous values that the replica has omitted, and returns the highest revision of one
// that it lacks, or zero. It copies the other values, which would retain all messages that arrived with them.
func (c *valueCache) completeEvents(events []domain.Event) (missing domain.Revision) {
	for index := range events {
		current, previous := &events[index].Current, &events[index].Previous
		if !wire.IsPreviousOmitted(&events[index]) {
			previous.Value = bytes.Clone(previous.Value)
		} else if previous.Key, previous.Value = current.Key, c.takeValue(previous.ModRevision); previous.Value == nil {
			missing = max(missing, previous.ModRevision)
		}
		if current.Value = bytes.Clone(current.Value); current.Value != nil && current.ModRevision >= c.from {
			c.revisions, c.values = append(c.revisions, current.ModRevision), append(c.values, current.Value)
			c.size += cacheEntryOverhead + int64(len(current.Value))
		}
	}
	return missing
}

func (c *valueCache) takeValue(revision domain.Revision) (value []byte) {
	if index, isFound := slices.BinarySearch(c.revisions, revision); isFound {
		if value, c.values[index] = c.values[index], nil; revision >= c.from {
			c.size -= int64(len(value))
		}
	}
	return value
}

// deleteEntries removes the entries below revision, which must be retired.
func (c *valueCache) deleteEntries(revision domain.Revision) {
	count, _ := slices.BinarySearch(c.revisions, revision)
	clear(c.values[:count])
	c.revisions, c.values = c.revisions[count:], c.values[count:]
}

func (c *valueCache) runMaintenance() {
	c.deleteEntries(c.maintainedFrom)
	c.maintainedFrom = c.from
}

// retireEntries deletes the retired entries, and retires those below from.
func (c *valueCache) retireEntries(from domain.Revision) {
	c.deleteEntries(c.from)
	c.from = max(c.from, from)
	count, _ := slices.BinarySearch(c.revisions, c.from)
	for _, value := range c.values[:count] {
		c.size -= cacheEntryOverhead + int64(len(value))
	}
}

// findRetirementRevision returns the argument of retireEntries that retires the oldest entries, at least one if
// there is any.
func (c *valueCache) findRetirementRevision() domain.Revision {
	first, _ := slices.BinarySearch(c.revisions, c.from)
	if first == len(c.revisions) {
		return c.from
	}
	return c.revisions[first+(len(c.revisions)-first)/retiredShare] + 1
}

// retireValues tells the replica to send the previous values below from again.
func (f *feed) retireValues(from domain.Revision) {
	isRaised := from > f.values.from
	f.hub.cachedValues.Add(-f.values.size)
	f.values.retireEntries(from)
	f.hub.cachedValues.Add(f.values.size)
	if isRaised && f.node != 0 {
		f.sendSubscribe()
	}
}

func (h *Hub) limitCachedValues() {
	for h.cachedValues.GetHeadroom() < 0 {
		for _, f := range h.feeds {
			f.retireValues(f.values.findRetirementRevision())
		}
	}
}
