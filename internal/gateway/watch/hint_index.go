package watch

import (
	"container/list"
	"iter"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
)

// hintIndex finds the watchers of a topic that a new event can concern, without visiting the others. A watcher whose
// hint lists the values of an attribute is registered under each. A live watcher advances with its topic, so one that is
// not visited has skipped the event.
//
// Invariant: each watcher of the topic is either in unindexed, or in the buckets of all values of one requirement.
type hintIndex struct {
	unindexed []*watcher
	// attributes are in the order of their creation. None is empty.
	attributes []*attributeIndex
}

type attributeIndex struct {
	key attributeKey
	// buckets and members hold *watcher. No bucket is empty.
	buckets map[bucketKey]*list.List
	members list.List
}

type bucketKey struct {
	value    string
	presence kubeobject.Presence
}

// indexMembership locates a watcher in an attributeIndex. bucketKeys and bucketElements correspond.
type indexMembership struct {
	attribute      *attributeIndex
	element        *list.Element
	bucketKeys     []bucketKey
	bucketElements []*list.Element
	// pending collects the watcher's candidates during dispatchEvents.
	pending []int
}

func listBucketKeys(requirement *selector.Requirement) (keys []bucketKey) {
	for _, value := range requirement.Values {
		keys = append(keys, bucketKey{value, kubeobject.Present})
	}
	if requirement.MatchesAbsent {
		keys = append(keys, bucketKey{presence: kubeobject.Absent})
	}
	return keys
}

func (x *hintIndex) findAttribute(key attributeKey) *attributeIndex {
	if index := slices.IndexFunc(x.attributes, func(a *attributeIndex) bool { return a.key == key }); index >= 0 {
		return x.attributes[index]
	}
	return nil
}

// selectRequirement returns the index of the requirement whose values the fewest other watchers have, or -1.
func (x *hintIndex) selectRequirement(w *watcher) int {
	selected, lowestCount := -1, 0
	for index, key := range w.filter.keys {
		requirement, attribute, count := &w.Hint.Requirements[index], x.findAttribute(key), 0
		if requirement.IsNegated || attribute == nil && len(x.attributes) >= maxCachedAttributeCount {
			continue
		}
		for _, bucket := range listBucketKeys(requirement) {
			if attribute != nil && attribute.buckets[bucket] != nil {
				count += attribute.buckets[bucket].Len()
			}
		}
		if selected < 0 || count < lowestCount {
			selected, lowestCount = index, count
		}
	}
	return selected
}

func (x *hintIndex) addWatcher(w *watcher) {
	selected := -1
	if w.filter != nil {
		selected = x.selectRequirement(w)
	}
	if selected < 0 {
		w.unindexedPosition, x.unindexed = len(x.unindexed), append(x.unindexed, w)
		return
	}
	attribute := x.findAttribute(w.filter.keys[selected])
	if attribute == nil {
		attribute = &attributeIndex{key: w.filter.keys[selected], buckets: map[bucketKey]*list.List{}}
		x.attributes = append(x.attributes, attribute)
	}
	membership := &w.filter.membership
	*membership = indexMembership{attribute: attribute, element: attribute.members.PushBack(w), bucketKeys: listBucketKeys(&w.Hint.Requirements[selected])}
	for _, key := range membership.bucketKeys {
		if attribute.buckets[key] == nil {
			attribute.buckets[key] = list.New()
		}
		membership.bucketElements = append(membership.bucketElements, attribute.buckets[key].PushBack(w))
	}
}

func (x *hintIndex) removeWatcher(w *watcher) {
	if w.filter == nil || w.filter.membership.attribute == nil {
		x.unindexed[len(x.unindexed)-1].unindexedPosition = w.unindexedPosition
		x.unindexed = removeUnordered(x.unindexed, w.unindexedPosition)
		return
	}
	membership, attribute := w.filter.membership, w.filter.membership.attribute
	w.filter.membership = indexMembership{}
	for index, key := range membership.bucketKeys {
		if attribute.buckets[key].Remove(membership.bucketElements[index]); attribute.buckets[key].Len() == 0 {
			delete(attribute.buckets, key)
		}
	}
	if attribute.members.Remove(membership.element); attribute.members.Len() == 0 {
		x.attributes = slices.DeleteFunc(x.attributes, func(a *attributeIndex) bool { return a == attribute })
	}
}

// estimateDeliveryCount returns the number of watchers that an event probably reaches.
func (x *hintIndex) estimateDeliveryCount() int { return len(x.unindexed) + len(x.attributes) }

// dispatchEvents passes the events that a merge of t appended at firstIndex to the watchers that they can concern.
func (x *hintIndex) dispatchEvents(t *topic, previousThrough domain.Revision, firstIndex int) {
	var concerned []*watcher
	for _, attribute := range x.attributes {
		concerned = attribute.appendConcerned(concerned, t, firstIndex)
	}
	for _, w := range concerned {
		w.filter.candidates, w.filter.membership.pending = w.filter.membership.pending, nil
		w.handleNewEvents(previousThrough, firstIndex)
		w.filter.candidates = nil
	}
	for index := len(x.unindexed) - 1; index >= 0; index-- {
		x.unindexed[index].handleNewEvents(previousThrough, firstIndex)
	}
}

// appendConcerned appends the watchers in the buckets of the events from firstIndex on, and sets their pending
// candidates. If an event's attribute is unknown, it appends all watchers, without candidates.
func (a *attributeIndex) appendConcerned(concerned []*watcher, t *topic, firstIndex int) []*watcher {
	earlierCount := len(concerned)
	for index := firstIndex; index < len(t.Log.Events); index++ {
		event := t.Log.Events[index]
		values := t.hub.attributes.readAttribute(event, a.key)
		for _, side := range listSides(event) {
			if values[side].Presence == kubeobject.Unknown {
				concerned = concerned[:earlierCount]
				for w := range iterateWatchers(&a.members) {
					w.filter.membership.pending, concerned = nil, append(concerned, w)
				}
				return concerned
			}
			for w := range iterateWatchers(a.buckets[bucketKey{string(values[side].Value), values[side].Presence}]) {
				switch pending := &w.filter.membership.pending; {
				case w.state != stateLive:
				case len(*pending) == 0:
					*pending, concerned = []int{index}, append(concerned, w)
				case (*pending)[len(*pending)-1] != index:
					*pending = append(*pending, index)
				}
			}
		}
	}
	return concerned
}

// iterateWatchers yields nothing for a nil list.
func iterateWatchers(watchers *list.List) iter.Seq[*watcher] {
	return func(yield func(*watcher) bool) {
		if watchers == nil {
			return
		}
		for element := watchers.Front(); element != nil && yield(element.Value.(*watcher)); element = element.Next() {
		}
	}
}

// findPrecedingTopic returns the most advanced topic of span whose replay will reach position, unless waiting for that
// would more than triple the replay from position to knownRevision.
//
// A watcher with a hint is sent few events, so its replay costs only the reads of its topic. Thousands of them resume
// at once, each at another revision, when an API server restarts.
func (h *Hub) findPrecedingTopic(span keyspace.Span, position, knownRevision domain.Revision) *topic {
	return selectTopic(h.listSearchedTopics(span), func(t *topic) bool {
		return !t.isDeferred() && t.Log.After <= position && position-t.Log.Through <= 2*(knownRevision-position) && t.hasLiveWatcher()
	})
}
