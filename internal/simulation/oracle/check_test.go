package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// fixture is a correct history: key "a" was created at revision 10, with a TTL of one minute.
type fixture struct {
	*History
	now     time.Duration
	watch   *Watch
	created domain.KeyValue
}

func newFixture() *fixture {
	f := &fixture{created: domain.KeyValue{Key: "a", Value: []byte("first"), CreateRevision: 10, ModRevision: 10, Version: 1}}
	f.History = NewHistory(func() time.Duration { return f.now })
	f.watch = f.AddWatch(keyspace.Span{}, 0)
	write := f.AddWrite(wire.Write{Key: "a", Mutation: wire.MutationPut, Value: f.created.Value, TTL: time.Minute})
	f.AddWriteReply(write, wire.WriteReply{Revision: 10, Succeeded: true})
	f.AddEvent(f.watch, domain.Event{Current: f.created})
	return f
}

func (f *fixture) sendUpdate(compared int64) *Write {
	return f.AddWrite(wire.Write{Key: "a", Mutation: wire.MutationPut, Value: []byte("second"), Compares: []wire.Compare{{Operand: compared}}})
}

func (f *fixture) deliverUpdate(previous domain.KeyValue, revision domain.Revision) domain.KeyValue {
	updated := domain.KeyValue{Key: "a", Value: []byte("second"), CreateRevision: 10, ModRevision: revision, Version: previous.Version + 1}
	f.AddEvent(f.watch, domain.Event{Current: updated, Previous: previous})
	return updated
}

func (f *fixture) deliverDelete() {
	f.AddEvent(f.watch, domain.Event{Current: domain.KeyValue{Key: "a", ModRevision: 20}, Previous: f.created})
}

// addShortPage records a filtered page with one of two keys, and a limit of two.
func (f *fixture) addShortPage(mayEndEarly bool) {
	f.putWithoutTTL(20)
	f.AddPage(Page{
		Revision: 20, KeyValues: []domain.KeyValue{f.created}, Count: 2, HasMore: true, Limit: 2,
		MayOmit: func([]byte) bool { return false }, MayEndEarly: mayEndEarly,
	})
}

// putWithoutTTL records an acknowledged and delivered creation of key "b".
func (f *fixture) putWithoutTTL(revision domain.Revision) domain.KeyValue {
	version := domain.KeyValue{Key: "b", Value: []byte("third"), CreateRevision: revision, ModRevision: revision, Version: 1}
	f.AddWriteReply(f.AddWrite(wire.Write{Key: "b", Mutation: wire.MutationPut, Value: version.Value}), wire.WriteReply{Revision: revision, Succeeded: true})
	f.AddEvent(f.watch, domain.Event{Current: version})
	return version
}

// commitRangeDeletion records an unanswered deletion of the key of version, which was sent before all other requests.
func (f *fixture) commitRangeDeletion(version domain.KeyValue, previousRevision domain.Revision) {
	span := keyspace.NewKeySpan(version.Key)
	f.AddRangeDeletion(span).floor = 0
	f.AddRangeCommit(span, previousRevision)
}

