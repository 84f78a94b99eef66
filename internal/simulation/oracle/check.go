package oracle

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// Check returns all violations. Call it once, when nothing more will be recorded and a watch of
// all keys has reached the floor.
func (h *History) Check() []Violation {
	l := h.buildChangeLog()
	for _, key := range l.keys {
		line := l.timelines[key]
		for _, write := range line.writes {
			l.checkReply(write)
		}
		for _, current := range line.changes {
			l.checkCause(line, current)
		}
	}
	for _, watch := range h.watches {
		l.checkWatch(watch)
	}
	for _, page := range h.pages {
		l.checkPage(page)
	}
	l.checkRangeDeletions()
	return h.violations
}

// GetViolations returns the violations that were evident from single responses, without Check.
func (h *History) GetViolations() []Violation { return h.violations }

// checkReply checks that the answer to write is true of the state before its revision.
func (l *changeLog) checkReply(write *Write) {
	reply, key := write.reply, write.request.Key
	if reply == nil {
		return
	}
	rule := checker.RuleFalseConflict
	if reply.Succeeded {
		rule = checker.RuleStaleWrite
	}
	if write.acceptsState(reply.Previous) != reply.Succeeded {
		l.report(rule, "a write of %q with compares %v had succeeded=%t at revision %d on %s",
			key, write.request.Compares, reply.Succeeded, reply.Revision, formatVersion(reply.Previous))
	}
	withValue := !reply.Succeeded || write.request.WithPrevious
	if state, isKnown := l.getState(key, reply.Revision-1); isKnown && !isSameState(state, reply.Previous, withValue) {
		l.report(rule, "a write of %q at revision %d followed %s, expected %s", key, reply.Revision, formatVersion(reply.Previous), formatVersion(state))
	}
	if other := l.changes[reply.Revision]; other != nil && other.write != write {
		l.report(checker.RuleSharedRevision, "a write of %q that changed nothing has the revision of %s", key, formatVersion(other.version))
	}
}

// checkCause checks that a change without an acknowledgement is an expiry, or the only effect of a
// write with an unknown outcome.
func (l *changeLog) checkCause(line *timeline, current *change) {
	if current.write != nil {
		return
	}
	version, event := current.version, current.event
	if !version.IsLive() {
		deadline := line.getDeadline(event.Previous)
		if deadline != 0 && deadline <= event.time || l.isRangeDeleted(event) {
			return
		}
		if write := line.findDelete(event); write != nil && event.Previous.IsLive() {
			write.revision = version.ModRevision
		} else if deadline != 0 {
			l.report(checker.RuleEarlyExpiry, "%s was deleted by %v, before its deadline %v", formatVersion(event.Previous), event.time, deadline)
		} else {
			l.report(checker.RulePhantomWrite, "no unanswered delete explains %s", formatVersion(version))
		}
		return
	}
	write := line.findPut(version.Value)
	switch {
	case write == nil || (write.reply != nil && !write.reply.Succeeded):
		l.report(checker.RulePhantomWrite, "%s was refused or never sent", formatVersion(version))
	case write.reply != nil || write.revision != 0:
		l.report(checker.RuleAppliedTwice, "the write of %s also applied at another revision", formatVersion(version))
	case version.ModRevision <= write.floor:
		l.report(checker.RuleRealTimeOrder, "%s was sent after revision %d", formatVersion(version), write.floor)
	default:
		write.revision = version.ModRevision
		if expected, _ := write.getResult(event.Previous, version.ModRevision); !write.acceptsState(event.Previous) || !isSameState(expected, version, true) {
			l.report(checker.RuleStaleWrite, "%s with compares %v cannot follow %s", formatVersion(version), write.request.Compares, formatVersion(event.Previous))
		}
	}
}

