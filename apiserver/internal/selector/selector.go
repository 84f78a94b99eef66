// Package selector matches stored objects against label, field and shard selectors, and indexes selectors by the
// values that they require.
//
// An attribute is read from the stored bytes where defaulting and conversion cannot change it, so an object that no
// selector selects is usually not decoded.
package selector

import (
	"slices"

	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/selection"
	"k8s.io/apiserver/pkg/storage"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// term requires a label or field to have one of values. Without values, it requires a label to exist.
type term struct {
	attribute kubeobject.Attribute
	values    []string
}

// Selector is the immutable predicate of a watch.
type Selector struct {
	predicate storage.SelectionPredicate
	// terms are necessary conditions of predicate.
	terms []term
	// areTermsSufficient means that predicate selects each object that matches its labels and the terms of fields.
	areTermsSufficient bool
}

func fillSelectors(predicate storage.SelectionPredicate) storage.SelectionPredicate {
	if predicate.Label == nil {
		predicate.Label = labels.Everything()
	}
	if predicate.Field == nil {
		predicate.Field = fields.Everything()
	}
	return predicate
}

// New returns the selector that is equivalent to predicate.
func New(predicate storage.SelectionPredicate) *Selector {
	predicate = fillSelectors(predicate)
	s := &Selector{predicate: predicate}
	fieldRequirements := predicate.Field.Requirements()
	for _, requirement := range fieldRequirements {
		if requiresValue(requirement.Operator) {
			s.terms = append(s.terms, term{kubeobject.Attribute{Name: requirement.Field}, []string{requirement.Value}})
		}
	}
	remainder := predicate
	remainder.Label, remainder.Field = labels.Everything(), fields.Everything()
	s.areTermsSufficient = remainder.Empty() && len(s.terms) == len(fieldRequirements) && (len(s.terms) > 0 || predicate.Field.Empty())
	labelRequirements, _ := predicate.Label.Requirements()
	for _, requirement := range labelRequirements {
		switch attribute, operator := (kubeobject.Attribute{IsLabel: true, Name: requirement.Key()}), requirement.Operator(); {
		case requiresValue(operator):
			s.terms = append(s.terms, term{attribute, requirement.ValuesUnsorted()})
		case operator == selection.Exists || operator == selection.GreaterThan || operator == selection.LessThan:
			s.terms = append(s.terms, term{attribute: attribute})
		}
	}
	return s
}

// GetAttributeNames returns the fields and labels for which the selector requires a value. They decide whether an index serves it.
func (s *Selector) GetAttributeNames() (fieldNames, labelNames []string) {
	for _, term := range s.terms {
		if !term.attribute.IsLabel {
			fieldNames = append(fieldNames, term.attribute.Name)
		} else if len(term.values) > 0 {
			labelNames = append(labelNames, term.attribute.Name)
		}
	}
	return fieldNames, labelNames
}

func requiresValue(operator selection.Operator) bool {
	return operator == selection.Equals || operator == selection.DoubleEquals || operator == selection.In
}

// MatchObject reports whether the selector selects object, which may be nil. It fails if it needs to decode object and cannot.
func (s *Selector) MatchObject(object *storedobject.Object) (bool, error) {
	if object == nil || s.predicate.Empty() {
		return object != nil, nil
	}
	isDecided := s.areTermsSufficient
	for _, term := range s.terms {
		if term.attribute.IsLabel {
			continue
		}
		value, isKnown := object.ReadField(term.attribute.Name)
		if isKnown && !slices.Contains(term.values, value) {
			return false, nil
		}
		isDecided = isDecided && isKnown
	}
	if !s.predicate.Label.Empty() {
		labelSet, isKnown := object.ReadLabels()
		if isKnown && !s.predicate.Label.Matches(labelSet) {
			return false, nil
		}
		isDecided = isDecided && isKnown
	}
	if isDecided {
		return true, nil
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