func TestCheck(t *testing.T) {
	for _, test := range []struct {
		name string
		// expectedRule is empty for a correct history.
		expectedRule string
		record       func(*fixture)
	}{
		{"unanswered write that applies", "", func(f *fixture) { f.sendUpdate(10); f.deliverUpdate(f.created, 20) }},
		{"unanswered write that never applies", "", func(f *fixture) { f.sendUpdate(10); f.AddProgress(f.watch, 30) }},
		{"timely expiry", "", func(f *fixture) { f.now = time.Minute; f.deliverDelete() }},
		{"unseen expiry in a gap", "", func(f *fixture) {
			f.AddGap(10, Page{Revision: 30})
			f.AddRead("a", 10, &wire.ReadReply{Revision: 20})
		}},
		{"key that returns after a gap", checker.RuleWrongRead, func(f *fixture) {
			f.AddGap(10, Page{Revision: 30})
			f.AddRead("a", 10, &wire.ReadReply{Revision: 40, KeyValue: f.created})
		}},
		{"unseen range deletion in a gap", "", func(f *fixture) {
			f.commitRangeDeletion(f.putWithoutTTL(20), 25)
			f.AddGap(27, Page{Revision: 40})
			f.AddRead("b", 20, &wire.ReadReply{Revision: 30})
		}},
		{"write that is lost in a gap after a range deletion", checker.RuleWrongList, func(f *fixture) {
			f.commitRangeDeletion(f.putWithoutTTL(20), 15)
			f.AddGap(27, Page{Revision: 40})
			f.AddPage(Page{Revision: 40})
		}},
		{"range deletion of a later version", checker.RulePhantomWrite, func(f *fixture) {
			version := f.putWithoutTTL(20)
			f.commitRangeDeletion(version, 15)
			f.AddEvent(f.watch, domain.Event{Current: domain.KeyValue{Key: "b", ModRevision: 30}, Previous: version})
		}},
		{"range deletion that nobody sent", checker.RulePhantomWrite, func(f *fixture) { f.AddRangeCommit(keyspace.Span{}, 15); f.deliverDelete() }},
		{"key that survives a range deletion", RulePartialDeletion, func(f *fixture) {
			f.commitRangeDeletion(f.created, 15)
			f.AddPage(Page{Revision: 20, KeyValues: []domain.KeyValue{f.created}, Count: 1})
		}},
		{"pinned page before the event of a range deletion", "", func(f *fixture) {
			f.commitRangeDeletion(f.created, 15)
			f.deliverDelete()
			f.AddPage(Page{Revision: 16, IsPinned: true, KeyValues: []domain.KeyValue{f.created}, Count: 1})
		}},
		{"pinned page that is ahead of the event of a range deletion", checker.RuleWrongList, func(f *fixture) {
			f.commitRangeDeletion(f.created, 15)
			f.deliverDelete()
			f.AddPage(Page{Revision: 16, IsPinned: true})
		}},
		{"refused revision inside a range deletion", checker.RuleFalseExpiry, func(f *fixture) {
			f.commitRangeDeletion(f.created, 15)
			f.deliverDelete()
			f.AddExpiry(keyspace.Span{}, 16)
		}},
		{"early expiry", checker.RuleEarlyExpiry, func(f *fixture) { f.deliverDelete() }},
		{"write that nobody sent", checker.RulePhantomWrite, func(f *fixture) { f.deliverUpdate(f.created, 20) }},
		{"write that applies twice", checker.RuleAppliedTwice, func(f *fixture) {
			f.sendUpdate(10)
			f.deliverUpdate(f.deliverUpdate(f.created, 20), 30)
		}},
		{"refused write that applied", checker.RulePhantomWrite, func(f *fixture) {
			write := f.sendUpdate(10)
			f.AddWriteReply(write, wire.WriteReply{Revision: 30, Previous: f.deliverUpdate(f.created, 20)})
		}},
		{"stale compare that succeeds", checker.RuleStaleWrite, func(f *fixture) {
			f.AddWriteReply(f.sendUpdate(5), wire.WriteReply{Revision: 20, Succeeded: true, Previous: f.created})
		}},
		{"current compare that fails", checker.RuleFalseConflict, func(f *fixture) {
			f.AddWriteReply(f.sendUpdate(10), wire.WriteReply{Revision: 20, Previous: f.created})
		}},
		{"write at a received revision", checker.RuleRealTimeOrder, func(f *fixture) {
			f.AddRevision(10, 20)
			f.AddWriteReply(f.sendUpdate(5), wire.WriteReply{Revision: 20, Previous: f.created})
		}},
		{"revision of two keys", checker.RuleSharedRevision, func(f *fixture) {
			f.AddEvent(f.AddWatch(keyspace.Span{}, 9), domain.Event{Current: domain.KeyValue{Key: "b", ModRevision: 10}})
		}},
		{"lost write", checker.RuleWrongRead, func(f *fixture) { f.AddRead("a", 10, &wire.ReadReply{Revision: 20}) }},
		{"list without a key", checker.RuleWrongList, func(f *fixture) { f.AddPage(Page{Revision: 10}) }},
		{"list from the future", checker.RuleWrongList, func(f *fixture) { f.AddPage(Page{Revision: 9, KeyValues: []domain.KeyValue{f.created}, Count: 1}) }},
		{"short page before its deadline", checker.RuleWrongList, func(f *fixture) { f.addShortPage(false) }},
		{"short page after its deadline", "", func(f *fixture) { f.addShortPage(true) }},
		{"wrong count", checker.RuleWrongCount, func(f *fixture) { f.AddPage(Page{Revision: 10, Count: 2, IsCountOnly: true}) }},
		{"repeated event", checker.RuleWatchOrder, func(f *fixture) { f.AddEvent(f.watch, domain.Event{Current: f.created}) }},
		{"skipped event", checker.RuleWatchEvents, func(f *fixture) { f.AddProgress(f.AddWatch(keyspace.Span{}, 0), 10) }},
		{"progress below an event", checker.RuleWatchProgress, func(f *fixture) { f.AddProgress(f.watch, 9) }},
		{"event without its previous version", checker.RulePreviousValue, func(f *fixture) { f.sendUpdate(10); f.deliverUpdate(domain.KeyValue{}, 20) }},
		{"expiry at the compaction revision", checker.RuleFalseExpiry, func(f *fixture) { f.AddCompaction(10); f.AddExpiry(keyspace.Span{}, 10) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.record(f)
			var rules []string
			for _, violation := range f.Check() {
				rules = append(rules, violation.Rule)
			}
			if test.expectedRule == "" {
				require.Empty(t, rules)
			} else {
				require.Contains(t, rules, test.expectedRule)
			}
		})
	}
}