// checkWatch checks that watch has every change up to its position, each with its previous version.
func (l *changeLog) checkWatch(watch *Watch) {
	isDelivered := make(map[domain.Revision]bool, len(watch.events))
	for _, event := range watch.events {
		isDelivered[event.Current.ModRevision] = true
		if state, isKnown := l.getState(event.Current.Key, event.Current.ModRevision-1); isKnown && !isSameState(state, event.Previous, true) {
			l.report(checker.RulePreviousValue, "the event %s follows %s, expected %s", formatVersion(event.Current), formatVersion(event.Previous), formatVersion(state))
		}
	}
	for _, key := range l.keys {
		if !watch.Span.ContainsKey(key) {
			continue
		}
		for _, current := range l.timelines[key].changes {
			if revision := current.version.ModRevision; watch.after < revision && revision <= watch.Position && !isDelivered[revision] &&
				!l.mayOmitChange(watch, current.version) {
				l.report(checker.RuleWatchEvents, "a watch of %v over (%d, %d] lacks %s", watch.Span, watch.after, watch.Position, formatVersion(current.version))
			}
		}
	}
}

// mayOmitChange reports whether the hint of watch rejects both version and the one that it replaced, if that is known.
func (l *changeLog) mayOmitChange(watch *Watch, version domain.KeyValue) bool {
	previous, isKnown := l.getState(version.Key, version.ModRevision-1)
	return watch.MayOmit != nil && (!version.IsLive() || watch.MayOmit(version.Value)) && (!isKnown || !previous.IsLive() || watch.MayOmit(previous.Value))
}

// checkPage checks the keys, the count and HasMore of page.
func (l *changeLog) checkPage(page Page) {
	rule, size := checker.RuleWrongList, int64(len(page.KeyValues))
	if page.Span.IsSingleKey() {
		rule = checker.RuleWrongRead
	}
	expectedSize := page.Count
	if page.IsCountOnly {
		expectedSize = 0
	} else if page.Limit > 0 && page.MayEndEarly && page.HasMore && size > 0 {
		expectedSize = min(page.Limit, size)
	} else if page.Limit > 0 {
		expectedSize = min(page.Limit, page.Count)
	}
	if size != expectedSize || (!page.IsCountOnly && page.HasMore != (page.Count > size)) {
		l.report(rule, "%v at revision %d with limit %d has %d keys, count %d and more=%t", page.Span, page.Revision, page.Limit, size, page.Count, page.HasMore)
	}
	remaining, liveCount, unknownCount := page.KeyValues, int64(0), int64(0)
	for _, key := range l.keys[l.findKeyIndex(page.Span.Start):] {
		if !page.Span.ContainsKey(key) {
			break
		}
		isCovered := len(remaining) > 0 || !(page.HasMore || page.IsCountOnly) //nolint:staticcheck // clearer than the expansion
		var listed domain.KeyValue
		if len(remaining) > 0 && remaining[0].Key == key {
			listed, remaining = remaining[0], remaining[1:]
		}
		state, isKnown := l.getState(key, page.Revision)
		if !isKnown {
			unknownCount++
			continue
		}
		if state.IsLive() {
			liveCount++
		}
		isOmitted := page.MayOmit != nil && state.IsLive() && !listed.IsLive() && page.MayOmit(state.Value)
		if isCovered && !isOmitted && !isSameState(state, listed, !page.IsKeysOnly) {
			l.report(rule, "%v at revision %d shows %s, expected %s", page.Span, page.Revision, formatVersion(listed), formatVersion(state))
		}
	}
	if len(remaining) > 0 {
		l.report(rule, "%v at revision %d has the misplaced or unknown key %q", page.Span, page.Revision, remaining[0].Key)
	}
	isFilteredCount := page.MayOmit != nil && !page.IsCountOnly && page.Count <= size+1
	if !page.Span.IsSingleKey() && !isFilteredCount && (page.Count < liveCount || page.Count > liveCount+unknownCount) {
		l.report(checker.RuleWrongCount, "%v at revision %d has count %d, expected %d", page.Span, page.Revision, page.Count, liveCount)
	}
}

func (l *changeLog) findKeyIndex(key string) int {
	index, _ := slices.BinarySearch(l.keys, key)
	return index
}
