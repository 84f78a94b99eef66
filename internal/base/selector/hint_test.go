package selector

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

var appLabel = kubeobject.Attribute{IsLabel: true, Name: "app"}

var exampleHint = &Hint{APIVersion: "example.com/v1", Requirements: []Requirement{
	{Attribute: appLabel, Values: []string{"x", ""}}, NewFieldRequirement("spec.color", "red", true),
}}

func encodeWidget(version, labels, color string) []byte {
	return []byte(`{"apiVersion":"example.com/` + version + `","kind":"Widget","metadata":{"labels":{` + labels + `}},"spec":{"color":"` + color + `"}}`)
}

func TestRequirementsMatchAsSelectorsDo(t *testing.T) {
	values := [][]byte{encodeWidget("v1", `"app":"x"`, "red"), encodeWidget("v1", `"app":"y"`, "blue"), encodeWidget("v1", "", ""), []byte("opaque")}
	for selector, testCase := range map[string]struct {
		requirement Requirement
		expected    []bool
	}{
		"app=x":           {Requirement{Attribute: appLabel, Values: []string{"x"}}, []bool{true, false, false, true}},
		"app!=x":          {Requirement{Attribute: appLabel, Values: []string{"x"}, IsNegated: true, MatchesAbsent: true}, []bool{false, true, true, true}},
		"app":             {Requirement{Attribute: appLabel, IsNegated: true}, []bool{true, true, false, true}},
		"!app":            {Requirement{Attribute: appLabel, MatchesAbsent: true}, []bool{false, false, true, true}},
		"spec.color=red":  {NewFieldRequirement("spec.color", "red", false), []bool{true, false, false, true}},
		"spec.color!=red": {NewFieldRequirement("spec.color", "red", true), []bool{false, true, true, true}},
		"spec.color=":     {NewFieldRequirement("spec.color", "", false), []bool{false, false, true, true}},
		"spec.color!=":    {NewFieldRequirement("spec.color", "", true), []bool{true, true, false, true}},
	} {
		for index, value := range values {
			hint := Hint{Requirements: []Requirement{testCase.requirement}}
			assert.Equal(t, testCase.expected[index], hint.MatchValue(value), "%s on %s", selector, value)
		}
	}
}

func TestHintIsAConjunctionForOneAPIVersion(t *testing.T) {
	assert.True(t, exampleHint.MatchValue(encodeWidget("v1", `"app":"x"`, "blue")))
	assert.False(t, exampleHint.MatchValue(encodeWidget("v1", `"app":"x"`, "red")))
	assert.False(t, exampleHint.MatchValue(encodeWidget("v1", `"app":"y"`, "blue")))
	assert.True(t, exampleHint.MatchValue(encodeWidget("v2", `"app":"y"`, "red")))
}

func TestDecodeOnlyWidensAHint(t *testing.T) {
	encoded := exampleHint.Encode()
	assert.Equal(t, exampleHint, FindInRequest(exampleHint.AppendRequestField(appendString(nil, 1, "key"))))
	laterRequirement := appendFlag(appendString(nil, nameField, "app"), 6, true)
	assert.Equal(t, exampleHint, Decode(appendString(slices.Clone(encoded), requirementsField, string(laterRequirement))))
	assert.Nil(t, Decode(appendFlag(slices.Clone(encoded), 3, true)))
	assert.Nil(t, Decode(encoded[:len(encoded)-1]))
	assert.Nil(t, Decode((&Hint{Requirements: []Requirement{{Attribute: appLabel, Values: make([]string, MaxValueCount+1)}}}).Encode()))
	assert.Len(t, Decode(slices.Repeat(encoded, MaxRequirementCount)).Requirements, MaxRequirementCount)
	assert.Nil(t, FindInRequest(protowire.AppendTag(nil, RequestField, protowire.BytesType)))
}

func FuzzDecodedHintSurvivesEncoding(f *testing.F) {
	f.Add(exampleHint.AppendRequestField(nil))
	f.Fuzz(func(t *testing.T, request []byte) {
		hint := FindInRequest(request)
		require.Equal(t, hint, Decode(hint.Encode()))
		require.True(t, hint.MatchValue([]byte("opaque")))
	})
}
