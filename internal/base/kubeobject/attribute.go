package kubeobject

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// Attribute names a label, or a field as a field selector does.
type Attribute struct {
	IsLabel bool
	Name    string
}

// IsReadable reports whether a View can read a for some objects of a resource, such as "pods" in the core group "".
func (a Attribute) IsReadable(group, resource string) bool {
	if a.IsLabel || a.Name == "metadata.name" || a.Name == "metadata.namespace" {
		return a.Name != ""
	}
	for kind, fields := range coreFields {
		if _, exists := fields[a.Name]; exists && group == "" && resource == strings.ToLower(kind)+"s" {
			return true
		}
	}
	return isCustomGroup([]byte(group)) && isSimplePath(a.Name)
}

// Presence is the outcome of View.GetAttribute.
type Presence uint8

const (
	// Unknown means that only an API server can determine the attribute.
	Unknown Presence = iota
	// Absent is a label that the object lacks, or a field that is unset or empty. The schema of a custom resource
	// may still give such a field a default.
	Absent
	// Present accompanies a value. Only that of a label can be empty.
	Present
)

// View reads the labels and selectable fields of a value without allocating. It shares the memory of the value.
//
// If an API server can decode the value in its own apiVersion, each result is either Unknown or equal to what the
// server sees after defaulting. Whatever a decoder would have to resolve is Unknown: a repeated field or key, an
// escape sequence, a float. A View does not validate the parts of a value that it skips.
//
// Indexes store these results, so the result for a given value and attribute may change only with the format version.
type View struct {
	// APIVersion is empty if the value is opaque. All its attributes are then Unknown.
	APIVersion []byte
	kind       []byte
	// object and metadata are both protobuf messages or both JSON values.
	object, metadata []byte
	isJSON           bool
}

// NewView reads the header of value.
func NewView(value []byte) View {
	var view View
	if envelope, isProtobuf := bytes.CutPrefix(value, []byte(protobufPrefix)); isProtobuf {
		view = newProtobufView(envelope)
	} else {
		view = newJSONView(value)
	}
	if len(view.APIVersion) == 0 || len(view.kind) == 0 || len(view.metadata) == 0 {
		return View{}
	}
	return view
}

// GetAttribute returns a value only with Present. The caller must not modify it.
func (v *View) GetAttribute(attribute Attribute) ([]byte, Presence) {
	switch {
	case len(v.APIVersion) == 0:
		return nil, Unknown
	case attribute.IsLabel:
		return v.getLabel(attribute.Name)
	case attribute.Name == "metadata.name":
		return v.getString(v.metadata, namePath)
	case attribute.Name == "metadata.namespace":
		return v.getString(v.metadata, namespacePath)
	case string(v.APIVersion) == "v1":
		return v.getCoreField(attribute.Name)
	case v.isJSON && isCustomGroup(v.APIVersion) && isSimplePath(attribute.Name):
		return getJSONScalar(v.object, attribute.Name)
	}
	return nil, Unknown
}

func (v *View) getLabel(name string) (value []byte, presence Presence) {
	if v.hasType("v1", "Namespace") && name == "kubernetes.io/metadata.name" {
		return nil, Unknown
	}
	var hasLabels bool
	if v.isJSON {
		value, presence, hasLabels = getJSONLabel(v.metadata, name)
	} else {
		value, presence, hasLabels = getProtobufLabel(v.metadata, name)
	}
	if !hasLabels && v.inheritsTemplateLabels() {
		return nil, Unknown
	}
	return value, presence
}

// inheritsTemplateLabels reports whether defaulting gives an object without labels those of its pod template.
func (v *View) inheritsTemplateLabels() bool {
	return v.hasType("v1", "ReplicationController") || v.hasType("batch/v1", "Job") ||
		string(v.APIVersion) == "apps/v1beta1" || string(v.APIVersion) == "extensions/v1beta1"
}

func (v *View) hasType(apiVersion, kind string) bool {
	return string(v.APIVersion) == apiVersion && string(v.kind) == kind
}

// isCustomGroup accepts a group or a whole apiVersion. It is false for every group that Kubernetes may serve, where a
// field's name need not be its path.
func isCustomGroup(apiVersion []byte) bool {
	group, _, _ := bytes.Cut(apiVersion, []byte("/"))
	return bytes.IndexByte(group, '.') >= 0 && !bytes.HasSuffix(group, []byte(".k8s.io"))
}

// isSimplePath reports whether path lies outside the metadata and has no JSONPath syntax but its dots.
func isSimplePath(path string) bool {
	return path != "" && strings.TrimLeft(path, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.") == "" &&
		!strings.HasPrefix(path, ".") && !strings.HasSuffix(path, ".") && !strings.Contains(path, "..") && !strings.HasPrefix(path, "metadata.")
}

func (v *View) getCoreField(name string) (value []byte, presence Presence) {
	field, isKnown := coreFields[string(v.kind)][name]
	switch {
	case !isKnown:
		return nil, Unknown
	case !field.isBool:
		value, presence = v.getString(v.object, fieldPath{name, field.numbers})
	case v.isJSON:
		value, presence = getJSONScalar(v.object, name)
	default:
		value, presence = getProtobufBool(v.object, field.numbers)
	}
	if presence == Absent && field.fallback.numbers != nil {
		value, presence = v.getString(v.object, field.fallback)
	}
	if presence == Absent && field.defaultValue != nil {
		return field.defaultValue, Present
	}
	return value, presence
}

func (v *View) getString(parent []byte, path fieldPath) ([]byte, Presence) {
	if v.isJSON {
		member, presence := findJSONPath(parent, path.names)
		if presence != Present {
			return nil, presence
		}
		return omitEmpty(unquoteJSON(member))
	}
	return omitEmpty(findProtobufPath(parent, path.numbers, protowire.BytesType))
}

func omitEmpty(value []byte, presence Presence) ([]byte, Presence) {
	if presence == Present && len(value) == 0 {
		return nil, Absent
	}
	return value, presence
}
