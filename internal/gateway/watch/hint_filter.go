package watch

import (
	"bytes"
	"slices"
	"unique"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/attributecache"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

const (
	// An event caches at most maxCachedAttributeCount attributes, with values of at most maxAttributeBytes. Any
	// other attribute is unknown, which bounds the time and the memory that hints can cost an event.
	maxCachedAttributeCount, maxAttributeBytes = 16, 256
	// A watcher examines events for about maxStepCost before it lets the loop run. An event costs 1 for each
	// lookup, and 1 for each parsedBytesPerCost that are parsed or hashedBytesPerCost that are hashed.
	maxStepCost, parsedBytesPerCost, hashedBytesPerCost = 1 << 14, 64, 1024
	// The cache of attributes takes 1/attributeBufferShare of Options.BufferBytes, and at most maxAttributeCacheBytes.
	attributeBufferShare, maxAttributeCacheBytes = 16, 16 << 20
)

// attributeReader extracts attributes from events, each once for all topics and watchers. It is not safe for concurrent use.
type attributeReader struct {
	cache *attributecache.Cache
	// views are those of the last current and the last previous version that were parsed, which are in versions.
	versions [2]*domain.KeyValue
	viewers  [2]payload.Viewer
	views    [2]kubeobject.View
	// cost grows with all work on hints.
	cost int
}

// openAttributeCache allocates the cache for the first hint.
func (h *Hub) openAttributeCache() {
	if h.attributes.cache == nil {
		size := min(h.options.BufferBytes/attributeBufferShare, maxAttributeCacheBytes)
		h.attributes.cache = attributecache.New(size)
		h.cachedValues.Add(size)
	}
}

// findAttribute returns nil unless event has cached key.
func findAttribute(event *etcdwire.Event, key attributeKey) *[2]etcdwire.AttributeValue {
	for index := range event.Attributes {
		if cached := &event.Attributes[index]; cached.Key == key {
			return &cached.Values
		}
	}
	return nil
}

// readAttribute returns the attribute in the current and in the previous version of event.
func (r *attributeReader) readAttribute(event *etcdwire.Event, key attributeKey) *[2]etcdwire.AttributeValue {
	if cached := findAttribute(event, key); cached != nil {
		return cached
	}
	if len(event.Attributes) >= maxCachedAttributeCount {
		return &unknownValues
	}
	added := etcdwire.EventAttribute{Key: key}
	for side, version := range [...]*domain.KeyValue{&event.Current, &event.Previous} {
		if len(version.Value) == 0 {
			continue
		}
		r.cost += 1 + len(payload.GetFingerprint(version.Value))/hashedBytesPerCost
		added.Values[side] = r.cache.LoadValue(key.Value(), version, func() etcdwire.AttributeValue { return r.parseAttribute(event.Current.Key, version, side, key) })
	}
	event.Attributes = append(event.Attributes, added)
	return &event.Attributes[len(event.Attributes)-1].Values
}

func (r *attributeReader) parseAttribute(objectKey string, version *domain.KeyValue, side int, key attributeKey) etcdwire.AttributeValue {
	view := &r.views[side]
	if r.cost += etcdwire.GetKeyValueSize(version) / parsedBytesPerCost; r.versions[side] != version {
		r.versions[side] = version
		*view = r.viewers[side].ReadView(objectKey, version.Value)
	}
	value, presence := view.GetAttribute(key.Value().Attribute)
	if apiVersion := key.Value().APIVersion; len(value) > maxAttributeBytes || (apiVersion != "" && apiVersion != string(view.APIVersion)) {
		return etcdwire.AttributeValue{}
	}
	return etcdwire.AttributeValue{Value: bytes.Clone(value), Presence: presence}
}

// prepareEvents converts the events of a reply for the topic. It reads the attributes of the topic's index off the loop, where they
// would limit the speed of a replay and delay all requests.
func (t *topic) prepareEvents(task *eventloop.Task, stored []domain.Event) []merge.Event {
	var keys []attributeKey
	for _, attribute := range t.hints.attributes {
		keys = append(keys, attribute.key)
	}
	events, reader, deliveryCount := make([]merge.Event, len(stored)), attributeReader{cache: t.hub.attributes.cache}, t.hints.estimateDeliveryCount()
	convertEvents := func() {
		for index := range stored {
			events[index] = merge.NewEvent(stored[index])
			events[index].Shared.WatcherCount = deliveryCount
			for _, key := range keys {
				reader.readAttribute(events[index].Shared, key)
			}
		}
	}
	if len(keys) == 0 || len(stored) == 0 {
		convertEvents()
	} else {
		task.RunInBackground(convertEvents)
	}
	return events
}

var unknownValues [2]etcdwire.AttributeValue

type attributeKey = unique.Handle[etcdwire.AttributeKey]

// listSides returns the indexes of the versions of event that exist: 0 is the current one, and 1 the previous one.
// A previous version that has been compacted exists, and its attributes are unknown.
func listSides(event *etcdwire.Event) []int {
	switch {
	case !event.Current.IsLive():
		return bothSides[1:]
	case event.Current.Version == 1 && !event.Previous.IsLive(), failpoint.IsEnabled("hint-ignores-previous-value"):
		return bothSides[:1]
	}
	return bothSides
}

var bothSides = []int{0, 1}

// hintFilter is the state of a watcher with a hint.
type hintFilter struct {
	// keys has an element for each requirement.
	keys       []attributeKey
	membership indexMembership
	// awaitedEvent is set while the watcher is in the attributeQueue.
	awaitedEvent *etcdwire.Event
}

func newHintFilter(hint *selector.Hint) *hintFilter {
	if hint == nil {
		return nil
	}
	filter := &hintFilter{}
	for _, requirement := range hint.Requirements {
		filter.keys = append(filter.keys, unique.Make(etcdwire.AttributeKey{APIVersion: hint.APIVersion, Attribute: requirement.Attribute}))
	}
	return filter
}

// matchEvent reports whether the watcher's filters pass event, and its hint one of the event's versions.
func (w *watcher) matchEvent(event *etcdwire.Event) bool {
	if isPut := event.Current.IsLive(); isPut && w.SkipsPuts || !isPut && w.SkipsDeletes {
		return false
	}
	reader := &w.topic.hub.attributes
	return slices.ContainsFunc(listSides(event), func(side int) bool {
		for index, key := range w.filter.keys {
			if read := &reader.readAttribute(event, key)[side]; !w.Hint.Requirements[index].MatchAttribute(read.Value, read.Presence) {
				return false
			}
		}
		return true
	})
}

// selectMatches returns the matches among the events of the log from index start to end, and their size. It ends
// between revisions, after maxSize or maxStepCost, or before an event that is too large for the loop. The first revision has no such limit.
func (w *watcher) selectMatches(start int, maxSize int64) (matches []*etcdwire.Event, size int64, end int) {
	log, reader, membership := &w.topic.Log, &w.topic.hub.attributes, &w.filter.membership
	maxCost := reader.cost + maxStepCost
	for end = membership.findCandidate(log, start); end < len(log.Events); end = membership.findCandidate(log, end+1) {
		if end > start && log.GetRevision(end) != log.GetRevision(end-1) &&
			(size >= maxSize || reader.cost >= maxCost || w.topic.hub.isTooLargeForLoop(log.Events[end], w.filter.keys...)) {
			break
		}
		if reader.cost += 1 + len(membership.bucketKeys); w.matchEvent(log.Events[end]) {
			matches, size = append(matches, log.Events[end]), size+log.GetOffset(end+1)-log.GetOffset(end)
		}
	}
	return matches, size, end
}
