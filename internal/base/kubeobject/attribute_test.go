package kubeobject

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// The apiserver module compares View with upstream's decoder.

func encodeBytes(number protowire.Number, content string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
}

func encodeObject(apiVersion, kind, metadata, fields string) string {
	return protobufPrefix + encodeBytes(1, encodeBytes(1, apiVersion)+encodeBytes(2, kind)) + encodeBytes(2, encodeBytes(1, metadata)+fields)
}

func encodeLabel(name, value string) string {
	return encodeBytes(labelsField, encodeBytes(1, name)+encodeBytes(2, value))
}

func encodePod(metadata, spec string) string {
	return encodeObject("v1", "Pod", encodeBytes(1, "web")+metadata, encodeBytes(2, spec))
}

func encodeWidget(metadata, spec string) string {
	return `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"w"` + metadata + `},"spec":` + spec + "}\n"
}

const unknownResult, absentResult = "<unknown>", "<absent>"

var appLabel, nodeName, color = Attribute{IsLabel: true, Name: "app"}, Attribute{Name: "spec.nodeName"}, Attribute{Name: "spec.color"}

// Indexes store these results, so a case may change only with the format version.
var attributeCases = map[string]struct {
	value     string
	attribute Attribute
	expected  string
}{
	"node":                 {encodePod("", encodeBytes(10, "n1")), nodeName, "n1"},
	"empty node":           {encodePod("", encodeBytes(10, "")), nodeName, absentResult},
	"repeated field":       {encodePod("", encodeBytes(10, "n1")+encodeBytes(10, "n2")), nodeName, unknownResult},
	"wrong wire type":      {encodePod("", "\x50\x01"), nodeName, unknownResult},
	"truncated spec":       {encodePod("", encodeBytes(10, "n1")+"\x0a\x05"), nodeName, unknownResult},
	"content encoding":     {encodePod("", encodeBytes(10, "n1")) + encodeBytes(3, "gzip"), nodeName, unknownResult},
	"other kind":           {encodeObject("v1", "Service", encodeBytes(1, "web"), ""), nodeName, unknownResult},
	"encrypted":            {"k8s:enc:aesgcm:v1:key:data", appLabel, unknownResult},
	"name":                 {encodePod("", ""), Attribute{Name: "metadata.name"}, "web"},
	"default":              {encodePod("", ""), Attribute{Name: "spec.restartPolicy"}, "Always"},
	"fallback":             {encodePod("", encodeBytes(9, "old")), Attribute{Name: "spec.serviceAccountName"}, "old"},
	"true":                 {encodePod("", "\x58\x01"), Attribute{Name: "spec.hostNetwork"}, "true"},
	"false":                {encodePod("", "\x58\x00"), Attribute{Name: "spec.hostNetwork"}, "false"},
	"label":                {encodePod(encodeLabel("App", "x")+encodeLabel("app", "y"), ""), appLabel, "y"},
	"empty label":          {encodePod(encodeLabel("app", ""), ""), appLabel, ""},
	"missing label":        {encodePod("", ""), appLabel, absentResult},
	"repeated label":       {encodePod(encodeLabel("app", "x")+encodeLabel("app", "y"), ""), appLabel, unknownResult},
	"template labels":      {encodeObject("batch/v1", "Job", encodeBytes(1, "job"), ""), appLabel, unknownResult},
	"JSON label":           {encodeWidget(`, "labels" : { "App":"x" , "app" : "y" }`, "{}"), appLabel, "y"},
	"JSON repeated label":  {encodeWidget(`,"labels":{"app":"x","app":"y"}`, "{}"), appLabel, unknownResult},
	"JSON repeated labels": {encodeWidget(`,"labels":{"app":"x"},"labels":{}`, "{}"), appLabel, unknownResult},
	"JSON numeric label":   {encodeWidget(`,"labels":{"app":"x","size":1}`, "{}"), appLabel, unknownResult},
	"JSON escaped name":    {encodeWidget(`,"labels":{"\u0061pp":"x"}`, "{}"), appLabel, unknownResult},
	"JSON string":          {encodeWidget("", `{"parts":[{"color":"}\""}],"color":"red"}`), color, "red"},
	"JSON other case":      {encodeWidget("", `{"Color":"red"}`), color, absentResult},
	"JSON escaped value":   {encodeWidget("", `{"color":"\u0072ed"}`), color, unknownResult},
	"JSON invalid UTF-8":   {encodeWidget("", "{\"color\":\"\xff\"}"), color, unknownResult},
	"JSON integer":         {encodeWidget("", `{"color":-12}`), color, "-12"},
	"JSON float":           {encodeWidget("", `{"color":1.0}`), color, unknownResult},
	"JSON null":            {encodeWidget("", `null`), color, absentResult},
	"JSON array":           {encodeWidget("", `[{"color":"red"}]`), color, unknownResult},
	"JSON second type":     {encodeWidget("", `{"color":"red"},"APIVERSION":"example.com/v2"`), color, unknownResult},
	"JSON truncated":       {encodeWidget("", `{"color":"red"`), color, unknownResult},
	"JSON pod":             {`{"kind":"Pod","apiVersion":"v1","metadata":{},"spec":{"nodeName":"n1"}}`, nodeName, "n1"},
	"JSON built-in type":   {`{"kind":"Job","apiVersion":"batch/v1","metadata":{}}`, Attribute{Name: "status.successful"}, unknownResult},
}

func TestGetAttribute(t *testing.T) {
	for name, testCase := range attributeCases {
		stored := []byte(testCase.value)
		var value []byte
		var presence Presence
		assert.Zero(t, testing.AllocsPerRun(1, func() {
			view := NewView(stored)
			value, presence = view.GetAttribute(testCase.attribute)
		}), name)
		actual := map[Presence]string{Unknown: unknownResult, Absent: absentResult, Present: string(value)}[presence]
		assert.Equal(t, testCase.expected, actual, name)
	}
}

func TestIsReadable(t *testing.T) {
	assert.True(t, appLabel.IsReadable("apps", "deployments"))
	assert.True(t, nodeName.IsReadable("", "pods"))
	assert.True(t, color.IsReadable("example.com", "widgets"))
	assert.False(t, color.IsReadable("", "pods"))
	assert.False(t, nodeName.IsReadable("resource.k8s.io", "resourceslices"))
	assert.False(t, Attribute{Name: "spec.parts[0]"}.IsReadable("example.com", "widgets"))
}

func FuzzJSONLabelEqualsDecodedLabel(f *testing.F) {
	for _, testCase := range attributeCases {
		f.Add([]byte(testCase.value))
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		view := NewView(stored)
		view.GetAttribute(nodeName)
		view.GetAttribute(color)
		value, presence := view.GetAttribute(appLabel)
		var object map[string]any
		if presence == Unknown || json.Unmarshal(stored, &object) != nil {
			return
		}
		metadata, _ := object["metadata"].(map[string]any)
		labels, _ := metadata["labels"].(map[string]any)
		expected, exists := labels[appLabel.Name]
		require.Equal(t, exists, presence == Present)
		if exists {
			require.Equal(t, expected, string(value))
		}
	})
}
