package attributetest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apiextensions-apiserver/pkg/apiserver/schema/objectmeta"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/kubernetes/pkg/api/legacyscheme"
	"k8s.io/kubernetes/pkg/apis/core"
	_ "k8s.io/kubernetes/pkg/controlplane" // It registers all built-in types.
	"k8s.io/kubernetes/pkg/registry/core/event"
	"k8s.io/kubernetes/pkg/registry/core/node"
	"k8s.io/kubernetes/pkg/registry/core/pod"
	"k8s.io/kubernetes/pkg/registry/core/secret"
	"sigs.k8s.io/randfill"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

func getSelectableFields(object runtime.Object, metadata metav1.Object) fields.Set {
	switch typed := object.(type) {
	case *core.Pod:
		return pod.ToSelectableFields(typed)
	case *core.Event:
		return event.ToSelectableFields(typed)
	case *core.Node:
		return node.NodeToSelectableFields(typed)
	case *core.Secret:
		return secret.SelectableFields(typed)
	}
	return fields.Set{"metadata.name": metadata.GetName(), "metadata.namespace": metadata.GetNamespace()}
}

// compareAttributes requires that each attribute of stored is unknown or as expected. It adds the others to known.
func compareAttributes(t *testing.T, stored []byte, labels map[string]string, expectedFields fields.Set, known map[kubeobject.Attribute]bool) {
	view := kubeobject.NewView(stored)
	if allLabels, isKnown := view.ReadLabels(); isKnown {
		require.True(t, maps.Equal(labels, allLabels), "the labels of %q are %v, expected %v", stored, allLabels, labels)
	}
	for _, name := range append(slices.Collect(maps.Keys(labels)), "", "app", "a", "b") {
		attribute := kubeobject.Attribute{IsLabel: true, Name: name}
		if value, presence := view.GetAttribute(attribute); presence != kubeobject.Unknown {
			expected, exists := labels[name]
			require.True(t, expected == string(value) && exists == (presence == kubeobject.Present), "label %q of %q is %q, expected %v", name, stored, value, labels)
			known[attribute] = true
		}
	}
	for name, expected := range expectedFields {
		attribute := kubeobject.Attribute{Name: name}
		if value, presence := view.GetAttribute(attribute); presence != kubeobject.Unknown {
			require.Equal(t, expected, string(value), "field %q of %q", name, stored)
			known[attribute] = true
		}
	}
}

func compareBuiltInObject(t *testing.T, stored []byte, known map[kubeobject.Attribute]bool) {
	object, err := runtime.Decode(legacyscheme.Codecs.UniversalDecoder(), stored)
	if metadata, hasMetadata := object.(metav1.Object); err == nil && hasMetadata {
		compareAttributes(t, stored, metadata.GetLabels(), getSelectableFields(object, metadata), known)
	}
}

// encodeRandomObject returns an object of kind in protobuf and in JSON. Many of its fields are unset.
func encodeRandomObject(kind schema.GroupVersionKind, seed int64) (encodings [][]byte) {
	object, _ := legacyscheme.Scheme.New(kind)
	if _, err := meta.Accessor(object); err != nil {
		return nil
	}
	randfill.NewWithSeed(seed).NilChance(0.5).NumElements(1, 2).MaxDepth(9).Funcs(
		func(text *string, c randfill.Continue) { *text = []string{"", "a", "b", "app", "<é>"}[c.Intn(5)] },
		func(*intstr.IntOrString, randfill.Continue) {}, func(*metav1.FieldsV1, randfill.Continue) {}, func(*runtime.RawExtension, randfill.Continue) {},
	).Fill(object)
	object.GetObjectKind().SetGroupVersionKind(kind)
	for _, mediaType := range []string{runtime.ContentTypeProtobuf, runtime.ContentTypeJSON} {
		info, _ := runtime.SerializerInfoForMediaType(legacyscheme.Codecs.SupportedMediaTypes(), mediaType)
		if encoded, err := runtime.Encode(info.Serializer, object); err == nil {
			encodings = append(encodings, encoded)
		}
	}
	return encodings
}

func TestAttributesOfAllBuiltInTypesEqualUpstreams(t *testing.T) {
	for kind := range legacyscheme.Scheme.AllKnownTypes() {
		if kind.Version == runtime.APIVersionInternal {
			continue
		}
		resource, known := strings.ToLower(kind.Kind)+"s", map[kubeobject.Attribute]bool{}
		for seed := range int64(40) {
			for _, stored := range encodeRandomObject(kind, seed) {
				compareBuiltInObject(t, stored, known)
			}
		}
		internal, err := legacyscheme.Scheme.New(kind.GroupKind().WithVersion(runtime.APIVersionInternal))
		if metadata, hasMetadata := internal.(metav1.Object); err == nil && hasMetadata && kind.Group == "" {
			for name := range getSelectableFields(internal, metadata) {
				attribute := kubeobject.Attribute{Name: name}
				require.Equal(t, attribute.IsReadable("", resource), known[attribute], "field %q of %v", name, kind)
			}
		}
	}
}

func FuzzBuiltInObject(f *testing.F) {
	for _, kind := range []string{"Pod", "Event", "Node", "Secret", "Namespace", "ReplicationController"} {
		for seed := range int64(3) {
			for _, stored := range encodeRandomObject(schema.GroupVersionKind{Version: "v1", Kind: kind}, seed) {
				f.Add(stored)
			}
		}
	}
	f.Fuzz(func(t *testing.T, stored []byte) { compareBuiltInObject(t, stored, map[kubeobject.Attribute]bool{}) })
}

func FuzzCustomResource(f *testing.F) {
	for _, color := range []string{`"red"`, `"\u0072ed"`, `-10`, `1e1`, `true`, `null`, `"a","color":"b"`} {
		f.Add(`"a":"","app":"x"`, `"name":"n"`, `"b":["}"],"color":`+color, `"b":0`)
	}
	// Nearly all mutations of a whole object are invalid JSON.
	f.Fuzz(func(t *testing.T, labels, otherMetadata, spec, otherMembers string) {
		stored := fmt.Appendf(nil, `{"apiVersion":"example.com/v1","kind":"W","metadata":{"labels":{%s},%s},"spec":{%s},%s}`, labels, otherMetadata, spec, otherMembers)
		var object unstructured.Unstructured
		if object.UnmarshalJSON(stored) != nil {
			return
		}
		metadata, exists, err := objectmeta.GetObjectMeta(object.Object, true)
		if err != nil || !exists {
			return
		}
		expected := fields.Set{"metadata.name": metadata.Name, "metadata.namespace": metadata.Namespace, "spec.color": ""}
		if color, _, _ := unstructured.NestedFieldNoCopy(object.Object, "spec", "color"); color != nil {
			expected["spec.color"] = fmt.Sprint(color)
		}
		compareAttributes(t, stored, metadata.Labels, expected, map[kubeobject.Attribute]bool{})
	})
}
