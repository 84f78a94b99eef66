package checker

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

var (
	testConfig  = dataset.Config{Prefix: "/registry", ObjectCount: 300, PodFraction: dataset.DefaultPodFraction, ValueSize: 64}
	testData, _ = dataset.New(testConfig)
	pods        = testData.FindType(dataset.Pods)
	podA, podB  = pods.Start, pods.Start + 1
	event       = testData.FindType(dataset.Events).Start
)

const testTTL = 1000

// In these histories, a version's write ID equals its revision unless stated otherwise.

func newRead(kind history.Kind, slot uint32, revision, modRevision int64) history.Record {
	return history.Record{Kind: kind, Slot: slot, Revision: revision, ModRevision: modRevision, ObservedID: uint32(modRevision), Time: testTTL}
}

func newPut(slot uint32, expected, revision int64) history.Record {
	return history.Record{Kind: history.Put, Slot: slot, Expected: expected, Revision: revision, WriteID: uint32(revision)}
}

func newDelete(kind history.Kind, slot uint32, expected, revision int64) history.Record {
	return history.Record{Kind: kind, Slot: slot, Expected: expected, Revision: revision}
}

func newUnknownPut(slot uint32, expected int64, writeID uint32) history.Record {
	return history.Record{Kind: history.UnknownPut, Slot: slot, Expected: expected, WriteID: writeID}
}

func newExpiry(slot uint32, revision, modRevision int64) history.Record {
	return newRead(history.DeleteEvent, slot, revision, modRevision)
}

func modifyRecord(record history.Record, modify func(*history.Record)) history.Record {
	modify(&record)
	return record
}

// newClaim covers slot and the next nine. Each revision is a put of slot, or a delete if negative.
func newClaim(kind history.ClaimKind, slot uint32, from, revision int64, revisions ...int64) history.Claim {
	claim := history.Claim{Kind: kind, Start: slot, End: slot + 10, From: from, Origin: from, Revision: revision, Count: int64(len(revisions))}
	for _, version := range revisions {
		claim.Checksum += history.HashVersion(slot, max(version, -version), version < 0)
	}
	return claim
}

// writeHistory records entries after a baseline at revision 10 in which podA has mod_revision 5.
func writeHistory(t *testing.T, isStrict bool, entries ...any) string {
	directory := t.TempDir()
	recorder, err := history.NewRecorder(directory)
	require.NoError(t, err)
	recorder.AddRecord(newRead(history.Baseline, podA, 10, 5))
	for _, entry := range entries {
		if claim, isClaim := entry.(history.Claim); isClaim {
			recorder.AddClaim(claim)
		} else {
			recorder.AddRecord(entry.(history.Record))
		}
	}
	require.NoError(t, recorder.Close(history.Metadata{
		Dataset: testConfig, ProcessCount: 1, Clusters: []history.Cluster{{BaselineRevision: 10}},
		TypeClusters: make([]int, len(testData.Types)), EventTTL: testTTL * time.Nanosecond, StrictRevisions: isStrict,
	}))
	return directory
}

func checkEntries(t *testing.T, isStrict bool, entries ...any) *Result {
	summary, err := Summarize(writeHistory(t, isStrict, entries...))
	require.NoError(t, err)
	result, err := CheckSummaries(summary)
	require.NoError(t, err)
	return result
}

const (
	read, readback     = history.Read, history.Readback
	list, count, watch = history.ListClaim, history.CountClaim, history.WatchClaim
)

var unknownDelete = newDelete(history.UnknownDelete, podA, 5, 0)

