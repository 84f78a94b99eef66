package keyspace

// SubtractSpans returns the parts of spans that are in none of removed.
func SubtractSpans(spans, removed []Span) []Span {
	for _, other := range removed {
		var remaining []Span
		for _, span := range spans {
			remaining = append(remaining, span.Subtract(other)...)
		}
		spans = remaining
	}
	return spans
}

// IntersectSpans returns the parts of spans that are in any of others.
func IntersectSpans(spans, others []Span) []Span {
	return SubtractSpans(spans, SubtractSpans(spans, others))
}
