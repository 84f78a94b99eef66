package selector

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/value/encrypt/identity"

	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

var sandboxType = &storedobject.Type{
	Transformer: identity.NewEncryptCheckTransformer(), Codec: unstructured.UnstructuredJSONScheme, GetAttributes: storage.DefaultNamespaceScopedAttr,
	NewObject: func() runtime.Object {
		return &unstructured.Unstructured{Object: map[string]any{"apiVersion": "example.com/v1", "kind": "Sandbox"}}
	},
}

func newSandbox(t *testing.T, version string) *storedobject.Object {
	return storedobject.New(t.Context(), sandboxType, nil,
		[]byte(`{"apiVersion":"example.com/`+version+`","kind":"Sandbox","metadata":{"name":"x","labels":{"app":"web","empty":"","size":"3"}}}`), 1)
}

func parseSelector(t *testing.T, text string) *Selector {
	parsed, err := labels.Parse(text)
	require.NoError(t, err)
	return New(storage.SelectionPredicate{Label: parsed})
}

func TestIndexVisitsEachSelectorThatMatches(t *testing.T) {
	expectedByText := map[string]bool{
		"app=web": true, "app in (db,web)": true, "app": true, "!other": true, "app!=db": true, "empty=": true, "size>2": true, "app,size<4": true,
		"app=db": false, "other": false, "other=": false, "!app": false, "size>3": false, "app=web,other": false,
	}
	index := NewIndex[string]()
	emptyQuery := index.GetQuery()
	for text := range expectedByText {
		index.AddMember(text, parseSelector(t, text))
	}
	// The labels of another version are known only after decoding. A query can precede the members.
	for _, version := range []string{"v1", "v2"} {
		for _, query := range []Query{index.GetQuery(), emptyQuery} {
			object, visited := newSandbox(t, version), sets.New[string]()
			index.VisitCandidates(func(text string) { visited.Insert(text) }, query.ReadAttributes(object))
			for text, expected := range expectedByText {
				isMatch, err := parseSelector(t, text).MatchObject(object)
				require.NoError(t, err)
				require.Equal(t, expected, isMatch, text)
				require.True(t, visited.Has(text) || !expected, text)
			}
		}
	}
}

func TestRejectingSelectorsAddNoWorkToAnEvent(t *testing.T) {
	index := NewIndex[int]()
	countAllocations := func() float64 {
		return testing.AllocsPerRun(10, func() {
			index.VisitCandidates(func(member int) { require.Fail(t, "unexpected candidate", member) }, index.GetQuery().ReadAttributes(newSandbox(t, "v1")))
		})
	}
	index.AddMember(-1, parseSelector(t, "app=db"))
	expectedCount := countAllocations()
	for member := range 1000 {
		index.AddMember(member, parseSelector(t, fmt.Sprintf([]string{"owner/%d=true", "owner/%d"}[member%2], member)))
	}
	require.LessOrEqual(t, countAllocations(), 2*expectedCount)
}
