package kubeobject

import (
	"bytes"
	"strings"
	"unicode/utf8"
)

func newJSONView(value []byte) View {
	var apiVersion, kind, metadata []byte
	isReadable := visitJSONMembers(value, func(name, member []byte) bool {
		var target *[]byte
		switch string(name) {
		case "apiVersion":
			target = &apiVersion
		case "kind":
			target = &kind
		case "metadata":
			target = &metadata
		default:
			// An API server ignores case when it looks for the type, and only then.
			return !bytes.EqualFold(name, []byte("apiVersion")) && !bytes.EqualFold(name, []byte("kind"))
		}
		isFirst := *target == nil
		*target = member
		return isFirst
	})
	if !isReadable {
		return View{}
	}
	apiVersion, _ = unquoteJSON(apiVersion)
	kind, _ = unquoteJSON(kind)
	return View{APIVersion: apiVersion, kind: kind, object: value, metadata: metadata, isJSON: true}
}

// visitJSONMembers passes each member of object to visit. It returns false if visit does, if object is not an object,
// or if a name has an escape sequence or is not ASCII.
func visitJSONMembers(object []byte, visit func(name, member []byte) bool) bool {
	length := scanJSONObject(object, func(name, text []byte) int {
		if length := measureJSONValue(text); length > 0 && visit(name, text[:length]) {
			return length
		}
		return 0
	})
	return length > 0 && len(skipJSONSpace(object[length:])) == 0
}

// scanJSONObject returns the length of the object that starts text, or 0 if it is unreadable. scanValue gets the name of
// each member and the text from its value on. It returns the length of that value, or 0 to fail the scan.
func scanJSONObject(text []byte, scanValue func(name, text []byte) int) int {
	if len(text) == 0 || text[0] != '{' {
		return 0
	}
	rest := skipJSONSpace(text[1:])
	for isFirst := true; len(rest) > 0 && rest[0] != '}'; isFirst = false {
		if !isFirst {
			if rest[0] != ',' {
				return 0
			}
			rest = skipJSONSpace(rest[1:])
		}
		name, afterName := cutJSONName(rest)
		addSteps(len(rest) - len(afterName))
		length := scanValue(name, afterName)
		if length == 0 {
			return 0
		}
		rest = skipJSONSpace(afterName[length:])
	}
	if len(rest) == 0 {
		return 0
	}
	return len(text) - len(rest) + 1
}

// cutJSONName returns the text from the member's value on, or nil unless text starts with a plain name and a colon.
func cutJSONName(text []byte) (name, rest []byte) {
	if len(text) == 0 || text[0] != '"' {
		return nil, nil
	}
	for index := 1; index < len(text) && text[index] != '\\' && text[index] < utf8.RuneSelf; index++ {
		if text[index] == '"' {
			if rest = skipJSONSpace(text[index+1:]); len(rest) == 0 || rest[0] != ':' {
				break
			}
			return text[1:index], skipJSONSpace(rest[1:])
		}
	}
	return nil, nil
}

func isJSONSpace(character byte) bool {
	return character == ' ' || character == '\n' || character == '\t' || character == '\r'
}

func skipJSONSpace(text []byte) []byte {
	for len(text) > 0 && isJSONSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// measureJSONValue returns the length of the member's value that starts text, or 0 if text ends first.
func measureJSONValue(text []byte) int {
	depth := 0
	for index := 0; index < len(text); index++ {
		switch character := text[index]; character {
		case '"':
			index = findStringEnd(text, index)
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				addSteps(index)
				return index
			}
		default:
			if depth == 0 && (character == ',' || isJSONSpace(character)) {
				addSteps(index)
				return index
			}
		}
	}
	addSteps(len(text))
	return 0
}

// findStringEnd returns the index of the quote that closes the one at start, or len(text).
func findStringEnd(text []byte, start int) int {
	for end := start; ; {
		length := bytes.IndexByte(text[end+1:], '"')
		if length < 0 {
			return len(text)
		}
		end += 1 + length
		backslashCount := 0
		for text[end-1-backslashCount] == '\\' {
			backslashCount++
		}
		if addSteps(backslashCount); backslashCount%2 == 0 {
			return end
		}
	}
}

// findJSONPath treats null as Absent. It returns Unknown if a member of path is repeated, or its parent is not an object.
func findJSONPath(parent []byte, path string) ([]byte, Presence) {
	leaf, length := scanJSONPath(parent, path)
	switch {
	case length == 0 || len(skipJSONSpace(parent[length:])) > 0:
		return nil, Unknown
	case leaf == nil:
		return nil, Absent
	}
	return leaf, Present
}

// scanJSONPath is scanJSONObject, and also returns the value at path, or nil if that is absent.
// It reads each byte once, however many names path has.
func scanJSONPath(text []byte, path string) (leaf []byte, objectLength int) {
	expectedName, remainingPath, isParent := strings.Cut(path, ".")
	isFound := false
	objectLength = scanJSONObject(text, func(name, text []byte) (length int) {
		switch {
		case string(name) != expectedName:
			return measureJSONValue(text)
		case isFound:
			return 0
		}
		isFound = true
		if isParent && bytes.HasPrefix(text, []byte("{")) {
			leaf, length = scanJSONPath(text, remainingPath)
			return length
		}
		if length = measureJSONValue(text); string(text[:length]) == "null" {
			return length
		} else if isParent {
			return 0
		}
		leaf = text[:length]
		return length
	})
	return leaf, objectLength
}

// unquoteJSON returns Unknown unless member is a string that decodes to its own bytes.
func unquoteJSON(member []byte) ([]byte, Presence) {
	if len(member) < 2 || member[0] != '"' || member[len(member)-1] != '"' || bytes.IndexByte(member, '\\') >= 0 || !utf8.Valid(member) {
		return nil, Unknown
	}
	return member[1 : len(member)-1], Present
}

// getJSONScalar reads a string, a boolean or an integer.
func getJSONScalar(parent []byte, path string) ([]byte, Presence) {
	member, presence := findJSONPath(parent, path)
	if presence != Present || string(member) == "true" || string(member) == "false" || isCanonicalInteger(member) {
		return member, presence
	}
	return omitEmpty(unquoteJSON(member))
}

// isCanonicalInteger reports whether formatting the int64 that number decodes to gives number again.
func isCanonicalInteger(number []byte) bool {
	const maxDigitCount = 18
	digits := bytes.TrimPrefix(number, []byte("-"))
	return string(number) == "0" ||
		len(digits) > 0 && len(digits) <= maxDigitCount && digits[0] != '0' && len(bytes.TrimLeft(digits, "0123456789")) == 0
}

func getJSONLabel(metadata []byte, expectedName string) (value []byte, presence Presence, hasLabels bool) {
	labels, presence := findJSONPath(metadata, "labels")
	if presence != Present {
		return nil, presence, false
	}
	presence = Absent
	if !visitJSONMembers(labels, func(name, member []byte) bool {
		if hasLabels = true; string(name) != expectedName {
			// An API server drops all labels of a custom resource if one is not a string.
			return member[0] == '"'
		}
		isFirst := presence == Absent
		value, presence = unquoteJSON(member)
		return isFirst && presence == Present
	}) {
		return nil, Unknown, false
	}
	return value, presence, hasLabels
}
