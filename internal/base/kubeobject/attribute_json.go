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
	if len(object) == 0 || object[0] != '{' {
		return false
	}
	rest := skipJSONSpace(object[1:])
	for isFirst := true; len(rest) > 0 && rest[0] != '}'; isFirst = false {
		if !isFirst {
			if rest[0] != ',' {
				return false
			}
			rest = skipJSONSpace(rest[1:])
		}
		name, afterName := cutJSONName(rest)
		length := measureJSONValue(afterName)
		if length <= 0 || !visit(name, afterName[:length]) {
			return false
		}
		rest = skipJSONSpace(afterName[length:])
	}
	return len(rest) > 0 && len(skipJSONSpace(rest[1:])) == 0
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
			for index++; index < len(text) && text[index] != '"'; index++ {
				if text[index] == '\\' {
					index++
				}
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return index
			}
		default:
			if depth == 0 && (character == ',' || isJSONSpace(character)) {
				return index
			}
		}
	}
	return 0
}

// findJSONPath treats null as Absent. It returns Unknown if a member of path is repeated, or its parent is not an object.
func findJSONPath(parent []byte, path string) ([]byte, Presence) {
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
