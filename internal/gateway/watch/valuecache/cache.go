// Package valuecache restores the previous values that a replica omits from the events of a feed.
package valuecache

import (
	"bytes"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// A retirement covers 1/retiredShare of the entries.
	retiredShare = 8
	// cacheEntryOverhead approximates the memory of an entry besides its value.
	cacheEntryOverhead = 64
)

// Cache holds the values of a feed's recent events, so that the replica can omit them from the next events of
// the same keys. No result depends on the two agreeing: an update that cannot be completed counts as lost.
type Cache struct {
	// From is wire.Subscribe.CachedFrom. It never decreases. Entries below it are retired: they remain for the
	// updates that are under way, until the next retirement or the second maintenance run.
	From domain.Revision
	// maintainedFrom was From at the last maintenance run.
	maintainedFrom domain.Revision
	// revisions ascend. The value at the same index is nil once a later event has replaced it.
	revisions []domain.Revision
	values    [][]byte
	// Size covers the entries that are not retired.
	Size int64
}

// CompleteEvents restores the previous values that the replica has omitted, and returns the highest revision of one
// that it lacks, or zero. It copies the other values, which would retain all messages that arrived with them.
func (c *Cache) CompleteEvents(events []domain.Event) (missing domain.Revision) {
	for index := range events {
		current, previous := &events[index].Current, &events[index].Previous
		if !wire.IsPreviousOmitted(&events[index]) {
			previous.Value = bytes.Clone(previous.Value)
		} else if previous.Key, previous.Value = current.Key, c.takeValue(previous.ModRevision); previous.Value == nil {
			missing = max(missing, previous.ModRevision)
		}
		if current.Value = bytes.Clone(current.Value); current.Value != nil && current.ModRevision >= c.From {
			c.revisions, c.values = append(c.revisions, current.ModRevision), append(c.values, current.Value)
			c.Size += cacheEntryOverhead + int64(len(current.Value))
		}
	}
	return missing
}

func (c *Cache) takeValue(revision domain.Revision) (value []byte) {
	if index, isFound := slices.BinarySearch(c.revisions, revision); isFound {
		if value, c.values[index] = c.values[index], nil; revision >= c.From {
			c.Size -= int64(len(value))
		}
	}
	return value
}

// deleteEntries removes the entries below revision, which must be retired.
func (c *Cache) deleteEntries(revision domain.Revision) {
	count, _ := slices.BinarySearch(c.revisions, revision)
	clear(c.values[:count])
	c.revisions, c.values = c.revisions[count:], c.values[count:]
}

// RunMaintenance deletes the entries that were already retired at the last call.
func (c *Cache) RunMaintenance() {
	c.deleteEntries(c.maintainedFrom)
	c.maintainedFrom = c.From
}

// RetireEntries deletes the retired entries, and retires those below from.
func (c *Cache) RetireEntries(from domain.Revision) {
	c.deleteEntries(c.From)
	c.From = max(c.From, from)
	count, _ := slices.BinarySearch(c.revisions, c.From)
	for _, value := range c.values[:count] {
		c.Size -= cacheEntryOverhead + int64(len(value))
	}
}

// FindRetirementRevision returns the argument of RetireEntries that retires the oldest entries, at least one if
// there is any.
func (c *Cache) FindRetirementRevision() domain.Revision {
	first, _ := slices.BinarySearch(c.revisions, c.From)
	if first == len(c.revisions) {
		return c.From
	}
	return c.revisions[first+(len(c.revisions)-first)/retiredShare] + 1
}

// CloneValues replaces the values of events by copies, which retain no other part of their message. It returns events.
func CloneValues(events []domain.Event) []domain.Event {
	for index := range events {
		current, previous := &events[index].Current, &events[index].Previous
		current.Value, previous.Value = bytes.Clone(current.Value), bytes.Clone(previous.Value)
	}
	return events
}
