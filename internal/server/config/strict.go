package config

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	nullTag  = "!!null"
	mergeTag = "!!merge"
)

// YAML reads 010 as 8 and truncates 1.5 to 1 in an integer field, so only plain decimals pass.
var decimalPattern = regexp.MustCompile(`^(0|[1-9][0-9]*)$`)

// decodeStrictly decodes source into the struct that target points to. Unlike the YAML library, it
// names the field and the expected form in its errors, and refuses values that would be altered.
func decodeStrictly(source *yaml.Node, target any) error {
	// The library goes first, because it refuses recursive and excessive aliases.
	if err := source.Decode(new(any)); err != nil {
		return err
	}
	if err := checkValue(source, reflect.TypeOf(target).Elem(), "the top level"); err != nil {
		return err
	}
	return source.Decode(target)
}

func checkValue(source *yaml.Node, expected reflect.Type, name string) error {
	if source.Kind == yaml.AliasNode {
		source = source.Alias
	}
	isValid, form := source.Kind == yaml.ScalarNode && source.ShortTag() != nullTag, "text"
	switch kind := expected.Kind(); {
	case source.ShortTag() == nullTag && (kind == reflect.Struct || kind == reflect.Slice):
		return nil
	case kind == reflect.Struct:
		if source.Kind == yaml.MappingNode {
			return checkFields(source, expected, name)
		}
		isValid, form = false, `a mapping of "field: value" lines`
	case kind == reflect.Slice:
		isValid, form = source.Kind == yaml.SequenceNode, "a list, such as [a, b]"
		for index := 0; isValid && index < len(source.Content); index++ {
			element := source.Content[index]
			if element.ShortTag() == nullTag {
				return fmt.Errorf("line %d: %s has an empty element; fill or remove it", element.Line, name)
			}
			if err := checkValue(element, expected.Elem(), "an element of "+name); err != nil {
				return err
			}
		}
	case expected == reflect.TypeFor[time.Duration]():
		_, err := time.ParseDuration(source.Value)
		isValid, form = err == nil, "a duration with a unit, such as 30s, 5m or 2h"
		source.Tag = "!!str" // A bare 0 is a valid duration but a YAML integer.
	case kind == reflect.Bool:
		isValid, form = isValid && source.Decode(new(bool)) == nil, "true or false"
	case kind != reflect.String:
		isValid = decimalPattern.MatchString(source.Value) && source.Decode(reflect.New(expected).Interface()) == nil
		form = "a decimal integer in range, without a sign, quotes or leading zeros"
	}
	if isValid {
		return nil
	}
	if source.Kind == yaml.ScalarNode {
		form += fmt.Sprintf(", not %q", source.Value)
	}
	return fmt.Errorf("line %d: %s must be %s", source.Line, name, form)
}

func checkFields(source *yaml.Node, expected reflect.Type, name string) error {
	var fieldNames []string
	for field := range expected.Fields() {
		fieldName, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		fieldNames = append(fieldNames, fieldName)
	}
	for pair := range slices.Chunk(source.Content, 2) {
		key, value := pair[0], pair[1]
		var err error
		switch index := slices.Index(fieldNames, key.Value); {
		case key.ShortTag() == mergeTag && value.Kind == yaml.SequenceNode:
			err = checkValue(value, reflect.SliceOf(expected), name)
		case key.ShortTag() == mergeTag:
			err = checkValue(value, expected, name)
		case index < 0:
			err = fmt.Errorf("line %d: unknown field %q in %s; the fields are %s", key.Line, key.Value, name, strings.Join(fieldNames, ", "))
		default:
			err = checkValue(value, expected.Field(index).Type, key.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
