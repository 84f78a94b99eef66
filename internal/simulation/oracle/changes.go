package oracle

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// change is a put or a delete that a reply or an event proves.
type change struct {
	version domain.KeyValue
	// write is the acknowledged write that made the change, or nil.
	write *Write
	// event is the change's earliest delivery to a watch, or nil.
	event *timedEvent
}

// timeline is everything known about one key.
type timeline struct {
	// changes are in revision order.
	changes []*change
	writes  []*Write
	// gaps are those in which the key can have changed unseen, in revision order.
	gaps []gap
}

// changeLog is the union of all proven changes.
type changeLog struct {
	*History
	keys      []string
	timelines map[string]*timeline
	changes   map[domain.Revision]*change
}

func (h *History) buildChangeLog() *changeLog {
	l := &changeLog{History: h, timelines: map[string]*timeline{}, changes: map[domain.Revision]*change{}}
	writesByRevision := map[domain.Revision]*Write{}
	for _, write := range h.writes {
		line := l.getTimeline(write.request.Key)
		if line.writes = append(line.writes, write); write.reply == nil {
			continue
		}
		if other := writesByRevision[write.reply.Revision]; other != nil {
			h.report(checker.RuleSharedRevision, "writes of %q and %q were both answered with revision %d", other.request.Key, write.request.Key, write.reply.Revision)
		}
		writesByRevision[write.reply.Revision] = write
		if version, isChange := write.getResult(write.reply.Previous, write.reply.Revision); isChange && write.reply.Succeeded {
			l.addChange(version).write = write
		}
	}
	for _, watch := range h.watches {
		for index := range watch.events {
			event := &watch.events[index]
			if added := l.addChange(event.Current); added.event == nil || event.time < added.event.time {
				added.event = event
			}
		}
	}
	l.keys = slices.Sorted(maps.Keys(l.timelines))
	for key, line := range l.timelines {
		slices.SortFunc(line.changes, func(a, b *change) int { return cmp.Compare(a.version.ModRevision, b.version.ModRevision) })
		for _, unwatched := range h.gaps {
			if slices.ContainsFunc(line.writes, func(write *Write) bool {
				return write.floor < unwatched.end.Revision && (write.reply == nil || write.request.TTL > 0)
			}) || l.mayBeRangeDeleted(key, unwatched) {
				line.gaps = append(line.gaps, unwatched)
			}
		}
	}
	return l
}

func (l *changeLog) getTimeline(key string) *timeline {
	if l.timelines[key] == nil {
		l.timelines[key] = &timeline{}
	}
	return l.timelines[key]
}

func (l *changeLog) addChange(version domain.KeyValue) *change {
	known := l.changes[version.ModRevision]
	if known == nil {
		known = &change{version: version}
		line := l.getTimeline(version.Key)
		l.changes[version.ModRevision], line.changes = known, append(line.changes, known)
	} else if known.version.Key != version.Key || !isSameState(known.version, version, true) {
		l.report(checker.RuleSharedRevision, "one revision holds both %s and %s", formatVersion(known.version), formatVersion(version))
		return &change{}
	}
	return known
}

// getState returns the version of key at revision. isKnown is false inside one of the key's gaps.
func (l *changeLog) getState(key string, revision domain.Revision) (state domain.KeyValue, isKnown bool) {
	line := l.getTimeline(key)
	if index := sort.Search(len(line.changes), func(index int) bool { return line.changes[index].version.ModRevision > revision }); index > 0 {
		state = line.changes[index-1].version
	}
	for _, unwatched := range slices.Backward(line.gaps) {
		switch {
		case revision <= unwatched.after:
		case revision < unwatched.end.Revision:
			return state, false
		case state.ModRevision > unwatched.end.Revision:
			return state, true
		default:
			listed := unwatched.end.KeyValues
			if index := slices.IndexFunc(listed, func(version domain.KeyValue) bool { return version.Key == key }); index >= 0 {
				return listed[index], true
			}
			return domain.KeyValue{}, true
		}
	}
	return state, true
}

// isSameState compares two versions of one key. All absent states are equal.
func isSameState(a, b domain.KeyValue, withValue bool) bool {
	if !a.IsLive() || !b.IsLive() {
		return a.IsLive() == b.IsLive()
	}
	return a.ModRevision == b.ModRevision && a.CreateRevision == b.CreateRevision && a.Version == b.Version && a.Lease == b.Lease &&
		(!withValue || isSameValue(a.Key, a.Value, b.Value))
}

// isSameValue allows for the checksum that a gateway adds once it knows of format version 4.
func isSameValue(key string, a, b []byte) bool {
	if payload.LacksChecksum(a) != payload.LacksChecksum(b) {
		a, b = payload.AddChecksum(key, a), payload.AddChecksum(key, b)
	}
	return bytes.Equal(a, b)
}

// getResult returns the version that the write produces at revision if its compares hold.
func (w *Write) getResult(previous domain.KeyValue, revision domain.Revision) (version domain.KeyValue, isChange bool) {
	version = domain.KeyValue{Key: w.request.Key, ModRevision: revision}
	if w.request.Mutation != wire.MutationPut {
		return version, w.request.Mutation == wire.MutationDelete && previous.IsLive()
	}
	version.Value, version.Lease, version.CreateRevision, version.Version = w.request.Value, w.request.Lease, revision, 1
	if previous.IsLive() {
		version.CreateRevision, version.Version = previous.CreateRevision, previous.Version+1
	}
	return version, true
}

// acceptsState reports whether the write's compares hold. They must all be equalities of the
// modification revision or the version.
func (w *Write) acceptsState(state domain.KeyValue) bool {
	if !state.IsLive() {
		state = domain.KeyValue{}
	}
	return !slices.ContainsFunc(w.request.Compares, func(compare wire.Compare) bool {
		if compare.Field == wire.CompareVersion {
			return compare.Operand != state.Version
		}
		return compare.Operand != int64(state.ModRevision)
	})
}

// findPut returns the write of value, or nil.
func (t *timeline) findPut(value []byte) *Write {
	for _, write := range t.writes {
		if write.request.Mutation == wire.MutationPut && isSameValue(write.request.Key, write.request.Value, value) {
			return write
		}
	}
	return nil
}

// findDelete returns an unanswered delete that explains event and no earlier one, or nil. It
// prefers one with compares, which cannot explain a later event.
func (t *timeline) findDelete(event *timedEvent) (found *Write) {
	for _, write := range t.writes {
		if write.request.Mutation == wire.MutationDelete && write.reply == nil && write.revision == 0 &&
			write.floor < event.Current.ModRevision && write.acceptsState(event.Previous) && (found == nil || len(write.request.Compares) > 0) {
			found = write
		}
	}
	return found
}

// getDeadline returns the earliest time at which version may expire, or zero if it has no TTL.
func (t *timeline) getDeadline(version domain.KeyValue) time.Duration {
	if put := t.findPut(version.Value); put != nil && put.request.TTL > 0 {
		return put.startTime + put.request.TTL
	}
	return 0
}
