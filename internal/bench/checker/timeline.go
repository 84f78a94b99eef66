package checker

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

const never = math.MaxInt64

// version is a state of a key that some record proves, from revision until the next
// version. Every write is conditional on a state that the writer saw, so the only states
// that can be missing are a deletion and a put that nobody saw.
type version struct {
	revision int64
	writeID  uint32
	isAbsent bool
	// isInitial marks the state at the baseline revision, which is always versions[0].
	isInitial bool
	// hasWrite means that the request is known; expected and sendTime are its fields.
	hasWrite           bool
	expected, sendTime int64

	// hasUnknownDelete means that a delete with an unknown outcome compared this version.
	hasUnknownDelete bool
	// mayBeDeleted means that a deletion at an unknown revision may end this version.
	mayBeDeleted bool
	// hiddenPutFloor is the revision above which an unseen put may follow, or never.
	hiddenPutFloor int64
	// The state held at confirmedAt, and the key was absent at absentAt (or never).
	confirmedAt, absentAt int64
}

// timeline checks all records of one key, in four steps: collectVersions for every
// record, linkVersions, checkRecord for every record, then appendChanges.
type timeline struct {
	context       *typeContext
	slot          uint32
	versions      []version
	unknownWrites []history.Record
}

// typeContext is what the timelines of one type share.
type typeContext struct {
	resource  *dataset.Type
	collector *Collector
	ttl       int64
	// watches are the longest claims of the process's watches of the type.
	watches []history.Claim
}

func newTimeline(context *typeContext, slot uint32) *timeline {
	return &timeline{context: context, slot: slot, versions: []version{{isAbsent: true, isInitial: true}}}
}

func (t *timeline) report(rule, format string, arguments ...any) {
	t.context.collector.Report(rule, "%s: %s", t.context.resource.AppendKey(nil, t.slot), fmt.Sprintf(format, arguments...))
}

// findVersion returns the index of the last version at or below revision, or 0.
func (t *timeline) findVersion(revision int64) int {
	if last := len(t.versions) - 1; t.versions[last].revision <= revision {
		return last
	}
	return max(0, sort.Search(len(t.versions), func(index int) bool { return t.versions[index].revision > revision })-1)
}

func (t *timeline) addVersion(revision int64, writeID uint32, isAbsent bool) *version {
	index := t.findVersion(revision)
	existing := &t.versions[index]
	switch {
	case revision > existing.revision:
		t.versions = slices.Insert(t.versions, index+1, version{revision: revision, writeID: writeID, isAbsent: isAbsent})
		return &t.versions[index+1]
	case revision < existing.revision:
		t.report(RuleLostWrite, "revision %d appeared after the baseline showed mod_revision %d", revision, existing.revision)
		return &version{}
	case existing.isAbsent != isAbsent || (existing.writeID != writeID && existing.writeID != 0 && writeID != 0):
		t.report(RuleSharedRevision, "revision %d has two contents: write IDs %d and %d", revision, existing.writeID, writeID)
	case existing.writeID == 0:
		existing.writeID = writeID
	}
	return existing
}

// collectVersions adds the versions that record proves. Baseline records come first.
func (t *timeline) collectVersions(record *history.Record) {
	switch record.Kind {
	case history.Baseline:
		t.versions[0] = version{revision: record.ModRevision, writeID: record.ObservedID, isInitial: true}
		return
	case history.Put, history.Delete:
		added := t.addVersion(record.Revision, record.WriteID, record.Kind == history.Delete)
		if added.hasWrite {
			t.report(RuleStaleWrite, "two writes were acknowledged at revision %d", record.Revision)
		}
		added.hasWrite, added.expected, added.sendTime = true, record.Expected, record.Time
	case history.UnknownPut, history.UnknownDelete:
		t.unknownWrites = append(t.unknownWrites, *record)
	case history.PutEvent, history.DeleteEvent:
		t.addVersion(record.Revision, record.WriteID, record.Kind == history.DeleteEvent)
	}
	if record.ModRevision != 0 {
		t.addVersion(record.ModRevision, record.ObservedID, false)
	}
}

