package kubeobject

import "google.golang.org/protobuf/encoding/protowire"

type fieldNumbers = []protowire.Number

// fieldPath locates a field in JSON, by member names with dots between them, and in protobuf.
type fieldPath struct {
	names   string
	numbers fieldNumbers
}

// coreField is a selectable field of a type in apiVersion v1. Its name is its path in JSON.
type coreField struct {
	numbers fieldNumbers
	isBool  bool
	// fallback, and then defaultValue, replace an empty value.
	fallback     fieldPath
	defaultValue []byte
}

// These paths start at ObjectMeta.
var namePath, namespacePath = fieldPath{"name", fieldNumbers{1}}, fieldPath{"namespace", fieldNumbers{3}}

var falseValue, trueValue = []byte("false"), []byte("true")

// coreFields is indexed by kind, and then by the name in a field selector.
var coreFields = map[string]map[string]coreField{
	"Pod": {
		"spec.restartPolicy":       {numbers: fieldNumbers{2, 3}, defaultValue: []byte("Always")},
		"spec.serviceAccountName":  {numbers: fieldNumbers{2, 8}, fallback: fieldPath{"spec.serviceAccount", fieldNumbers{2, 9}}},
		"spec.nodeName":            {numbers: fieldNumbers{2, 10}},
		"spec.hostNetwork":         {numbers: fieldNumbers{2, 11}, isBool: true, defaultValue: falseValue},
		"spec.schedulerName":       {numbers: fieldNumbers{2, 19}, defaultValue: []byte("default-scheduler")},
		"status.phase":             {numbers: fieldNumbers{3, 1}},
		"status.podIP":             {numbers: fieldNumbers{3, 6}, fallback: fieldPath{"status.podIPs.ip", fieldNumbers{3, 12, 1}}},
		"status.nominatedNodeName": {numbers: fieldNumbers{3, 11}},
	},
	"Event": {
		"involvedObject.kind":            {numbers: fieldNumbers{2, 1}},
		"involvedObject.namespace":       {numbers: fieldNumbers{2, 2}},
		"involvedObject.name":            {numbers: fieldNumbers{2, 3}},
		"involvedObject.uid":             {numbers: fieldNumbers{2, 4}},
		"involvedObject.apiVersion":      {numbers: fieldNumbers{2, 5}},
		"involvedObject.resourceVersion": {numbers: fieldNumbers{2, 6}},
		"involvedObject.fieldPath":       {numbers: fieldNumbers{2, 7}},
		"reason":                         {numbers: fieldNumbers{3}},
		"type":                           {numbers: fieldNumbers{9}},
		"reportingComponent":             {numbers: fieldNumbers{14}},
	},
	"Node":   {"spec.unschedulable": {numbers: fieldNumbers{2, 4}, isBool: true, defaultValue: falseValue}},
	"Secret": {"type": {numbers: fieldNumbers{3}, defaultValue: []byte("Opaque")}},
}
