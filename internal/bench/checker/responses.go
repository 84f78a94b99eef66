package checker

import (
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

// Object is a verified key-value pair without its bytes.
type Object struct {
	dataset.Stamp
	ModRevision int64
}

// ValidateObject checks that pair has a key in span and, unless keysOnly is set, an
// intact value that was written to that key.
func (c *Collector) ValidateObject(span dataset.Span, pair *etcdconn.KeyValue, keysOnly bool) (Object, bool) {
	slot, isKnown := span.Type.ParseKey(pair.Key)
	if !isKnown || slot < span.Start || slot >= span.End || pair.ModRevision <= 0 {
		c.Report(RuleInvalidResponse, "a request for slots [%d, %d) of %s returned key %q with mod_revision %d",
			span.Start, span.End, span.Prefix, pair.Key, pair.ModRevision)
		return Object{}, false
	}
	if keysOnly {
		return Object{dataset.Stamp{Slot: slot}, pair.ModRevision}, true
	}
	stamp, isIntact := dataset.ParseValue(pair.Value)
	if !isIntact || stamp.Slot != slot {
		c.Report(RuleCorruptValue, "%s at mod_revision %d has a value of %d bytes that was not written to it",
			pair.Key, pair.ModRevision, len(pair.Value))
		return Object{}, false
	}
	return Object{stamp, pair.ModRevision}, true
}

// Page is one response to a list of Span.
type Page struct {
	Span                         dataset.Span
	Limit, PinnedRevision, Floor int64
	Response                     etcdconn.RangeResponse
	Objects                      []Object
}

// GetRevision returns the revision whose state the page shows.
func (p *Page) GetRevision() int64 {
	if p.PinnedRevision != 0 {
		return p.PinnedRevision
	}
	return p.Response.Revision
}

// ValidatePage checks the order, size and header of page. It returns the page's claims,
// or nil if the page is invalid.
func (c *Collector) ValidatePage(page *Page) []history.Claim {
	size, response := int64(len(page.Objects)), page.Response
	if response.Revision < max(1, page.PinnedRevision) || response.Count < size || response.More != (response.Count > size) ||
		(response.More && (size == 0 || page.Limit == 0)) || (page.Limit > 0 && size > page.Limit) {
		c.Report(RuleWrongList, "a page of %s with limit %d and revision %d has %d objects, count %d, more %t and header revision %d",
			page.Span.Prefix, page.Limit, page.PinnedRevision, size, response.Count, response.More, response.Revision)
		return nil
	}
	list := history.Claim{Kind: history.ListClaim, Start: page.Span.Start, End: page.Span.End,
		Revision: page.GetRevision(), Floor: page.Floor, Count: size}
	for index, object := range page.Objects {
		if index > 0 && object.Slot <= page.Objects[index-1].Slot {
			c.Report(RuleWrongList, "a page at revision %d repeats or reorders %s", list.Revision, page.Span.Type.AppendKey(nil, object.Slot))
			return nil
		}
		list.Checksum += history.HashVersion(object.Slot, object.ModRevision, false)
	}
	if !response.More {
		return []history.Claim{list}
	}
	count := history.Claim{Kind: history.CountClaim, Start: list.Start, End: list.End, Revision: list.Revision, Count: response.Count}
	list.End = page.Objects[size-1].Slot + 1
	return []history.Claim{list, count}
}

// WatchValidator checks the order of one watch across all its resumptions, and reduces
// its events to claims. It is not safe for concurrent use.
type WatchValidator struct {
	collector *Collector
	span      dataset.Span
	// claim covers the events since the last TakeClaim; its Revision is the resume point.
	claim        history.Claim
	progressMark int64
	// expiredSlots holds the keys deleted at claim.Revision in the current response.
	expiredSlots map[uint32]bool
}

// NewWatchValidator returns a validator for a watch of span that starts after revision.
func NewWatchValidator(collector *Collector, span dataset.Span, revision int64) *WatchValidator {
	return &WatchValidator{collector: collector, span: span, claim: history.Claim{
		Kind: history.WatchClaim, Start: span.Start, End: span.End, From: revision, Revision: revision, Origin: revision,
	}}
}

// GetRevision returns the revision through which the watch has delivered everything.
func (v *WatchValidator) GetRevision() int64 { return v.claim.Revision }

// ValidateProgress handles a progress notification.
func (v *WatchValidator) ValidateProgress(revision int64) {
	if revision < v.claim.Revision {
		v.collector.Report(RuleWatchProgress, "a watch of %s reported progress %d after revision %d", v.span.Prefix, revision, v.claim.Revision)
		return
	}
	v.claim.Revision, v.progressMark = revision, revision
}

// ValidateEvents handles the events of one response. It passes each valid one to visit,
// with the send time of the written value.
func (v *WatchValidator) ValidateEvents(events []etcdconn.Event, visit func(record history.Record, sendTime int64)) {
	v.expiredSlots = nil
	for index := range events {
		event := &events[index]
		current, isValid := v.collector.ValidateObject(v.span, &event.Current, event.IsDelete)
		if !isValid || !v.advanceRevision(event, current) {
			continue
		}
		v.claim.Count++
		v.claim.Checksum += history.HashVersion(current.Slot, current.ModRevision, event.IsDelete)
		record := history.Record{Kind: history.PutEvent, Slot: current.Slot, Revision: current.ModRevision, WriteID: current.WriteID}
		if event.IsDelete {
			record.Kind = history.DeleteEvent
		}
		if v.validatePrevious(event, &record) {
			visit(record, current.SendTime)
		}
	}
}

func (v *WatchValidator) advanceRevision(event *etcdconn.Event, current Object) bool {
	revision := current.ModRevision
	switch {
	case revision > v.claim.Revision:
		v.claim.Revision, v.expiredSlots = revision, nil
		if event.IsDelete && v.span.Type.HasTTL() {
			v.expiredSlots = map[uint32]bool{current.Slot: true}
		}
		return true
	case revision == v.claim.Revision && event.IsDelete && v.expiredSlots != nil && !v.expiredSlots[current.Slot]:
		// etcd deletes all keys of a lease at one revision, in one response.
		v.expiredSlots[current.Slot] = true
		return true
	case revision <= v.progressMark:
		v.collector.Report(RuleWatchProgress, "an event for %s at revision %d followed progress %d", event.Current.Key, revision, v.progressMark)
	default:
		v.collector.Report(RuleWatchOrder, "an event for %s at revision %d followed revision %d", event.Current.Key, revision, v.claim.Revision)
	}
	return false
}

func (v *WatchValidator) validatePrevious(event *etcdconn.Event, record *history.Record) bool {
	isCreate := !event.IsDelete && event.Current.CreateRevision == event.Current.ModRevision
	if isCreate != (event.Previous.ModRevision == 0) {
		v.collector.Report(RulePreviousValue, "an event for %s at revision %d has create_revision %d and a prev_kv with mod_revision %d",
			event.Current.Key, record.Revision, event.Current.CreateRevision, event.Previous.ModRevision)
		return false
	}
	if isCreate {
		return true
	}
	span := v.span
	span.Start, span.End = record.Slot, record.Slot+1
	previous, isValid := v.collector.ValidateObject(span, &event.Previous, false)
	record.ModRevision, record.ObservedID = previous.ModRevision, previous.WriteID
	return isValid
}

// TakeClaim returns the claim for the revisions since the last call, if there are any.
func (v *WatchValidator) TakeClaim() (history.Claim, bool) {
	claim := v.claim
	v.claim.From, v.claim.Count, v.claim.Checksum = claim.Revision, 0, 0
	return claim, claim.Revision > claim.From
}
