package selector

import (
	"encoding/json"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/selection"
	"k8s.io/apiserver/pkg/storage"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	storeselector "github.com/rovana-cloud/kshard/internal/base/selector"
)

// NewHint returns a hint that matches at least the stored values that predicate selects, or nil if it would match all.
func NewHint(objectType *storedobject.Type, predicate storage.SelectionPredicate) *storeselector.Hint {
	predicate = fillSelectors(predicate)
	hint := &storeselector.Hint{APIVersion: objectType.GetCustomAPIVersion()}
	for _, field := range predicate.Field.Requirements() {
		requirement := storeselector.NewFieldRequirement(field.Field, field.Value, field.Operator == selection.NotEquals)
		if !requirement.Attribute.IsReadable(objectType.Resource.Group, objectType.Resource.Resource) {
			continue
		}
		if hint.APIVersion != "" && !strings.HasPrefix(field.Field, "metadata.") {
			requirement.MatchesAbsent = requirement.MatchesAbsent || mayMatchDefault(objectType, requirement)
		}
		hint.Requirements = append(hint.Requirements, requirement)
	}
	labelRequirements, _ := predicate.Label.Requirements()
	for _, label := range labelRequirements {
		requirement := storeselector.Requirement{Attribute: kubeobject.Attribute{IsLabel: true, Name: label.Key()}}
		switch operator := label.Operator(); {
		case requiresValue(operator):
			requirement.Values = label.ValuesUnsorted()
		case operator == selection.NotEquals || operator == selection.NotIn:
			requirement.Values, requirement.IsNegated, requirement.MatchesAbsent = label.ValuesUnsorted(), true, true
		case operator == selection.DoesNotExist:
			requirement.MatchesAbsent = true
		default: // Exists, and the comparisons that imply it.
			requirement.IsNegated = true
		}
		hint.Requirements = append(hint.Requirements, requirement)
	}
	// The store would ignore a longer hint, including the requirement that has an index.
	for len(hint.Encode()) > storeselector.MaxEncodedBytes && len(hint.Requirements) > 0 {
		hint.Requirements = hint.Requirements[:len(hint.Requirements)-1]
	}
	if len(hint.Requirements) == 0 {
		return nil
	}
	return hint
}

// mayMatchDefault reports whether the schema of a custom resource may give an absent field a value that matches.
// The default can be that of the field or of a parent, so it decodes one object for each depth at which the path can end.
func mayMatchDefault(objectType *storedobject.Type, requirement storeselector.Requirement) bool {
	path := strings.Split(requirement.Attribute.Name, ".")
	for depth := range path {
		example := &unstructured.Unstructured{}
		example.SetGroupVersionKind(objectType.NewObject().GetObjectKind().GroupVersionKind())
		example.SetName("example")
		if depth > 0 && unstructured.SetNestedMap(example.Object, map[string]any{}, path[:depth]...) != nil {
			return true
		}
		value, err := decodeField(objectType, example.Object, requirement.Attribute.Name)
		if err != nil || slices.Contains(requirement.Values, value) != requirement.IsNegated {
			return true
		}
	}
	return false
}

func decodeField(objectType *storedobject.Type, content map[string]any, name string) (string, error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return "", err
	}
	object, err := runtime.Decode(objectType.Codec, encoded)
	if err != nil {
		return "", err
	}
	_, fieldSet, err := objectType.GetAttributes(object)
	return fieldSet[name], err
}
