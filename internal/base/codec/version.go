package codec

import (
	"fmt"
	"reflect"
	"strconv"
)

// Version numbers the formats of all messages, log entries and stored records together. A cluster
// has one active version, which only rises. No node sends or stores anything in a later one.
type Version uint8

// The versions that this program reads and writes.
const (
	// Version2 is the only version of release v0.2.0.
	Version2 Version = 2
	// Version3, of release v0.3.0, is the first version whose encodings state their version.
	Version3 Version = 3
	// Version4 is the newest version of release v0.4.0.
	Version4 Version = 4
	// Version5 is the newest version of release v0.5.0.
	Version5 Version = 5
	// Version6 is the newest version of release v0.6.0.
	Version6 Version = 6
	// Version7 is not released yet.
	Version7 Version = 7

	// MinVersion is the lowest version that this program decodes. Only stored data has it. A v0.5.0 node
	// that has yet to learn the active version sends its first messages in Version3.
	MinVersion = Version2
	// MinActiveVersion is the lowest version that this program runs in. Its formats need no check.
	MinActiveVersion = Version5
	MaxVersion       = Version7
	// ReleasedVersion and all earlier versions never change.
	ReleasedVersion = Version6
)

// An encoding above Version2 starts with its version as a varint that is padded to two bytes. Every
// encoding in Version2 is empty or starts with a varint without padding, so the two cannot be confused.
const (
	versionPrefixSize = 2
	continuationBit   = 0x80
)

func appendVersionPrefix(buffer []byte, version Version) []byte {
	if version == Version2 {
		return buffer
	}
	return append(buffer, continuationBit|byte(version), 0)
}

func splitVersionPrefix(data []byte) (version Version, rest []byte) {
	if len(data) < versionPrefixSize || data[0] < continuationBit || data[1] != 0 {
		return Version2, data
	}
	return Version(data[0] - continuationBit), data[versionPrefixSize:]
}

// GetVersion returns the version of a result of Append or AppendInVersion.
func GetVersion(data []byte) Version {
	version, _ := splitVersionPrefix(data)
	return version
}

// HasVersion guards the fields that version added, if a recipient can do without them. A message in
// an earlier version omits them, and its recipient finds their zero values. Append omits nothing, so
// log entries and stored records must use RequireVersion instead.
func (c *Codec) HasVersion(version Version) bool { return c.RequireVersion(version, c.isLossless) }

// RequireVersion guards the fields that version added, if they must not be lost. isUsed tells the
// encoder whether any of them differs from its zero value; a type that version added passes true.
// The caller may use such fields only while version is active.
func (c *Codec) RequireVersion(version Version, isUsed bool) bool {
	if isUsed {
		c.requiredVersion = max(c.requiredVersion, version)
	}
	return c.version >= version
}

// GetFieldVersion returns the version that added a field of a type that is encoded as JSON. A new
// field has the tag `since:"VERSION"` and the JSON option omitempty or omitzero. A new type has a blank
// field with that tag.
func GetFieldVersion(field reflect.StructField) Version {
	tag, hasTag := field.Tag.Lookup("since")
	if !hasTag {
		return MinVersion
	}
	version, err := strconv.ParseUint(tag, 10, 8)
	if err != nil {
		panic(fmt.Sprintf("tag \"since\" of field %s: %v", field.Name, err))
	}
	return Version(version)
}

// FindJSONVersion returns the lowest version whose readers understand the JSON encoding of value.
func FindJSONVersion(value any) Version { return findValueVersion(reflect.ValueOf(value)) }

func findValueVersion(value reflect.Value) Version {
	version := MinVersion
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return findValueVersion(value.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, element := range value.Seq2() {
			version = max(version, findValueVersion(element))
		}
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.Name == "_" || !value.Field(index).IsZero() {
				version = max(version, GetFieldVersion(field), findValueVersion(value.Field(index)))
			}
		}
	}
	return version
}
