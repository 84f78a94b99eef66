package promises

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"time"
)

// checker needs no search for a linearization, because revisions name one. It shows that the change
// log is a legal execution of exactly the writes sent, that every answer equals the state at its
// revision, and that revisions follow real time. Together these are strict serializability.
type checker struct {
	*history
	changesByKey map[string][]notification
	sortedKeys   []string
	// observations is sorted by time. Each revision is the highest received up to that time.
	observations []observation
	violations   map[string][]string
	expiryCount  int
	// appliedUnknownCount counts the writes with an unknown outcome that the change log contains.
	appliedUnknownCount int
}

type observation struct {
	time     time.Duration
	revision int64
}

func checkHistory(h *history) *checker {
	c := &checker{history: h, changesByKey: map[string][]notification{}, violations: map[string][]string{}}
	for _, change := range h.changeLog {
		c.changesByKey[change.key] = append(c.changesByKey[change.key], change)
	}
	c.sortedKeys = slices.Sorted(maps.Keys(c.changesByKey))
	c.indexObservations()
	c.checkChangeLog()
	for _, w := range h.writes {
		c.checkWrite(w)
	}
	for _, r := range h.reads {
		c.checkRead(r)
	}
	for _, w := range h.watches {
		c.checkWatch(w)
	}
	return c
}

func (c *checker) reportViolation(promise, format string, arguments ...any) {
	c.violations[promise] = append(c.violations[promise], fmt.Sprintf(format, arguments...))
}

