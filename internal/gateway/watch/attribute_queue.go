package watch

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// attributeQueue reads the attributes of large events off the loop, one event at a time, because each attribute may need
// a pass over both values.
type attributeQueue struct {
	// watchers are in stateAwaitingAttributes for their filter.awaitedEvent, or have ended.
	watchers  []*watcher
	isReading bool
}

// isTooLargeForLoop reports whether keys would raise the bytes that are parsed for event above MaxLoopParseBytes.
func (h *Hub) isTooLargeForLoop(event *etcdwire.Event, keys ...attributeKey) bool {
	size := etcdwire.GetKeyValueSize(&event.Current) + etcdwire.GetKeyValueSize(&event.Previous)
	return size*(len(event.Attributes)+len(keys)) > h.loop.Tuning.Watches.MaxLoopParseBytes && len(event.Attributes) < maxCachedAttributeCount &&
		slices.ContainsFunc(keys, func(key attributeKey) bool { return findAttribute(event, key) == nil })
}

func (w *watcher) awaitAttributes(event *etcdwire.Event) {
	h := w.topic.hub
	w.state, w.filter.awaitedEvent = stateAwaitingAttributes, event
	if h.attributeQueue.watchers = append(h.attributeQueue.watchers, w); !h.attributeQueue.isReading {
		h.readQueuedAttributes()
	}
}

func (h *Hub) readQueuedAttributes() {
	q := &h.attributeQueue
	event, keys := q.watchers[0].filter.awaitedEvent, q.watchers[0].filter.keys
	parsed, reader := etcdwire.NewEvent(event.Event), attributeReader{cache: h.attributes.cache}
	q.isReading = true
	h.loop.RunInBackground(func() {
		for _, key := range keys {
			reader.readAttribute(parsed, key)
		}
	}, func() {
		for _, added := range parsed.Attributes {
			if len(event.Attributes) < maxCachedAttributeCount && findAttribute(event, added.Key) == nil {
				event.Attributes = append(event.Attributes, added)
			}
		}
		waiting := q.watchers
		q.watchers = nil
		var ready []*watcher
		for _, w := range waiting {
			if !isEnded(w) && h.isTooLargeForLoop(w.filter.awaitedEvent, w.filter.keys...) {
				q.watchers = append(q.watchers, w)
			} else {
				ready = append(ready, w)
			}
		}
		for _, w := range ready {
			if w.filter.awaitedEvent = nil; !isEnded(w) {
				w.resume()
			}
		}
		if q.isReading = false; len(q.watchers) > 0 {
			h.readQueuedAttributes()
		}
	})
}
