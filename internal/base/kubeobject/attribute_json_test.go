package kubeobject

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// findJSONPathByLevel scans the parent of each name by itself. Indexes of format version 6 store its results.
func findJSONPathByLevel(parent []byte, path string) ([]byte, Presence) {
	for expectedName := range strings.SplitSeq(path, ".") {
		var child []byte
		if !visitJSONMembers(parent, func(name, member []byte) bool {
			if string(name) != expectedName {
				return true
			}
			isFirst := child == nil
			child = member
			return isFirst
		}) {
			return nil, Unknown
		}
		if child == nil || string(child) == "null" {
			return nil, Absent
		}
		parent = child
	}
	return parent, Present
}

func FuzzFindJSONPath(f *testing.F) {
	for _, object := range []string{
		`{"a":{"b":{"c":1}}}`, ` {"a":1}`, `{ "x":[{}] , "a" : { "b" : null } } `, `{"a":{"b":1},"a":2}`, `{"a":{"b":1,"b":2}}`, `{"a":{"b":1}x}`,
		`{"a":{"b":1]}`, `{"a":{"b":"}"},"c":"\""}`, `{"a":{"b":{"c":1}},}`, `{"a":{"b":}}`, `{"a":{"b":1}`, `{"a":[1]}`, `{"a":{"\u0062":1}}`, `{"":{"":1}}`,
	} {
		for _, path := range []string{"a", "a.b", "a.b.c", "c.d", "."} {
			f.Add([]byte(object), path)
		}
	}
	f.Fuzz(func(t *testing.T, object []byte, path string) {
		expectedValue, expectedPresence := findJSONPathByLevel(object, path)
		value, presence := findJSONPath(object, path)
		require.Equal(t, expectedPresence, presence)
		require.Equal(t, expectedValue, value)
	})
}

// A scan for each name would read 1.6 TB, and exceed the timeout of the test.
func TestDeepPathReadsTheObjectOnce(t *testing.T) {
	const depth = 50_000
	object := `{"apiVersion":"example.com/v1","kind":"Sandbox","metadata":{"name":"s"},` + strings.Repeat(`"a":{`, depth) +
		`"data":"` + strings.Repeat("x", 32<<20) + `","b":true` + strings.Repeat("}", depth+1)
	view := NewView([]byte(object))
	value, presence := view.GetAttribute(Attribute{Name: strings.Repeat("a.", depth) + "b"})
	require.Equal(t, Present, presence)
	require.Equal(t, "true", string(value))
}

// Indexes of format version 6 store the results of a loop over bytes, also for malformed text.
func TestStringEndsWhereALoopOverBytesDoes(t *testing.T) {
	const alphabet, length, textCount = `"\x`, 8, 6561
	for number := range textCount {
		text := []byte(`\"`)
		for range length {
			text, number = append(text, alphabet[number%len(alphabet)]), number/len(alphabet)
		}
		expected := 2
		for ; expected < len(text) && text[expected] != '"'; expected++ {
			if text[expected] == '\\' {
				expected++
			}
		}
		require.Equal(t, min(expected, len(text)), findStringEnd(text, 1), "%s", text)
	}
}
