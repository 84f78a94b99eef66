package selector

import (
	"maps"
	"slices"

	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

// anyValue is the key of the members that require only the existence of a label. It is not a valid label value.
const anyValue = "*"

// Index finds the members whose selectors may select an object. A lookup follows the object's labels, so its cost does
// not depend on the other members. It is not safe for concurrent use.
type Index[Member comparable] struct {
	// Each member is in unindexed, or under all values of one of its terms. No inner map is empty.
	unindexed        sets.Set[Member]
	byLabel, byField map[string]map[string]sets.Set[Member]
}

// NewIndex returns an empty index.
func NewIndex[Member comparable]() *Index[Member] {
	return &Index[Member]{unindexed: sets.New[Member](), byLabel: map[string]map[string]sets.Set[Member]{}, byField: map[string]map[string]sets.Set[Member]{}}
}

// AddMember returns the function that removes member again.
func (i *Index[Member]) AddMember(member Member, selector *Selector) (removeMember func()) {
	if len(selector.terms) == 0 {
		i.unindexed.Insert(member)
		return func() { i.unindexed.Delete(member) }
	}
	chosen := slices.MinFunc(selector.terms, func(a, b term) int { return i.estimateCost(a) - i.estimateCost(b) })
	table, values := i.locateTerm(chosen)
	if table[chosen.attribute.Name] == nil {
		table[chosen.attribute.Name] = map[string]sets.Set[Member]{}
	}
	membersByValue := table[chosen.attribute.Name]
	for _, value := range values {
		if membersByValue[value] == nil {
			membersByValue[value] = sets.New[Member]()
		}
		membersByValue[value].Insert(member)
	}
	return func() {
		for _, value := range values {
			if membersByValue[value].Delete(member).Len() == 0 {
				delete(membersByValue, value)
			}
		}
		if len(membersByValue) == 0 {
			delete(table, chosen.attribute.Name)
		}
	}
}

func (i *Index[Member]) locateTerm(candidate term) (table map[string]map[string]sets.Set[Member], values []string) {
	switch {
	case !candidate.attribute.IsLabel:
		return i.byField, candidate.values
	case len(candidate.values) == 0:
		return i.byLabel, []string{anyValue}
	default:
		return i.byLabel, candidate.values
	}
}

// estimateCost prefers the term that the fewest members share, and then one with values.
func (i *Index[Member]) estimateCost(candidate term) int {
	table, values := i.locateTerm(candidate)
	memberCount := 0
	for _, value := range values {
		memberCount += len(table[candidate.attribute.Name][value])
	}
	return 2*memberCount + 1 - min(len(candidate.values), 1)
}

// Query names what an index needs from each object.
type Query struct {
	// HasUnindexedMembers is set if a member is a candidate for every object.
	HasUnindexedMembers bool
	needsLabels         bool
	fieldNames          []string
}

// GetQuery returns the query of the current members.
func (i *Index[Member]) GetQuery() Query {
	return Query{HasUnindexedMembers: len(i.unindexed) > 0, needsLabels: len(i.byLabel) > 0, fieldNames: slices.Collect(maps.Keys(i.byField))}
}

// Attributes is what a query could read from an object.
type Attributes struct {
	labels    labels.Set
	hasLabels bool
	fields    fields.Set
}

// ReadAttributes may decrypt and decode object. It returns nil if object is nil.
func (q Query) ReadAttributes(object *storedobject.Object) *Attributes {
	if object == nil {
		return nil
	}
	attributes, isComplete := &Attributes{}, true
	if q.needsLabels {
		attributes.labels, attributes.hasLabels = object.ReadLabels()
		isComplete = attributes.hasLabels
	}
	for _, name := range q.fieldNames {
		value, isKnown := object.ReadField(name)
		if isComplete = isComplete && isKnown; !isComplete {
			break
		}
		if attributes.fields == nil {
			attributes.fields = fields.Set{}
		}
		attributes.fields[name] = value
	}
	if isComplete {
		return attributes
	}
	decoded, err := object.Decode()
	if err != nil {
		return attributes
	}
	labelSet, fieldSet, err := decoded.GetAttributes()
	if err != nil {
		return attributes
	}
	attributes = &Attributes{labels: labelSet, hasLabels: true, fields: fields.Set{}}
	for _, name := range q.fieldNames {
		attributes.fields[name] = fieldSet[name]
	}
	return attributes
}

// VisitCandidates calls visit at least once for each member whose selector selects one of objects, or fails for it.
// It ignores nil objects, and visits all members that need an attribute which an object lacks.
func (i *Index[Member]) VisitCandidates(visit func(Member), objects ...*Attributes) {
	visitSet := func(members sets.Set[Member]) {
		for member := range members {
			visit(member)
		}
	}
	visitAllValues := func(membersByValue map[string]sets.Set[Member]) {
		for _, members := range membersByValue {
			visitSet(members)
		}
	}
	visitSet(i.unindexed)
	for _, object := range objects {
		if object == nil {
			continue
		}
		for name, membersByValue := range i.byField {
			if value, isKnown := object.fields[name]; isKnown {
				visitSet(membersByValue[value])
			} else {
				visitAllValues(membersByValue)
			}
		}
		if !object.hasLabels {
			for _, membersByValue := range i.byLabel {
				visitAllValues(membersByValue)
			}
		}
		for name, value := range object.labels {
			visitSet(i.byLabel[name][value])
			visitSet(i.byLabel[name][anyValue])
		}
	}
}
