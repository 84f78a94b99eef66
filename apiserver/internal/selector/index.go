package selector

import (
	"maps"
	"slices"

	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

// Index finds the members whose selectors may select an object. It is not safe for concurrent use.
type Index[Member comparable] struct {
	// Each member is in unindexed, or in indexed under all values of one of its terms. No inner map is empty.
	unindexed sets.Set[Member]
	indexed   map[Attribute]map[string]sets.Set[Member]
}

// NewIndex returns an empty index.
func NewIndex[Member comparable]() *Index[Member] {
	return &Index[Member]{unindexed: sets.New[Member](), indexed: map[Attribute]map[string]sets.Set[Member]{}}
}

// AddMember returns the function that removes member again.
func (i *Index[Member]) AddMember(member Member, selector *Selector) (removeMember func()) {
	if len(selector.terms) == 0 {
		i.unindexed.Insert(member)
		return func() { i.unindexed.Delete(member) }
	}
	chosen := slices.MinFunc(selector.terms, func(a, b term) int { return i.estimateCost(a) - i.estimateCost(b) })
	if i.indexed[chosen.attribute] == nil {
		i.indexed[chosen.attribute] = map[string]sets.Set[Member]{}
	}
	membersByValue := i.indexed[chosen.attribute]
	for _, value := range chosen.values {
		if membersByValue[value] == nil {
			membersByValue[value] = sets.New[Member]()
		}
		membersByValue[value].Insert(member)
	}
	return func() {
		for _, value := range chosen.values {
			if membersByValue[value].Delete(member).Len() == 0 {
				delete(membersByValue, value)
			}
		}
		if len(membersByValue) == 0 {
			delete(i.indexed, chosen.attribute)
		}
	}
}

// estimateCost prefers the term that the fewest members share.
func (i *Index[Member]) estimateCost(candidate term) int {
	memberCount := 0
	for _, value := range candidate.values {
		memberCount += len(i.indexed[candidate.attribute][value])
	}
	return memberCount
}

// ListAttributes returns the attributes that VisitCandidates reads.
func (i *Index[Member]) ListAttributes() []Attribute { return slices.Collect(maps.Keys(i.indexed)) }

// HasUnindexedMembers reports whether a member is a candidate for every object.
func (i *Index[Member]) HasUnindexedMembers() bool { return len(i.unindexed) > 0 }

// VisitCandidates calls visit at least once for each member whose selector selects one of objects, or fails for it.
// It ignores nil objects.
func (i *Index[Member]) VisitCandidates(visit func(Member), objects ...*storedobject.Object) {
	visitAll := func(members sets.Set[Member]) {
		for member := range members {
			visit(member)
		}
	}
	visitAll(i.unindexed)
	for _, object := range objects {
		if object == nil {
			continue
		}
		for attribute, membersByValue := range i.indexed {
			if value, err := attribute.GetValue(object); err == nil {
				visitAll(membersByValue[value])
				continue
			}
			for _, members := range membersByValue {
				visitAll(members)
			}
		}
	}
}