// matchUnknownWrites attributes unacknowledged versions to writes with unknown outcomes.
// It returns the lowest floor of the puts that remain, by the revision that they compared.
func (t *timeline) matchUnknownWrites() map[int64]int64 {
	var puts map[uint32]*history.Record
	if len(t.unknownWrites) > 0 {
		puts = map[uint32]*history.Record{}
	}
	for index := range t.unknownWrites {
		write := &t.unknownWrites[index]
		if write.Kind == history.UnknownPut {
			puts[write.WriteID] = write
		} else if target := &t.versions[t.findVersion(write.Expected)]; target.revision == write.Expected {
			target.hasUnknownDelete = true
		}
	}
	for index := 1; index < len(t.versions); index++ {
		current := &t.versions[index]
		if current.isAbsent || current.hasWrite {
			continue
		}
		write := puts[current.writeID]
		if current.writeID == 0 {
			write = t.findPossiblePut(puts, index)
		}
		if write == nil {
			t.reportUnexplainedPut(current)
			continue
		}
		if current.revision <= write.Floor {
			t.report(RuleRealTimeOrder, "a write sent after revision %d applied at revision %d", write.Floor, current.revision)
		}
		current.hasWrite, current.expected, current.sendTime = true, write.Expected, write.Time
		if current.writeID != 0 {
			delete(puts, write.WriteID)
		}
	}
	if len(puts) == 0 {
		return nil
	}
	floors := map[int64]int64{}
	for _, write := range puts {
		if floor, exists := floors[write.Expected]; !exists || write.Floor < floor {
			floors[write.Expected] = write.Floor
		}
	}
	return floors
}

// findPossiblePut explains a version that was only seen without its value. It prefers a
// create if the previous version can have vanished, since that constrains the least.
func (t *timeline) findPossiblePut(puts map[uint32]*history.Record, index int) (best *history.Record) {
	previous := &t.versions[index-1]
	mayBeAbsent := previous.isAbsent || t.isRemovable(previous)
	for _, write := range puts {
		isEnabled := (write.Expected == 0 && mayBeAbsent) || (!previous.isAbsent && write.Expected == previous.revision)
		if isEnabled && write.Floor < t.versions[index].revision &&
			(best == nil || write.Expected < best.Expected || (write.Expected == best.Expected && write.Time < best.Time)) {
			best = write
		}
	}
	return best
}

func (t *timeline) reportUnexplainedPut(put *version) {
	for _, other := range t.versions {
		if other.hasWrite && put.writeID != 0 && other.writeID == put.writeID {
			t.report(RuleAppliedTwice, "write %d appears at revisions %d and %d", put.writeID, other.revision, put.revision)
			return
		}
	}
	t.report(RulePhantomWrite, "revision %d holds write %d, which was refused or never sent", put.revision, put.writeID)
}

func (t *timeline) isRemovable(v *version) bool {
	return !v.isAbsent && (v.hasUnknownDelete || t.context.resource.HasTTL())
}

// linkVersions checks that each version follows from the one before, and determines what
// may have happened unseen between the two.
func (t *timeline) linkVersions() {
	hiddenFloors := t.matchUnknownWrites()
	for index := range t.versions {
		current := &t.versions[index]
		current.confirmedAt, current.absentAt, current.hiddenPutFloor = current.revision, never, never
		isLast := index == len(t.versions)-1
		if !isLast && !t.checkSuccessor(current, &t.versions[index+1]) {
			continue
		}
		current.mayBeDeleted = t.isRemovable(current)
		if current.mayBeDeleted && !isLast {
			current.absentAt = t.versions[index+1].revision - 1
		}
		// Only expiry can remove an unseen put, so without a TTL it is the last version.
		if isLast || t.context.resource.HasTTL() {
			if floor, exists := hiddenFloors[0]; exists && (current.isAbsent || current.mayBeDeleted) {
				current.hiddenPutFloor = floor
			}
			if floor, exists := hiddenFloors[current.revision]; exists && !current.isAbsent {
				current.hiddenPutFloor = min(current.hiddenPutFloor, floor)
			}
		}
	}
}

// checkSuccessor checks the compare of next, and reports whether next is a create.
func (t *timeline) checkSuccessor(current, next *version) bool {
	switch {
	case !next.hasWrite:
		if next.isAbsent && !t.isRemovable(current) {
			t.report(RulePhantomWrite, "deleted at revision %d without a request or a TTL", next.revision)
		}
		return false
	case next.expected == 0 && (current.isAbsent || t.isRemovable(current)):
		return true
	case current.isAbsent || next.expected != current.revision:
		t.report(RuleStaleWrite, "a write that compared revision %d succeeded at %d, but the key last changed at %d",
			next.expected, next.revision, current.revision)
	}
	return false
}

