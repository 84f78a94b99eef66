package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newValidHistory has a create, an update with an unknown outcome, a conflict, a delete and a TTL
// key. A call or change with revision R happens near time R.
func newValidHistory() *history {
	const key, ttlKey = "/registry/pods/a/x", "/registry/pods/b/y"
	all := newPrefixRange(podPrefix)
	newCall := func(result outcome, revision int64) call {
		return call{startTime: time.Duration(revision - 1), endTime: time.Duration(revision + 1), outcome: result, headerRevision: revision}
	}
	created, updated, expiring := record{key, 1, 10, 10, 1, 0}, record{key, 2, 10, 20, 2, 0}, record{ttlKey, 4, 40, 40, 1, 7}
	changes := []notification{
		{12, 10, key, created, record{}},
		{22, 20, key, updated, created},
		{42, 40, ttlKey, expiring, record{}},
		{52, 50, key, record{}, updated},
		{92, 90, ttlKey, record{}, expiring},
	}
	return &history{
		changeLog: changes, finalRevision: 90,
		writes: []write{
			{call: newCall(outcomeSucceeded, 10), key: key, valueHash: 1},
			{call: call{startTime: 14, endTime: 15}, key: key, valueHash: 2, expectedRevision: 10},
			{call: newCall(outcomeConflict, 30), key: key, valueHash: 3, expectedRevision: 10, conflictRecord: updated},
			{call: newCall(outcomeSucceeded, 40), key: ttlKey, valueHash: 4, lease: 7, ttl: 45},
			{call: newCall(outcomeSucceeded, 50), key: key, isDelete: true, expectedRevision: 20},
			{call: call{startTime: 14, endTime: 15, outcome: outcomeOverloaded}, key: key, valueHash: 5},
		},
		reads: []read{
			{call: newCall(outcomeSucceeded, 25), kind: readPoint, keyRange: newSingleKeyRange(key), records: []record{updated}, count: 1},
			{call: newCall(outcomeSucceeded, 60), kind: readPage, keyRange: all, pinnedRevision: 45, limit: 1, records: []record{updated}, count: 2, hasMore: true},
			{call: call{startTime: 70, endTime: 71, outcome: outcomeCompacted}, kind: readPage, keyRange: all, pinnedRevision: 10},
		},
		watches: []watch{
			{keyRange: all, startRevision: 1, notifications: slices.Insert(slices.Clone(changes), 2, notification{receiveTime: 35, revision: 30})},
			{keyRange: all, startRevision: 5, isExpired: true, endTime: 80},
		},
		compactions: []compaction{{call{startTime: 65, endTime: 66}, 30}},
		outages:     []outage{{newPrefixRange(podPrefix + "a/"), 13, 16}},
	}
}

func TestCheckerDetectsPlantedErrors(t *testing.T) {
	require.Empty(t, checkHistory(newValidHistory()).violations)
	for _, test := range []struct {
		name, promise string
		plantError    func(h *history)
	}{
		{"lost write", "P1", func(h *history) {
			h.writes = append(h.writes, write{call: call{93, 96, outcomeSucceeded, 95, ""}, key: h.writes[0].key, valueHash: 9})
		}},
		{"corrupt value", "P1", func(h *history) { h.changeLog[1].current.valueHash = 9 }},
		{"delete without a request", "P1", func(h *history) { h.writes = h.writes[:4] }},
		{"stale update applied", "P2", func(h *history) { h.writes[1].expectedRevision = 5 }},
		{"stale delete applied", "P2", func(h *history) { h.writes[4].expectedRevision = 10 }},
		{"refused write applied", "P2", func(h *history) { h.writes[1].outcome = outcomeConflict }},
		{"current write refused", "P2", func(h *history) { h.writes[2].expectedRevision = 20 }},
		{"write applied twice", "at most once", func(h *history) { h.changeLog[1].current.valueHash = 1 }},
		{"missing event", "P3", func(h *history) { h.watches[0].notifications = slices.Delete(h.watches[0].notifications, 3, 4) }},
		{"repeated event", "P3", func(h *history) { h.watches[0].notifications[2] = h.changeLog[1] }},
		{"missing prev_kv", "P3", func(h *history) { h.watches[0].notifications[1].previous = record{} }},
		{"progress above a later event", "P3", func(h *history) { h.watches[0].notifications[2].revision = 40 }},
		{"progress below an earlier event", "P3", func(h *history) { h.watches[0].notifications[2].revision = 19 }},
		{"expired quiet watch", "expiry by range", func(h *history) { h.watches[1].keyRange = newPrefixRange(podPrefix + "b/") }},
		{"expired watch of a quiet type", "expiry by range", func(h *history) { h.watches[1].keyRange = newPrefixRange(eventPrefix) }},
		{"expired watch of several quiet types", "expiry by range", func(h *history) { h.watches[1].keyRange = keyRange{eventPrefix, podPrefix} }},
		{"watch of several types expired above the compaction", "expiry by range", func(h *history) {
			h.watches[1].keyRange, h.watches[1].startRevision = wideRange, 25
		}},
		{"page from another revision", "P4", func(h *history) { h.reads[1].records[0] = h.changeLog[0].current }},
		{"wrong count", "P4", func(h *history) { h.reads[1].count = 1 }},
		{"read expired above the compaction", "P4", func(h *history) { h.reads[2].pinnedRevision = 30 }},
		{"stale read", "P6", func(h *history) { h.reads[0].headerRevision, h.reads[0].records[0] = 15, h.changeLog[0].current }},
		{"write below an earlier revision", "P6", func(h *history) { h.writes[3].startTime = 55 }},
		{"shared revision", "P6", func(h *history) { h.changeLog[4].revision = 50 }},
		{"early expiry", "TTL", func(h *history) { h.writes[3].ttl = 60 }},
		{"write applied after too many requests", "P2", func(h *history) { h.writes[1].outcome = outcomeOverloaded }},
		{"refusal in another namespace", "P9", func(h *history) { h.writes[5].key = podPrefix + "b/y" }},
		{"refusal after the outage", "P9", func(h *history) { h.reads[0].outcome = outcomeOverloaded }},
		{"unrequested prev_kv", "P3", func(h *history) { h.watches[0].omitsPrevious = true }},
		{"undocumented error", "errors", func(h *history) { h.reads[0].outcome = outcomeUnexpectedError }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newValidHistory()
			test.plantError(h)
			assert.Contains(t, checkHistory(h).violations, test.promise)
		})
	}
}
