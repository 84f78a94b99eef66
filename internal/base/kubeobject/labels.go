package kubeobject

import "google.golang.org/protobuf/encoding/protowire"

// ReadLabels returns all labels in one pass. isKnown is false if GetAttribute returns Unknown for any label.
func (v *View) ReadLabels() (labels map[string]string, isKnown bool) {
	if len(v.APIVersion) == 0 || v.hasType("v1", "Namespace") {
		return nil, false
	}
	labels = map[string]string{}
	addLabel := func(name, value []byte) (isFirst bool) {
		labelCount := len(labels)
		labels[string(name)] = string(value)
		return len(labels) > labelCount
	}
	if v.isJSON {
		isKnown = visitJSONLabels(v.metadata, addLabel)
	} else {
		isKnown = visitProtobufLabels(v.metadata, addLabel)
	}
	if !isKnown || len(labels) == 0 && v.inheritsTemplateLabels() {
		return nil, false
	}
	return labels, true
}

func visitJSONLabels(metadata []byte, visit func(name, value []byte) bool) bool {
	labels, presence := findJSONPath(metadata, "labels")
	return presence == Absent || presence == Present && visitJSONMembers(labels, func(name, member []byte) bool {
		value, presence := unquoteJSON(member)
		return presence == Present && visit(name, value)
	})
}

func visitProtobufLabels(metadata message, visit func(name, value []byte) bool) bool {
	for len(metadata) > 0 {
		number, fieldType, content, length := ConsumeField(metadata)
		var entry [2]message
		if length < 0 || number == labelsField && (fieldType != protowire.BytesType || !message(content).splitFields(entry[:]) || !visit(entry[0], entry[1])) {
			return false
		}
		metadata = metadata[length:]
	}
	return true
}
