package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

func newPair(slot uint32, revision int64) etcdconn.KeyValue {
	return etcdconn.KeyValue{Key: pods.AppendKey(nil, slot), ModRevision: revision, CreateRevision: 5,
		Value: testData.AppendValue(nil, dataset.Stamp{Slot: slot, WriteID: uint32(revision)})}
}

func newUpdateEvent(revision int64) etcdconn.Event {
	return etcdconn.Event{Current: newPair(podA, revision), Previous: newPair(podA, 5)}
}

func TestWatchValidatorViolations(t *testing.T) {
	foreignValue := newUpdateEvent(20)
	foreignValue.Current.Value = newPair(podB, 20).Value
	for name, test := range map[string]struct {
		rule  string
		steps []any // an event, or the revision of a progress notification
	}{
		"repeat":                   {RuleWatchOrder, []any{newUpdateEvent(20), newUpdateEvent(20)}},
		"reorder":                  {RuleWatchOrder, []any{newUpdateEvent(30), newUpdateEvent(20)}},
		"event before the start":   {RuleWatchOrder, []any{newUpdateEvent(10)}},
		"progress overtakes":       {RuleWatchProgress, []any{20, newUpdateEvent(20)}},
		"progress moves backwards": {RuleWatchProgress, []any{newUpdateEvent(20), 19}},
		"missing prev_kv":          {RulePreviousValue, []any{etcdconn.Event{Current: newPair(podA, 20)}}},
		"prev_kv of another key":   {RuleInvalidResponse, []any{etcdconn.Event{Current: newPair(podA, 20), Previous: newPair(podB, 5)}}},
		"value of another key":     {RuleCorruptValue, []any{foreignValue}},
	} {
		t.Run(name, func(t *testing.T) {
			var collector Collector
			validator := NewWatchValidator(&collector, pods.Span, 10)
			for _, step := range test.steps {
				if revision, isProgress := step.(int); isProgress {
					validator.ValidateProgress(int64(revision))
				} else {
					validator.ValidateEvents([]etcdconn.Event{step.(etcdconn.Event)}, func(history.Record, int64) {})
				}
			}
			assert.Equal(t, map[string]int64{test.rule: 1}, collector.GetFindings().ViolationCounts)
		})
	}
}

func TestWatchValidatorClaimsAreContiguous(t *testing.T) {
	var collector Collector
	validator := NewWatchValidator(&collector, pods.Span, 10)
	validator.ValidateEvents([]etcdconn.Event{newUpdateEvent(20)}, func(history.Record, int64) {})
	first, _ := validator.TakeClaim()
	_, exists := validator.TakeClaim()
	require.False(t, exists)
	validator.ValidateProgress(30)
	second, _ := validator.TakeClaim()
	assert.Equal(t, []int64{10, 20, 1, 20, 30, 0}, []int64{first.From, first.Revision, first.Count, second.From, second.Revision, second.Count})
	assert.Empty(t, collector.GetFindings().Violations)
}

func TestValidatePage(t *testing.T) {
	a, b := Object{dataset.Stamp{Slot: podA}, 5}, Object{dataset.Stamp{Slot: podB}, 6}
	type response = etcdconn.RangeResponse
	for name, page := range map[string]Page{
		"out of order":         {Objects: []Object{b, a}, Response: response{Revision: 9, Count: 2}},
		"count too low":        {Limit: 2, Objects: []Object{a, b}, Response: response{Revision: 9, Count: 2, More: true}},
		"above the limit":      {Limit: 1, Objects: []Object{a, b}, Response: response{Revision: 9, Count: 2}},
		"truncated":            {Objects: []Object{a}, Response: response{Revision: 9, Count: 2, More: true}},
		"empty with more":      {Limit: 1, Response: response{Revision: 9, Count: 2, More: true}},
		"header below the pin": {PinnedRevision: 10, Response: response{Revision: 9}},
	} {
		var collector Collector
		page.Span = pods.Span
		assert.Nil(t, collector.ValidatePage(&page), name)
		assert.Contains(t, collector.GetFindings().ViolationCounts, RuleWrongList, name)
	}
}