// checkRecord checks one record against the linked versions.
func (t *timeline) checkRecord(record *history.Record) {
	floor := record.Floor
	switch record.Kind {
	case history.UnknownPut, history.UnknownDelete:
		return
	case history.Put, history.Delete:
		floor++
	case history.Baseline, history.Read:
		t.checkState(RuleWrongRead, record.Revision, record)
	case history.Readback:
		t.checkState(RuleLostWrite, record.Revision, record)
	case history.Conflict:
		if record.ModRevision == record.Expected {
			t.report(RuleFalseConflict, "a compare of revision %d failed, yet returned that revision", record.Expected)
		}
		t.checkState(RuleFalseConflict, record.Revision, record)
	case history.CreateConflict:
		t.checkExistence(record.Revision)
	case history.PutEvent:
		t.checkState(RulePreviousValue, record.Revision-1, record)
	case history.DeleteEvent:
		t.checkState(RulePreviousValue, record.Revision-1, record)
		t.checkState(RuleWatchEvents, record.Revision, &history.Record{Time: record.Time})
	}
	if record.Revision < floor {
		t.report(RuleRealTimeOrder, "a request sent after revision %d was answered with revision %d", record.Floor, record.Revision)
	}
}

// checkState checks that the key had record.ModRevision at revision.
func (t *timeline) checkState(rule string, revision int64, record *history.Record) {
	index := t.findVersion(revision)
	current := &t.versions[index]
	switch {
	case record.ModRevision == 0 && current.isAbsent:
		current.confirmedAt = max(current.confirmedAt, revision)
		if index > 0 && !current.hasWrite {
			t.checkExpiryTime(&t.versions[index-1], record.Time)
		}
	case record.ModRevision == 0 && current.mayBeDeleted:
		current.absentAt = min(current.absentAt, revision)
		t.checkExpiryTime(current, record.Time)
	case !current.isAbsent && record.ModRevision == current.revision && record.ModRevision <= revision:
		current.confirmedAt = max(current.confirmedAt, revision)
	default:
		t.report(rule, "revision %d showed mod_revision %d, but the last change is at %d (deleted: %t)",
			revision, record.ModRevision, current.revision, current.isAbsent)
	}
}

func (t *timeline) checkExistence(revision int64) {
	switch current := &t.versions[t.findVersion(revision)]; {
	case current.hiddenPutFloor < revision:
	case current.isAbsent:
		t.report(RuleFalseConflict, "a create failed at revision %d, where the key was absent", revision)
	default:
		current.confirmedAt = max(current.confirmedAt, revision)
	}
}

func (t *timeline) checkExpiryTime(put *version, absentTime int64) {
	if t.context.resource.HasTTL() && put.hasWrite && !put.isAbsent && !put.hasUnknownDelete && absentTime-put.sendTime < t.context.ttl {
		t.report(RuleEarlyExpiry, "the put at revision %d was gone after %d ms, with a TTL of %d ms",
			put.revision, (absentTime-put.sendTime)/1e6, t.context.ttl/1e6)
	}
}

// appendChanges checks the deletions that no record dates, and appends the key's changes.
func (t *timeline) appendChanges(changes []change) []change {
	add := func(revision int64, kind changeKind) { changes = append(changes, change{revision, t.slot, kind}) }
	for index := range t.versions {
		current := &t.versions[index]
		switch {
		case current.isInitial && current.isAbsent:
		case current.isInitial:
			add(current.revision, changeInitial)
		case !current.isAbsent:
			add(current.revision, changePut)
		case current.hasWrite || !t.context.resource.HasTTL():
			add(current.revision, changeDelete)
		default:
			add(current.revision, changeExpiry)
		}
		if current.absentAt != never {
			t.checkUndatedDeletion(current)
		}

		unknownAfter := current.hiddenPutFloor
		if current.mayBeDeleted {
			unknownAfter = current.confirmedAt
		} else if !t.context.resource.HasTTL() {
			unknownAfter = max(unknownAfter, current.confirmedAt)
		}
		unknownAfter = max(unknownAfter, current.revision)
		if unknownAfter == never || (index+1 < len(t.versions) && unknownAfter+1 >= t.versions[index+1].revision) {
			continue
		}
		add(unknownAfter+1, changeUnknown)
		if current.absentAt != never && current.absentAt > unknownAfter && current.hiddenPutFloor == never {
			add(current.absentAt, changeAbsent)
		}
	}
	return changes
}

func (t *timeline) checkUndatedDeletion(put *version) {
	if put.confirmedAt >= put.absentAt {
		t.report(RuleWrongRead, "the put at revision %d was absent at revision %d, yet present at %d", put.revision, put.absentAt, put.confirmedAt)
		return
	}
	for _, watch := range t.context.watches {
		if watch.Start <= t.slot && t.slot < watch.End && watch.Origin <= put.confirmedAt && put.absentAt <= watch.Revision {
			t.report(RuleWatchEvents, "deleted in revisions (%d, %d], but a watch of (%d, %d] had no such event",
				put.confirmedAt, put.absentAt, watch.Origin, watch.Revision)
			return
		}
	}
}
