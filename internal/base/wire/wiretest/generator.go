package wiretest

import (
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// generator makes values of one type in which any two fields differ, so that exchanging them changes
// the encoding. Booleans differ across several values: the first has all of them set, and value N has
// those whose index has bit N-1 set.
type generator struct {
	newValue        func() codec.Coder
	transientFields []string
	// visitedTypes collects the qualified names of the types that the values contain.
	visitedTypes map[string]bool

	// The remaining fields describe the value under construction.
	version                              codec.Version
	valueIndex, fieldCount, booleanCount int
}

func (g *generator) generateEncodings(t *testing.T, version codec.Version) (encodings [][]byte) {
	for index := 0; index <= bits.Len(uint(max(g.booleanCount-1, 0))); index++ {
		g.version, g.valueIndex, g.fieldCount, g.booleanCount = version, index, 0, 0
		value := g.newValue()
		g.fillValue(reflect.ValueOf(value))
		encoding, _ := codec.AppendInVersion(nil, version, value) // The fields of later versions are to be omitted.
		encodings = append(encodings, encoding)
		if version == codec.MaxVersion {
			decoded := g.newValue()
			require.NoError(t, codec.Decode(encoding, decoded))
			require.Equal(t, describeFields(value), describeFields(decoded), "the encoding loses a field that is not in transientFields")
		}
	}
	return encodings
}

// getField returns a field of an addressable struct, and makes it settable even if it is not exported.
func getField(value reflect.Value, index int) reflect.Value {
	field := value.Field(index)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// fillValue sets every part of value that is zero.
func (g *generator) fillValue(value reflect.Value) {
	valueType := value.Type()
	g.visitedTypes[valueType.String()] = true
	switch kind := value.Kind(); {
	case isScalar(valueType):
		if value.IsZero() {
			value.Set(reflect.ValueOf(g.generateScalar(valueType)).Convert(valueType))
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			field := valueType.Field(index)
			if codec.GetFieldVersion(field) <= g.version && !slices.Contains(g.transientFields, valueType.Name()+"."+field.Name) {
				g.fillValue(getField(value, index))
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		if value.Len() == 0 {
			value.Set(reflect.MakeSlice(valueType, 1, 1))
		}
		for _, element := range value.Seq2() {
			g.fillValue(element)
		}
	case kind == reflect.Map:
		key, element := reflect.New(valueType.Key()).Elem(), reflect.New(valueType.Elem()).Elem()
		g.fillValue(key)
		g.fillValue(element)
		value.Set(reflect.MakeMap(valueType))
		value.SetMapIndex(key, element)
	case kind == reflect.Pointer && value.IsNil():
		value.Set(reflect.New(valueType.Elem()))
		g.fillValue(value.Elem())
	case !value.IsNil():
		g.fillValue(value.Elem())
	}
}

func isScalar(valueType reflect.Type) bool {
	kind := valueType.Kind()
	return kind <= reflect.Float64 || kind == reflect.String || valueType == reflect.TypeFor[time.Time]() ||
		(kind == reflect.Slice && valueType.Elem() == reflect.TypeFor[byte]())
}

// generateScalar returns a value that converts to scalarType.
func (g *generator) generateScalar(scalarType reflect.Type) any {
	// multibyteOffset makes a varint differ from a single byte.
	const multibyteOffset = 1000
	g.fieldCount++
	switch kind := scalarType.Kind(); {
	case scalarType == reflect.TypeFor[codec.Version]():
		return g.version
	case kind == reflect.Bool:
		g.booleanCount++
		return g.valueIndex == 0 || (g.booleanCount-1)>>(g.valueIndex-1)&1 == 1
	case kind == reflect.String || kind == reflect.Slice:
		return fmt.Sprint("text", g.fieldCount)
	case kind == reflect.Struct:
		return time.Unix(int64(g.fieldCount), 0).UTC()
	case scalarType.Size() == 1:
		return g.fieldCount
	}
	return multibyteOffset + g.fieldCount
}

// describeFields returns a sorted line "PATH = VALUE" for each scalar in value that is not zero.
func describeFields(value codec.Coder) []string {
	return slices.Sorted(slices.Values(appendFields(nil, "", reflect.ValueOf(value))))
}

func appendFields(lines []string, path string, value reflect.Value) []string {
	switch kind := value.Kind(); {
	case value.IsZero():
	case isScalar(value.Type()):
		return append(lines, strings.TrimPrefix(path, ".")+" = "+formatScalar(value))
	case kind == reflect.Struct:
		addressable := reflect.New(value.Type()).Elem()
		addressable.Set(value)
		for index := range value.NumField() {
			fieldPath := path
			if field := value.Type().Field(index); !field.Anonymous {
				fieldPath += "." + field.Name
			}
			lines = appendFields(lines, fieldPath, getField(addressable, index))
		}
	case kind == reflect.Pointer || kind == reflect.Interface:
		return appendFields(lines, path, value.Elem())
	default:
		for key, element := range value.Seq2() {
			lines = appendFields(lines, fmt.Sprintf("%s[%v]", path, key), element)
		}
	}
	return lines
}

// formatScalar avoids the String methods of numbers, which are not part of a format.
func formatScalar(value reflect.Value) string {
	switch {
	case value.CanInt() || value.CanUint():
		return fmt.Sprintf("%d", value.Interface())
	case value.Kind() == reflect.String || value.Kind() == reflect.Slice:
		return fmt.Sprintf("%+q", value.Interface())
	}
	return fmt.Sprint(value.Interface())
}