func TestLegalHistories(t *testing.T) {
	for name, entries := range map[string][]any{
		"update, delete, create": {
			newPut(podA, 5, 20), newDelete(history.Delete, podA, 20, 30), newPut(podA, 0, 40),
			newRead(read, podA, 19, 5), newRead(read, podA, 35, 0), newRead(readback, podA, 50, 40),
			newClaim(list, podA, 0, 29, 20), newClaim(count, podA, 0, 30), newClaim(watch, podA, 10, 50, 20, -30, 40),
		},
		"unknown put never applied": {newUnknownPut(podA, 5, 20), newRead(readback, podA, 50, 5), newClaim(watch, podA, 10, 50)},
		"unknown put applied late": {
			newUnknownPut(podA, 5, 40), newRead(read, podA, 30, 5), newRead(readback, podA, 50, 40), newClaim(list, podA, 0, 39, 5),
		},
		"unknown put applied after the read-back": {newUnknownPut(podA, 5, 60), newRead(readback, podA, 50, 5), newClaim(watch, podA, 10, 70, 60)},
		"unknown create explains a conflict":      {newUnknownPut(podB, 0, 20), newRead(history.CreateConflict, podB, 30, 0)},
		"unknown delete at an unknown revision": {
			unknownDelete, newRead(read, podA, 20, 5), newRead(read, podA, 40, 0), newPut(podA, 0, 50),
			newClaim(count, podA, 0, 25, 5), newClaim(count, podA, 0, 30),
		},
		"expiry that nobody saw": {newPut(event, 0, 20), newPut(event, 0, 40)},
		"unknown create that expired unseen": {
			newUnknownPut(event, 0, 20), newRead(readback, event, 50, 0), newClaim(count, event, 0, 30, 20),
		},
		"expiries share a revision":  {newPut(event, 0, 20), newPut(event+1, 0, 21), newExpiry(event, 30, 20), newExpiry(event+1, 30, 21)},
		"expired below a compaction": {newClaim(history.ExpiredClaim, podA, 19, 20)},
	} {
		t.Run(name, func(t *testing.T) { assert.Empty(t, checkEntries(t, false, entries...).Violations) })
	}
}

func TestViolations(t *testing.T) {
	update := newPut(podA, 5, 20)
	setFloor := func(record *history.Record) { record.Floor = 20 }
	staleList := newClaim(list, podA, 0, 15, 5)
	staleList.Floor = 20
	for _, test := range []struct {
		name, rule string
		entries    []any
	}{
		{"lost update", RuleLostWrite, []any{update, newRead(readback, podA, 50, 5)}},
		{"lost object", RuleLostWrite, []any{newRead(readback, podA, 50, 0)}},
		{"lost delete", RuleLostWrite, []any{newDelete(history.Delete, podA, 5, 20), newRead(readback, podA, 50, 5)}},
		{"unknown put seen, then lost", RuleLostWrite, []any{newUnknownPut(podA, 5, 20), newRead(read, podA, 30, 20), newRead(readback, podA, 50, 5)}},
		{"refused write applied", RulePhantomWrite, []any{newRead(read, podA, 30, 20)}},
		{"spontaneous delete", RulePhantomWrite, []any{newExpiry(podA, 20, 5)}},
		{"applied twice", RuleAppliedTwice, []any{update, modifyRecord(newRead(read, podA, 40, 30), func(r *history.Record) { r.ObservedID = 20 })}},
		{"early expiry in a watch", RuleEarlyExpiry, []any{newPut(event, 0, 20), modifyRecord(newExpiry(event, 30, 20), func(r *history.Record) { r.Time-- })}},
		{"early expiry in a read", RuleEarlyExpiry, []any{newPut(event, 0, 20), modifyRecord(newRead(read, event, 30, 0), func(r *history.Record) { r.Time-- })}},
		{"two winners", RuleStaleWrite, []any{update, newPut(podA, 5, 21)}},
		{"two winners, one unknown", RuleStaleWrite, []any{update, newUnknownPut(podA, 5, 21), newRead(read, podA, 30, 21)}},
		{"stale delete", RuleStaleWrite, []any{update, newDelete(history.Delete, podA, 5, 30)}},
		{"create of an existing key", RuleStaleWrite, []any{newPut(podA, 0, 20)}},
		{"conflict with a true compare", RuleFalseConflict, []any{modifyRecord(newRead(history.Conflict, podA, 20, 5), func(r *history.Record) { r.Expected = 5 })}},
		{"conflict on an absent key", RuleFalseConflict, []any{newRead(history.CreateConflict, podB, 20, 0)}},
		{"missing event", RuleWatchEvents, []any{update, newPut(podA, 20, 30), newClaim(watch, podA, 10, 40, 30)}},
		{"extra event", RuleWatchEvents, []any{newClaim(watch, podA, 10, 40, 30)}},
		{"expiry without an event", RuleWatchEvents, []any{newPut(event, 0, 20), newRead(read, event, 30, 0), newClaim(watch, event, 10, 40, 20)}},
		{"wrong prev_kv", RulePreviousValue, []any{update, newPut(podA, 20, 30), modifyRecord(newRead(history.PutEvent, podA, 30, 5), func(r *history.Record) { r.WriteID = 30 })}},
		{"expired at the compaction", RuleFalseExpiry, []any{newClaim(history.ExpiredClaim, podA, 20, 20)}},
		{"stale read", RuleWrongRead, []any{update, newRead(read, podA, 20, 5)}},
		{"read from the future", RuleWrongRead, []any{update, newRead(read, podA, 19, 20)}},
		{"unknown delete undone", RuleWrongRead, []any{unknownDelete, newRead(read, podA, 20, 0), newRead(read, podA, 30, 5)}},
		{"list misses an object", RuleWrongList, []any{newClaim(list, podA, 0, 20)}},
		{"list of another revision", RuleWrongList, []any{update, newClaim(list, podA, 0, 19, 20)}},
		{"count too high", RuleWrongCount, []any{newClaim(count, podA, 0, 20, 5, 5)}},
		{"count after a proven deletion", RuleWrongCount, []any{unknownDelete, newRead(read, podA, 20, 0), newClaim(count, podA, 0, 20, 5)}},
		{"write not above an earlier revision", RuleRealTimeOrder, []any{modifyRecord(update, setFloor)}},
		{"read below an earlier revision", RuleRealTimeOrder, []any{modifyRecord(newRead(read, podA, 19, 5), setFloor)}},
		{"list below an earlier revision", RuleRealTimeOrder, []any{staleList}},
		{"types share a revision", RuleSharedRevision, []any{update, newPut(event, 0, 20)}},
		{"value differs at one revision", RuleSharedRevision, []any{update, modifyRecord(newRead(read, podA, 30, 20), func(r *history.Record) { r.ObservedID = 7 })}},
		{"strict expiries share a revision", RuleSharedRevision, []any{newPut(event, 0, 20), newPut(event+1, 0, 21), newExpiry(event, 30, 20), newExpiry(event+1, 30, 21)}},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := checkEntries(t, true, test.entries...)
			assert.Equal(t, []string{test.rule}, slices.Collect(maps.Keys(result.ViolationCounts)), result.Violations)
		})
	}
}

