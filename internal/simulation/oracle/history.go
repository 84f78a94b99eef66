// Package oracle records what the clients of a simulation send and receive, and checks it against
// the store's promises.
//
// Unlike package checker, which bounds what separate processes can have seen, it relies on one
// observer with one clock and on a complete log of changes. Any number of clients may therefore
// write one key, with or without a compare, and every answer has exactly one correct value.
//
// The caller must give each put a value of its own, watch with previous values, and cover every
// revision with a watch of all keys or with a gap. Nothing here is safe for concurrent use.
package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/checker"
)

// Violation is one broken promise. Rule is one of the rules of package checker.
type Violation struct {
	Rule    string
	Message string
}

// History is the record of one run.
type History struct {
	getTime func() time.Duration
	// floor is the highest revision that any client has received.
	floor domain.Revision
	// compactRevision is the highest revision that a client has asked to compact.
	compactRevision domain.Revision

	writes     []*Write
	pages      []Page
	watches    []*Watch
	gaps       []gap
	violations []Violation

	rangeDeletions []*RangeDeletion
	rangeCommits   []spanRevision
}

// NewHistory returns the history of an empty store.
func NewHistory(getTime func() time.Duration) *History { return &History{getTime: getTime} }

func (h *History) report(rule, format string, arguments ...any) {
	h.violations = append(h.violations, Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
}

// GetFloor returns the highest revision received so far. Call it when a request is sent.
func (h *History) GetFloor() domain.Revision { return h.floor }

// AddRevision records the header revision of a reply to a request that was sent at floor.
func (h *History) AddRevision(floor, revision domain.Revision) {
	if revision < max(floor, 1) {
		h.report(checker.RuleRealTimeOrder, "a request sent after revision %d was answered with revision %d at %v", floor, revision, h.getTime())
	}
	h.floor = max(h.floor, revision)
}

// AddCompaction records that a client is about to request a compaction.
func (h *History) AddCompaction(revision domain.Revision) {
	h.compactRevision = max(h.compactRevision, revision)
}

// AddExpiry records that a list at revision, or a watch starting at revision, was refused as compacted.
func (h *History) AddExpiry(span keyspace.Span, revision domain.Revision) {
	if revision >= h.compactRevision {
		h.report(checker.RuleFalseExpiry, "%v expired at revision %d, but the highest compaction is %d", span, revision, h.compactRevision)
	}
}

// Write is a write that has been sent. Without a reply, its outcome is unknown.
type Write struct {
	request   wire.Write
	floor     domain.Revision
	startTime time.Duration
	reply     *wire.WriteReply
	// revision is where the check found the write applied, or zero.
	revision domain.Revision
}

// AddWrite records that request is being sent.
func (h *History) AddWrite(request wire.Write) *Write {
	write := &Write{request: request, floor: h.floor, startTime: h.getTime()}
	h.writes = append(h.writes, write)
	return write
}

// AddWriteReply records the definite answer to write.
func (h *History) AddWriteReply(write *Write, reply wire.WriteReply) {
	write.reply = &reply
	h.AddRevision(write.floor+1, reply.Revision)
}

// RemoveWrite records that write was refused without a revision, so it must never apply.
func (h *History) RemoveWrite(write *Write) {
	h.writes = slices.DeleteFunc(h.writes, func(other *Write) bool { return other == write })
}

// Page claims that KeyValues are the first live keys of Span at Revision.
type Page struct {
	Span      keyspace.Span
	Revision  domain.Revision
	KeyValues []domain.KeyValue
	// Count is the number of live keys in all of Span.
	Count   int64
	HasMore bool
	// Limit is the requested number of keys, or zero for all.
	Limit       int64
	IsKeysOnly  bool
	IsCountOnly bool
	// IsPinned is true if the client has named Revision, which may then lie inside a range deletion.
	IsPinned bool
	// MayOmit, if set, reports whether the list's hint rejects a stored value. Count may then cover only KeyValues and HasMore.
	MayOmit func(stored []byte) bool
	// MayEndEarly permits HasMore with fewer keys than Limit, but at least one.
	MayEndEarly bool
}

// AddPage records the result of a list.
func (h *History) AddPage(page Page) { h.pages = append(h.pages, page) }

// AddRead records the reply to a point read that was sent at floor.
func (h *History) AddRead(key string, floor domain.Revision, reply *wire.ReadReply) {
	h.AddRevision(floor, reply.Revision)
	page := Page{Span: keyspace.NewKeySpan(key), Revision: reply.Revision}
	if reply.KeyValue.IsLive() {
		page.KeyValues, page.Count = []domain.KeyValue{reply.KeyValue}, 1
	}
	h.AddPage(page)
}

// gap is a range of revisions that no watch of all keys covered.
type gap struct {
	after domain.Revision
	// end holds all keys at the gap's last revision.
	end Page
}

// AddGap records that changes above after were compacted before a watch of all keys read them.
// end is a list of all keys, from whose revision that watch continues. Inside a gap, the state of a
// key is unchecked if a write without a reply or a TTL can have changed it.
func (h *History) AddGap(after domain.Revision, end Page) {
	h.gaps = append(h.gaps, gap{after: after, end: end})
}

// Watch is one watch across all its resumptions.
type Watch struct {
	Span keyspace.Span
	// Position is the revision of the last event or progress response. A client resumes above it.
	Position domain.Revision
	// Hint is that of each resumption. MayOmit, which accompanies it, reports whether it rejects a stored value.
	Hint    *selector.Hint
	MayOmit func(stored []byte) bool

	after  domain.Revision
	events []timedEvent
}

type timedEvent struct {
	domain.Event
	time time.Duration
}

// AddWatch records the start of a watch of the changes above after.
func (h *History) AddWatch(span keyspace.Span, after domain.Revision) *Watch {
	watch := &Watch{Span: span, Position: after, after: after}
	h.watches = append(h.watches, watch)
	return watch
}

// AddEvent records the next event of watch.
func (h *History) AddEvent(watch *Watch, event domain.Event) {
	revision := event.Current.ModRevision
	if revision <= watch.Position || !watch.Span.ContainsKey(event.Current.Key) {
		h.report(checker.RuleWatchOrder, "a watch of %v at revision %d received %s at %v", watch.Span, watch.Position, formatVersion(event.Current), h.getTime())
	}
	watch.events = append(watch.events, timedEvent{event, h.getTime()})
	watch.Position, h.floor = max(watch.Position, revision), max(h.floor, revision)
}

// AddProgress records a progress response of watch.
func (h *History) AddProgress(watch *Watch, revision domain.Revision) {
	if revision < watch.Position {
		h.report(checker.RuleWatchProgress, "a watch of %v at revision %d received progress %d at %v", watch.Span, watch.Position, revision, h.getTime())
	}
	watch.Position, h.floor = max(watch.Position, revision), max(h.floor, revision)
}

func formatVersion(version domain.KeyValue) string {
	return fmt.Sprintf("%q (mod %d, create %d, version %d, value %.16q)", version.Key, version.ModRevision, version.CreateRevision, version.Version, version.Value)
}

// ListEvents returns the events that the watch has received.
func (w *Watch) ListEvents() []domain.Event {
	events := make([]domain.Event, len(w.events))
	for index, event := range w.events {
		events[index] = event.Event
	}
	return events
}
