package selector

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// RequestField is the field of etcd's RangeRequest and WatchCreateRequest that holds a hint. etcd ignores it.
//
//	message Hint {
//	  string api_version = 1;
//	  repeated Requirement requirements = 2;
//	}
//	message Requirement {
//	  string name = 1;
//	  bool is_label = 2;
//	  repeated string values = 3;
//	  bool is_negated = 4;
//	  bool matches_absent = 5;
//	}
const RequestField protowire.Number = 1000

const (
	apiVersionField, requirementsField                                       = 1, 2
	nameField, isLabelField, valuesField, isNegatedField, matchesAbsentField = 1, 2, 3, 4, 5
)

// These bound the memory of a decoded hint, and the time that it takes to match an object.
const (
	MaxRequirementCount = 16
	MaxValueCount       = 256
	MaxEncodedBytes     = 16 << 10
)

// AppendRequestField appends h as RequestField, for the unknown fields of a request. A nil Hint appends nothing.
func (h *Hint) AppendRequestField(request []byte) []byte {
	if h == nil {
		return request
	}
	return protowire.AppendBytes(protowire.AppendTag(request, RequestField, protowire.BytesType), h.Encode())
}

// Encode returns the message Hint, which is empty for a nil Hint.
func (h *Hint) Encode() (encoded []byte) {
	if h == nil {
		return nil
	}
	if h.APIVersion != "" {
		encoded = appendString(encoded, apiVersionField, h.APIVersion)
	}
	for _, requirement := range h.Requirements {
		fields := appendString(nil, nameField, requirement.Attribute.Name)
		fields = appendFlag(fields, isLabelField, requirement.Attribute.IsLabel)
		for _, value := range requirement.Values {
			fields = appendString(fields, valuesField, value)
		}
		fields = appendFlag(fields, isNegatedField, requirement.IsNegated)
		fields = appendFlag(fields, matchesAbsentField, requirement.MatchesAbsent)
		encoded = appendString(encoded, requirementsField, string(fields))
	}
	return encoded
}

func appendString(encoded []byte, number protowire.Number, value string) []byte {
	return protowire.AppendString(protowire.AppendTag(encoded, number, protowire.BytesType), value)
}

func appendFlag(encoded []byte, number protowire.Number, isSet bool) []byte {
	if !isSet {
		return encoded
	}
	return protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.VarintType), 1)
}

// FindInRequest decodes RequestField of an encoded request, or of its unknown fields. It returns nil if there is no usable hint.
func FindInRequest(request []byte) (hint *Hint) {
	var encoded []byte
	if !visitFields(request, func(number protowire.Number, fieldType protowire.Type, content []byte) bool {
		if number == RequestField && fieldType == protowire.BytesType {
			// Protobuf merges the occurrences of a message.
			encoded = append(encoded, content...)
		}
		return len(encoded) <= MaxEncodedBytes
	}) {
		return nil
	}
	return Decode(encoded)
}

// Decode returns a hint that matches at least what the encoded one does, and shares no memory with it. It omits the
// requirements that exceed a limit or have a field from a later release. It returns nil if none remains, or if the
// hint itself is malformed or has such a field.
func Decode(encoded []byte) *Hint {
	if len(encoded) == 0 || len(encoded) > MaxEncodedBytes {
		return nil
	}
	hint, valueCount := &Hint{}, 0
	isValid := visitFields(encoded, func(number protowire.Number, fieldType protowire.Type, content []byte) bool {
		switch {
		case fieldType == protowire.BytesType && number == apiVersionField:
			hint.APIVersion = string(content)
		case fieldType == protowire.BytesType && number == requirementsField:
			requirement, isUsable := decodeRequirement(content)
			if isUsable && len(hint.Requirements) < MaxRequirementCount && valueCount+len(requirement.Values) <= MaxValueCount {
				hint.Requirements, valueCount = append(hint.Requirements, requirement), valueCount+len(requirement.Values)
			}
		default:
			return false
		}
		return true
	})
	if !isValid || len(hint.Requirements) == 0 {
		return nil
	}
	return hint
}

func decodeRequirement(encoded []byte) (requirement Requirement, isUsable bool) {
	isUsable = visitFields(encoded, func(number protowire.Number, fieldType protowire.Type, content []byte) bool {
		flag, _ := protowire.ConsumeVarint(content)
		switch {
		case fieldType == protowire.BytesType && number == nameField:
			requirement.Attribute.Name = string(content)
		case fieldType == protowire.BytesType && number == valuesField:
			requirement.Values = append(requirement.Values, string(content))
		case fieldType == protowire.VarintType && number == isLabelField:
			requirement.Attribute.IsLabel = flag != 0
		case fieldType == protowire.VarintType && number == isNegatedField:
			requirement.IsNegated = flag != 0
		case fieldType == protowire.VarintType && number == matchesAbsentField:
			requirement.MatchesAbsent = flag != 0
		default:
			return false
		}
		return len(requirement.Values) <= MaxValueCount
	})
	return requirement, isUsable && requirement.Attribute.Name != ""
}

// visitFields passes each field to visit, without its tag and its length prefix. It returns false if visit does, or
// if message is malformed.
func visitFields(message []byte, visit func(protowire.Number, protowire.Type, []byte) bool) bool {
	for len(message) > 0 {
		number, fieldType, content, length := kubeobject.ConsumeField(message)
		if length < 0 || !visit(number, fieldType, content) {
			return false
		}
		message = message[length:]
	}
	return true
}
