// Package keyspace defines key spans, the routing table and the layout of Kubernetes keys.
// Keys are compared bytewise. Every value in this package is immutable and safe to share.
package keyspace

import "fmt"

// MaxKeyBytes is the size limit of a key.
const MaxKeyBytes = 4096

// Span is the half-open key range [Start, End). An empty End means no upper bound, so the zero
// Span is the whole key space.
type Span struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

// NewKeySpan returns the span that contains only key.
func NewKeySpan(key string) Span { return Span{Start: key, End: key + "\x00"} }

// NewPrefixSpan returns the span of all keys that start with prefix.
func NewPrefixSpan(prefix string) Span {
	end := []byte(prefix)
	for index := len(end) - 1; index >= 0; index-- {
		if end[index] != 0xff {
			end[index]++
			return Span{Start: prefix, End: string(end[:index+1])}
		}
	}
	return Span{Start: prefix}
}

// IsEmpty reports whether the span contains no key.
func (s Span) IsEmpty() bool { return s.End != "" && s.Start >= s.End }

// IsSingleKey reports whether the span contains exactly one key, Start.
func (s Span) IsSingleKey() bool {
	length := len(s.Start)
	return len(s.End) == length+1 && s.End[length] == 0 && s.End[:length] == s.Start
}

// ContainsKey reports whether key is in the span.
func (s Span) ContainsKey(key string) bool { return key >= s.Start && (s.End == "" || key < s.End) }

// IsDividedAt reports whether the span has keys on both sides of boundary.
func (s Span) IsDividedAt(boundary string) bool {
	return boundary != s.Start && s.ContainsKey(boundary)
}

// ContainsSpan reports whether every key of other is in the span.
func (s Span) ContainsSpan(other Span) bool {
	return other.Start >= s.Start && (s.End == "" || (other.End != "" && other.End <= s.End))
}

// Intersect returns the keys common to both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	result := Span{Start: max(s.Start, other.Start), End: s.End}
	if s.End == "" || (other.End != "" && other.End < s.End) {
		result.End = other.End
	}
	return result
}

// Extend returns the smallest span that contains both spans.
func (s Span) Extend(other Span) Span {
	if s.End == "" || other.End == "" {
		return Span{Start: min(s.Start, other.Start)}
	}
	return Span{Start: min(s.Start, other.Start), End: max(s.End, other.End)}
}

// Overlaps reports whether the spans have a key in common.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// Subtract returns the zero, one or two non-empty parts of the span that are outside other.
func (s Span) Subtract(other Span) []Span {
	if !s.Overlaps(other) {
		return []Span{s}
	}
	var parts []Span
	if s.Start < other.Start {
		parts = append(parts, Span{Start: s.Start, End: other.Start})
	}
	if other.End != "" && s.ContainsKey(other.End) {
		parts = append(parts, Span{Start: other.End, End: s.End})
	}
	return parts
}

// String quotes both bounds, so that control characters in keys stay text.
func (s Span) String() string { return fmt.Sprintf("[%q, %q)", s.Start, s.End) }
