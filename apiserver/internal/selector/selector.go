// Package selector matches stored objects against label, field and shard selectors, and indexes selectors by the
// values that they require.
//
// Defaulting and conversion can change labels and fields, so attributes come from the decoded object. The exception is
// a pod's spec.nodeName, which is read from the stored bytes: a pod on a node that nobody watches is never decoded.
package selector

import (
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/selection"
	"k8s.io/apiserver/pkg/storage"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

// Attribute names a label or a selectable field.
type Attribute struct {
	isLabel bool
	name    string
}

var nodeNameAttribute = Attribute{name: "spec.nodeName"}

// GetValue returns "" for an absent attribute.
func (a Attribute) GetValue(object *storedobject.Object) (string, error) {
	if a == nodeNameAttribute {
		if nodeName, isKnown := object.ReadNodeName(); isKnown {
			return nodeName, nil
		}
	}
	decoded, err := object.Decode()
	if err != nil {
		return "", err
	}
	labelSet, fieldSet, err := decoded.GetAttributes()
	if a.isLabel {
		return labelSet[a.name], err
	}
	return fieldSet[a.name], err
}

// term requires an attribute to have one of values.
type term struct {
	attribute Attribute
	values    []string
}

// Selector is the immutable predicate of a watch.
type Selector struct {
	predicate storage.SelectionPredicate
	// terms are necessary conditions of predicate.
	terms []term
	// hasOneRequirement means that predicate is one requirement on a field.
	hasOneRequirement bool
}

// New returns the selector that is equivalent to predicate.
func New(predicate storage.SelectionPredicate) *Selector {
	if predicate.Label == nil {
		predicate.Label = labels.Everything()
	}
	if predicate.Field == nil {
		predicate.Field = fields.Everything()
	}
	fieldRequirements := predicate.Field.Requirements()
	withoutFields := predicate
	withoutFields.Field = fields.Everything()
	s := &Selector{predicate: predicate, hasOneRequirement: len(fieldRequirements) == 1 && withoutFields.Empty()}
	for _, requirement := range fieldRequirements {
		if requiresValue(requirement.Operator) {
			s.terms = append(s.terms, term{Attribute{name: requirement.Field}, []string{requirement.Value}})
		}
	}
	labelRequirements, _ := predicate.Label.Requirements()
	for _, requirement := range labelRequirements {
		if requiresValue(requirement.Operator()) {
			s.terms = append(s.terms, term{Attribute{isLabel: true, name: requirement.Key()}, requirement.ValuesUnsorted()})
		}
	}
	return s
}

func requiresValue(operator selection.Operator) bool {
	return operator == selection.Equals || operator == selection.DoubleEquals || operator == selection.In
}

// MatchObject reports whether the selector selects object, which may be nil. It fails if it needs to decode object and cannot.
func (s *Selector) MatchObject(object *storedobject.Object) (bool, error) {
	if object == nil || s.predicate.Empty() {
		return object != nil, nil
	}
	if required, isRequired := s.predicate.Field.RequiresExactMatch(nodeNameAttribute.name); isRequired {
		if actual, isKnown := object.ReadNodeName(); isKnown && (actual != required || s.hasOneRequirement) {
			return actual == required, nil
		}
	}
	decoded, err := object.Decode()
	if err != nil {
		return false, err
	}
	// As in upstream's watcher, an object for which the predicate fails is not selected.
	labelSet, fieldSet, attributesError := decoded.GetAttributes()
	isInShard, shardError := s.predicate.MatchesSharding(decoded.Object)
	return attributesError == nil && shardError == nil && isInShard && s.predicate.MatchesObjectAttributes(labelSet, fieldSet), nil
}
