package selector

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// FuzzWorkIsLinear repeats parts of a path and of an object, so that short inputs give deep and wide ones.
func FuzzWorkIsLinear(f *testing.F) {
	const header = `{"apiVersion":"a.b/v1","kind":"K","metadata":{"labels":{"l":"v"}},`
	f.Add("a.", "b", false, header, `"a":{`, `"b":1`, `}`, `}`)
	f.Add("", "s.b", false, header+`"s":{`, `"x":[{}],`, `"b":"`, `\\\"`, `"}}`)
	f.Add("", "l", true, `{"apiVersion":"v1","kind":"Pod","metadata":{"labels":{`, `"":"",`, `"l":"v"}}`, ` `, `}`)
	f.Add("", "spec.nodeName", false, "k8s\x00\x0a\x09\x0a\x02v1\x12\x03Pod\x12\x84\x04\x0a\x02\x5a\x00", "\x22\x00", "", "", "")
	f.Fuzz(func(t *testing.T, pathUnit, pathEnd string, isLabel bool, start, opening, middle, closing, end string) {
		const repeatCount, maxPassCount = 256, 8
		requirement := Requirement{Attribute: kubeobject.Attribute{IsLabel: isLabel, Name: strings.Repeat(pathUnit, repeatCount) + pathEnd}}
		request := (&Hint{Requirements: []Requirement{requirement}}).AppendRequestField(nil)
		value := []byte(start + strings.Repeat(opening, repeatCount) + middle + strings.Repeat(closing, repeatCount) + end)
		require.LessOrEqual(t, kubeobject.CountSteps(func() { FindInRequest(request).MatchValue(value) }), len(request)+maxPassCount*len(value))
		require.LessOrEqual(t, kubeobject.CountSteps(func() { FindInRequest(value) }), maxPassCount*len(value))
		require.LessOrEqual(t, kubeobject.CountSteps(func() { Decode(value) }), maxPassCount*len(value))
		require.LessOrEqual(t, kubeobject.CountSteps(func() {
			view := kubeobject.NewView(value)
			view.ReadLabels()
			kubeobject.MayBeTerminating(value)
		}), maxPassCount*len(value))
	})
}

func TestOversizedHintIsIgnoredAtItsLimit(t *testing.T) {
	field := (&Hint{Requirements: []Requirement{NewFieldRequirement("a", "b", false)}}).AppendRequestField(nil)
	request := []byte(strings.Repeat(string(field), 10*MaxEncodedBytes))
	require.Less(t, kubeobject.CountSteps(func() { require.Nil(t, FindInRequest(request)) }), MaxEncodedBytes)
}
