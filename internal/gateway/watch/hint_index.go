package watch

import (
	"bytes"
	"container/list"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

// hintIndex finds the watchers of a topic that a new event can concern, without visiting the others. A watcher whose
// hint lists the values of an attribute is registered under each. A live watcher advances with its topic, so one that is
// not visited has skipped the event. In the other direction, it finds the events of the log for a watcher that is behind.
//
// Invariants:
//   - Each watcher of the topic is either in unindexed, or in the buckets of all values of one requirement.
//   - Each event of the log above attributeIndex.indexedAfter is in the revisions of its current and its previous value, or of
//     the unknown value.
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
	// revisions are ascending. They cover eventCount events, some of which the log may have dropped.
	revisions    map[bucketKey][]domain.Revision
	indexedAfter domain.Revision
	eventCount   int
}

// bucketKey is zero for an unknown value.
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
	// isConcerned is true while dispatchEvents has yet to visit the watcher.
	isConcerned bool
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
		w.topic.hub.openAttributeCache()
		selected = x.selectRequirement(w)
	}
	if selected < 0 {
		w.unindexedPosition, x.unindexed = len(x.unindexed), append(x.unindexed, w)
		return
	}
	attribute := x.findAttribute(w.filter.keys[selected])
	if attribute == nil {
		attribute = &attributeIndex{
			key: w.filter.keys[selected], buckets: map[bucketKey]*list.List{}, revisions: map[bucketKey][]domain.Revision{}, indexedAfter: w.topic.Log.Through,
		}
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
		concerned = attribute.indexEvents(concerned, t, firstIndex)
	}
	for _, w := range concerned {
		w.filter.membership.isConcerned = false
		w.handleNewEvents(previousThrough, firstIndex)
	}
	for index := len(x.unindexed) - 1; index >= 0; index-- {
		x.unindexed[index].handleNewEvents(previousThrough, firstIndex)
	}
}

// indexEvents records the events of t from firstIndex on, and appends the watchers in their buckets to concerned. An
// unknown value concerns all watchers.
func (a *attributeIndex) indexEvents(concerned []*watcher, t *topic, firstIndex int) []*watcher {
	a.trimRevisions(&t.Log)
	a.eventCount += len(t.Log.Events) - firstIndex
	visited := map[*list.List]bool{nil: true}
	for _, event := range t.Log.Events[firstIndex:] {
		values := &unknownValues
		if !t.hub.isTooLargeForLoop(event, a.key) {
			values = t.hub.attributes.readAttribute(event, a.key)
		}
		for position, side := range listSides(event) {
			if position > 0 && values[0].Presence == values[1].Presence && bytes.Equal(values[0].Value, values[1].Value) {
				break
			}
			key, watchers := bucketKey{string(values[side].Value), values[side].Presence}, &a.members
			if revisions := a.revisions[key]; len(revisions) == 0 || revisions[len(revisions)-1] != event.Current.ModRevision {
				a.revisions[key] = append(revisions, event.Current.ModRevision)
			}
			if key.presence != kubeobject.Unknown {
				watchers = a.buckets[key]
			}
			if !visited[watchers] {
				visited[watchers], concerned = true, appendConcerned(concerned, watchers)
			}
		}
	}
	return concerned
}

func appendConcerned(concerned []*watcher, watchers *list.List) []*watcher {
	for element := watchers.Front(); element != nil; element = element.Next() {
		if w := element.Value.(*watcher); !w.filter.membership.isConcerned {
			w.filter.membership.isConcerned, concerned = true, append(concerned, w)
		}
	}
	return concerned
}

// trimRevisions forgets the events that log has dropped, once they are the majority.
func (a *attributeIndex) trimRevisions(log *merge.Log) {
	if a.eventCount <= 2*len(log.Events) {
		return
	}
	remaining := map[bucketKey][]domain.Revision{}
	for key, revisions := range a.revisions {
		if start, _ := slices.BinarySearch(revisions, log.After+1); start < len(revisions) {
			remaining[key] = slices.Clone(revisions[start:])
		}
	}
	a.revisions, a.eventCount = remaining, len(log.Events)
}

// findCandidate returns the first index of log from start on whose event can match, or the number of events.
func (m *indexMembership) findCandidate(log *merge.Log, start int) int {
	if start == len(log.Events) || m.attribute == nil || log.GetRevision(start) <= m.attribute.indexedAfter {
		return start
	}
	next := log.Through + 1
	lowerNext := func(key bucketKey) {
		revisions := m.attribute.revisions[key]
		if index, _ := slices.BinarySearch(revisions, log.GetRevision(start)); index < len(revisions) {
			next = min(next, revisions[index])
		}
	}
	lowerNext(bucketKey{})
	for _, key := range m.bucketKeys {
		lowerNext(key)
	}
	return max(start, log.FindIndexAfter(next-1))
}
