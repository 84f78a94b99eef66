package keyspace

import "encoding/json"

// BinarySpan is a Span whose JSON encoding preserves bounds that are not valid UTF-8.
type BinarySpan struct{ Span }

// MarshalJSON implements json.Marshaler.
func (s BinarySpan) MarshalJSON() ([]byte, error) {
	return json.Marshal([2][]byte{[]byte(s.Start), []byte(s.End)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *BinarySpan) UnmarshalJSON(data []byte) error {
	var bounds [2][]byte
	err := json.Unmarshal(data, &bounds)
	s.Start, s.End = string(bounds[0]), string(bounds[1])
	return err
}
