package etcdconn

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports a response that is not valid protobuf.
var ErrMalformed = errors.New("malformed protobuf response")

// KeyValue is one version of a key. Its slices alias the decoded message, and a zero
// ModRevision means that the message had no such field.
type KeyValue struct {
	Key, Value                           []byte
	CreateRevision, ModRevision, Version int64
}

// RangeResponse is etcd's RangeResponse without its key-value pairs.
type RangeResponse struct {
	Revision, Count int64
	More            bool
}

// KeyResponse is the response to a Range of one key or to a TxnRequest.
type KeyResponse struct {
	Revision  int64
	Succeeded bool
	// HasRange is true if the response holds a Range result, of which KeyValue is the pair.
	HasRange bool
	KeyValue KeyValue
}

// Event is one watch event.
type Event struct {
	IsDelete          bool
	Current, Previous KeyValue
}

// WatchResponse is etcd's WatchResponse.
type WatchResponse struct {
	Revision, WatchID, CompactRevision int64
	Created, Canceled                  bool
	CancelReason                       []byte
	Events                             []Event
}

// fieldScanner iterates over the fields of a message. Scanners of nested messages share
// the failed flag of the outermost one.
type fieldScanner struct {
	data    []byte
	failed  *bool
	number  protowire.Number
	integer int64
	bytes   []byte
}

func (s *fieldScanner) scanField() bool {
	if len(s.data) == 0 {
		return false
	}
	number, wireType, size := protowire.ConsumeTag(s.data)
	if size >= 0 {
		s.data, s.number, s.integer, s.bytes = s.data[size:], number, 0, nil
		switch wireType {
		case protowire.VarintType:
			var value uint64
			value, size = protowire.ConsumeVarint(s.data)
			s.integer = int64(value)
		case protowire.BytesType:
			s.bytes, size = protowire.ConsumeBytes(s.data)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, s.data)
		}
	}
	if size < 0 {
		*s.failed = true
		return false
	}
	s.data = s.data[size:]
	return true
}

func (s *fieldScanner) enterMessage() fieldScanner {
	return fieldScanner{data: s.bytes, failed: s.failed}
}

func (s *fieldScanner) getError() error {
	if *s.failed {
		return ErrMalformed
	}
	return nil
}

// findField returns a scanner positioned at the given field, or an empty one.
func findField(s fieldScanner, number protowire.Number) fieldScanner {
	for s.scanField() {
		if s.number == number {
			return s
		}
	}
	return fieldScanner{failed: s.failed}
}

func decodeHeaderRevision(s fieldScanner) int64 { return findField(s, 3).integer }

func decodeKeyValue(s fieldScanner) (pair KeyValue) {
	for s.scanField() {
		switch s.number {
		case 1:
			pair.Key = s.bytes
		case 2:
			pair.CreateRevision = s.integer
		case 3:
			pair.ModRevision = s.integer
		case 4:
			pair.Version = s.integer
		case 5:
			pair.Value = s.bytes
		}
	}
	return pair
}

// Merge decodes a RangeResponse into r and passes each pair to visit.
func (r *RangeResponse) Merge(message []byte, visit func(KeyValue)) error {
	s := fieldScanner{data: message, failed: new(bool)}
	for s.scanField() {
		switch s.number {
		case 1:
			r.Revision = decodeHeaderRevision(s.enterMessage())
		case 2:
			visit(decodeKeyValue(s.enterMessage()))
		case 3:
			r.More = s.integer != 0
		case 4:
			r.Count = s.integer
		}
	}
	return s.getError()
}

// DecodeGet decodes the response to a Range of one key.
func DecodeGet(message []byte) (KeyResponse, error) {
	var header RangeResponse
	response := KeyResponse{HasRange: true}
	err := header.Merge(message, func(pair KeyValue) { response.KeyValue = pair })
	response.Revision = header.Revision
	return response, err
}

// DecodeTxn decodes the response to a TxnRequest.
func DecodeTxn(message []byte) (response KeyResponse, err error) {
	s := fieldScanner{data: message, failed: new(bool)}
	for s.scanField() {
		switch s.number {
		case 1:
			response.Revision = decodeHeaderRevision(s.enterMessage())
		case 2:
			response.Succeeded = s.integer != 0
		case 3:
			if result := findField(s.enterMessage(), 1); result.number == 1 {
				pair := findField(result.enterMessage(), 2)
				response.HasRange, response.KeyValue = true, decodeKeyValue(pair.enterMessage())
			}
		}
	}
	return response, s.getError()
}

// DecodeLeaseID decodes the ID in a LeaseGrantResponse.
func DecodeLeaseID(message []byte) (int64, error) {
	field := findField(fieldScanner{data: message, failed: new(bool)}, 2)
	return field.integer, field.getError()
}

// Decode replaces r with the decoded message, reusing the storage of r.Events.
func (r *WatchResponse) Decode(message []byte) error {
	*r = WatchResponse{Events: r.Events[:0]}
	s := fieldScanner{data: message, failed: new(bool)}
	for s.scanField() {
		switch s.number {
		case 1:
			r.Revision = decodeHeaderRevision(s.enterMessage())
		case 2:
			r.WatchID = s.integer
		case 3:
			r.Created = s.integer != 0
		case 4:
			r.Canceled = s.integer != 0
		case 5:
			r.CompactRevision = s.integer
		case 6:
			r.CancelReason = s.bytes
		case 11:
			r.Events = append(r.Events, decodeEvent(s.enterMessage()))
		}
	}
	return s.getError()
}

func decodeEvent(s fieldScanner) (event Event) {
	for s.scanField() {
		switch s.number {
		case 1:
			event.IsDelete = s.integer == 1
		case 2:
			event.Current = decodeKeyValue(s.enterMessage())
		case 3:
			event.Previous = decodeKeyValue(s.enterMessage())
		}
	}
	return event
}