func (c *checker) indexObservations() {
	for _, w := range c.writes {
		c.observations = append(c.observations, observation{w.endTime, w.headerRevision})
	}
	for _, r := range c.reads {
		c.observations = append(c.observations, observation{r.endTime, r.headerRevision})
	}
	for _, w := range append([]watch{{notifications: c.changeLog}}, c.watches...) {
		for _, n := range w.notifications {
			c.observations = append(c.observations, observation{n.receiveTime, n.revision})
		}
	}
	slices.SortFunc(c.observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(c.observations); index++ {
		c.observations[index].revision = max(c.observations[index].revision, c.observations[index-1].revision)
	}
}

// getRevisionBefore returns the highest revision that any client had received before startTime.
func (c *checker) getRevisionBefore(startTime time.Duration) int64 {
	index := sort.Search(len(c.observations), func(index int) bool { return c.observations[index].time >= startTime })
	if index == 0 {
		return 0
	}
	return c.observations[index-1].revision
}

// getCompactionBefore returns the highest revision of the Compact calls started before endTime.
func (c *checker) getCompactionBefore(endTime time.Duration) (revision int64) {
	for _, attempt := range c.compactions {
		if attempt.startTime <= endTime {
			revision = max(revision, attempt.revision)
		}
	}
	return revision
}

// findChangeAfter returns the index of the first of changes above revision.
func findChangeAfter(changes []notification, revision int64) int {
	return sort.Search(len(changes), func(index int) bool { return changes[index].revision > revision })
}

// getLastChange returns the last change of key at or below revision, or the zero notification.
func (c *checker) getLastChange(key string, revision int64) notification {
	if index := findChangeAfter(c.changesByKey[key], revision); index > 0 {
		return c.changesByKey[key][index-1]
	}
	return notification{}
}

// checkChangeLog requires a distinct cause for every change: a write whose compare held, or a TTL.
func (c *checker) checkChangeLog() {
	puts, deletes := map[uint64]write{}, map[string][]write{}
	for _, w := range c.writes {
		if !w.isDelete {
			puts[w.valueHash] = w
		} else if w.outcome == outcomeSucceeded || w.outcome == outcomeUnknown {
			deletes[fmt.Sprint(w.key, "@", w.expectedRevision)] = append(deletes[fmt.Sprint(w.key, "@", w.expectedRevision)], w)
		}
	}
	state, isApplied := map[string]record{}, map[uint64]bool{}
	var lastRevision int64
	for _, change := range c.changeLog {
		previous := state[change.key]
		if change.revision <= lastRevision || change.revision >= 1<<53 {
			c.reportViolation("P6", "change %+v follows revision %d", change, lastRevision)
		}
		if change.previous != previous {
			c.reportViolation("P3", "change %+v: expected prev_kv %+v", change, previous)
		}
		if change.current == (record{}) {
			c.checkDeleteCause(change, deletes[fmt.Sprint(change.key, "@", previous.modRevision)], puts[previous.valueHash])
		} else {
			if isApplied[change.current.valueHash] {
				c.reportViolation("at most once", "change %+v repeats a write", change)
			}
			isApplied[change.current.valueHash] = true
			c.checkPutCause(change, previous, puts[change.current.valueHash])
		}
		lastRevision, state[change.key] = change.revision, change.current
	}
}

func (c *checker) checkPutCause(change notification, previous record, cause write) {
	expected := record{cause.key, cause.valueHash, cmp.Or(previous.createRevision, change.revision), change.revision, previous.version + 1, cause.lease}
	switch {
	case change.current != expected:
		c.reportViolation("P1", "change %+v: expected record %+v", change, expected)
	case cause.outcome != outcomeSucceeded && cause.outcome != outcomeUnknown:
		c.reportViolation("P2", "refused write %+v applied at revision %d", cause, change.revision)
	case cause.expectedRevision != unconditional && cause.expectedRevision != previous.modRevision:
		c.reportViolation("P2", "write %+v applied over mod_revision %d", cause, previous.modRevision)
	case change.revision <= c.getRevisionBefore(cause.startTime):
		c.reportViolation("P6", "write %+v applied at revision %d, at or below a revision received before it", cause, change.revision)
	case cause.outcome == outcomeUnknown:
		c.appliedUnknownCount++
	}
}

// checkDeleteCause takes the deletes that compared with the deleted version, and that version's put.
func (c *checker) checkDeleteCause(change notification, deletes []write, put write) {
	if slices.ContainsFunc(deletes, func(w write) bool { return w.headerRevision == change.revision }) {
		return
	}
	switch {
	case put.ttl > 0 && change.receiveTime >= put.startTime+put.ttl:
		c.expiryCount++
	case slices.ContainsFunc(deletes, func(w write) bool {
		return w.outcome == outcomeUnknown && c.getRevisionBefore(w.startTime) < change.revision
	}):
		c.appliedUnknownCount++
	case put.ttl > 0:
		c.reportViolation("TTL", "delete %+v precedes the TTL of %+v", change, put)
	default:
		c.reportViolation("P1", "no request explains delete %+v", change)
	}
}

// checkRefusal allows `too many requests` only for a call that overlaps an outage in time and in its keys.
func (c *checker) checkRefusal(refused call, keys keyRange) {
	if !slices.ContainsFunc(c.outages, func(o outage) bool {
		return o.startTime <= refused.endTime && refused.startTime <= o.endTime && o.start < keys.end && keys.start < o.end
	}) {
		c.reportViolation("P9", "call %+v for %q was refused outside the outages %+v", refused, keys, c.outages)
	}
}

func (c *checker) checkWrite(w write) {
	switch w.outcome {
	case outcomeUnknown:
		return
	case outcomeOverloaded:
		c.checkRefusal(w.call, newSingleKeyRange(w.key))
		return
	case outcomeUnexpectedError, outcomeCompacted:
		c.reportViolation("errors", "write %+v", w)
		return
	}
	earlierRevision := c.getRevisionBefore(w.startTime)
	if w.headerRevision < earlierRevision || (w.outcome == outcomeSucceeded && w.headerRevision == earlierRevision) {
		c.reportViolation("P6", "write %+v started after revision %d was received", w, earlierRevision)
	}
	change := c.getLastChange(w.key, w.headerRevision)
	switch {
	case w.outcome == outcomeConflict:
		if w.conflictRecord != change.current || change.current.modRevision == w.expectedRevision {
			c.reportViolation("P2", "write %+v was refused in state %+v", w, change.current)
		}
	case change.revision != w.headerRevision || change.current.valueHash != w.valueHash:
		c.reportViolation("P1", "acknowledged write %+v is not in the change log; last change %+v", w, change)
	case w.isDelete && change.previous.modRevision != w.expectedRevision:
		c.reportViolation("P2", "delete %+v removed %+v", w, change.previous)
	}
}

func (c *checker) checkRead(r read) {
	earlierRevision := c.getRevisionBefore(r.startTime)
	switch r.outcome {
	case outcomeUnknown:
		return
	case outcomeOverloaded:
		c.checkRefusal(r.call, r.keyRange)
		return
	case outcomeCompacted:
		if compacted := c.getCompactionBefore(r.endTime); compacted <= cmp.Or(r.pinnedRevision, earlierRevision) {
			c.reportViolation("P4", "read %+v expired with compaction revision %d", r, compacted)
		}
		return
	case outcomeUnexpectedError, outcomeConflict:
		c.reportViolation("errors", "read %+v", r)
		return
	}
	if r.headerRevision < max(earlierRevision, r.pinnedRevision, 1) {
		c.reportViolation("P6", "%s %+v, pinned at %d, started after revision %d was received", r.kind, r.call, r.pinnedRevision, earlierRevision)
	}
	var expected []record
	for _, key := range c.sortedKeys[sort.SearchStrings(c.sortedKeys, r.start):sort.SearchStrings(c.sortedKeys, r.end)] {
		if current := c.getLastChange(key, cmp.Or(r.pinnedRevision, r.headerRevision)).current; current != (record{}) {
			expected = append(expected, current)
		}
	}
	count := int64(len(expected))
	hasMore := r.limit > 0 && count > r.limit
	if r.kind == readCount {
		expected = nil
	} else if hasMore {
		expected = expected[:r.limit]
	}
	if r.count != count || r.hasMore != hasMore || !slices.Equal(r.records, expected) {
		c.reportViolation("P4", "expected count %d, more %t and records %+v; read %+v", count, hasMore, expected, r)
	}
}

func (c *checker) checkWatch(w watch) {
	if w.errorText != "" {
		c.reportViolation("P3", "watch %q from %d ended: %s", w.keyRange, w.startRevision, w.errorText)
	}
	position := w.startRevision - 1
	remaining := c.changeLog[findChangeAfter(c.changeLog, position):]
	for _, received := range w.notifications {
		for len(remaining) > 0 && !w.containsKey(remaining[0].key) {
			remaining = remaining[1:]
		}
		var next notification
		if len(remaining) > 0 {
			next = remaining[0]
		}
		next.receiveTime = received.receiveTime
		if w.omitsPrevious {
			next.previous = record{}
		}
		switch {
		case received.key == "" && received.revision >= position && (next.key == "" || next.revision > received.revision):
		case received == next:
			remaining = remaining[1:]
		case next.key == "" && received.revision > max(position, c.finalRevision):
			return // The change log ends at finalRevision.
		default:
			c.reportViolation("P3", "watch %q from %d, at revision %d, received %+v; the next change is %+v", w.keyRange, w.startRevision, position, received, next)
			return
		}
		position = received.revision
	}
	if w.isExpired {
		c.checkWatchExpiry(w, position)
	}
}

// checkWatchExpiry requires a compacted change after position in the range of the watch or, for a
// watch on one key, in its namespace.
func (c *checker) checkWatchExpiry(w watch, position int64) {
	scope := w.keyRange
	if scope == newSingleKeyRange(scope.start) {
		scope = newPrefixRange(path.Dir(scope.start) + "/")
	}
	compacted := c.getCompactionBefore(w.endTime)
	changes := c.changeLog[findChangeAfter(c.changeLog, position):]
	if !slices.ContainsFunc(changes[:findChangeAfter(changes, compacted)], func(change notification) bool { return scope.containsKey(change.key) }) {
		c.reportViolation("expiry by range", "watch %q expired at revision %d, with no change through compaction revision %d", w.keyRange, position, compacted)
	}
}