func TestExpiryIsAcceptedFromTheMaxHistoryAge(t *testing.T) {
	for _, test := range []struct {
		age, maxHistoryAge time.Duration
		violationCount     int64
	}{
		{time.Minute, time.Minute, 0},
		{time.Minute - 1, time.Minute, 1},
		{0, time.Minute, 1},
		{time.Hour, 0, 1},
	} {
		claim := newClaim(history.ExpiredClaim, podA, 20, 0)
		claim.Count = int64(test.age)
		summary, err := Summarize(writeHistory(t, true, claim))
		require.NoError(t, err)
		summary.Metadata.MaxHistoryAge = test.maxHistoryAge
		result, err := CheckSummaries(summary)
		require.NoError(t, err)
		assert.Equal(t, test.violationCount, result.ViolationCounts[RuleFalseExpiry], "age %v, limit %v", test.age, test.maxHistoryAge)
	}
}

func TestDamagedInputIsRefused(t *testing.T) {
	directory := writeHistory(t, false, newClaim(list, podA, 0, 20, 5))
	summary, err := Summarize(directory)
	require.NoError(t, err)
	_, err = CheckSummaries(summary, summary)
	require.ErrorContains(t, err, "repeated")
	summary.Metadata.FormatVersion++
	_, err = CheckSummaries(summary)
	require.ErrorContains(t, err, "format version")
	require.NoError(t, os.Truncate(filepath.Join(directory, "ranges.bin"), 3))
	_, err = Summarize(directory)
	require.ErrorContains(t, err, "ends within an entry")
}

func FuzzSummarize(f *testing.F) {
	f.Add(append([]byte{byte(history.Put)}, make([]byte, 52)...), append([]byte{byte(watch)}, make([]byte, 52)...))
	f.Fuzz(func(t *testing.T, records, claims []byte) {
		directory := writeHistory(t, false)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "keys-000.bin"), records, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "ranges.bin"), claims, 0o600))
		if summary, err := Summarize(directory); err == nil {
			result, err := CheckSummaries(summary)
			assert.Equal(t, err == nil, result != nil)
		}
	})
}
