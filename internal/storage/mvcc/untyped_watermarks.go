package mvcc

import (
	"cmp"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The keys without a type form two groups, because API servers keep changing one outside the layout's prefix.
const (
	untypedInsidePrefix = iota
	untypedOutsidePrefix
	untypedGroupCount
)

// findUntypedGroups reports for each group whether span may contain one of its keys.
func findUntypedGroups(layout keyspace.Layout, span keyspace.Span) (isOverlapping [untypedGroupCount]bool) {
	if layout.FindSpanScope(span).Type == "" {
		inside := keyspace.NewPrefixSpan(layout.Prefix + "/")
		isOverlapping[untypedInsidePrefix], isOverlapping[untypedOutsidePrefix] = inside.Overlaps(span), !inside.ContainsSpan(span)
	}
	return isOverlapping
}

func (m *DiscardWatermark) hasUntypedBounds() bool {
	return m.untypedBounds != [untypedGroupCount]domain.Revision{}
}

// getHighestUntyped returns a revision at or above every discarded change of a group. m is a root watermark.
func (m *DiscardWatermark) getHighestUntyped(group int) domain.Revision {
	if !m.hasUntypedBounds() {
		return m.Highest
	}
	return m.untypedBounds[group] - 1
}

// raiseUntypedBounds applies the root watermark source to the keys of span, if m has such bounds.
func (m *DiscardWatermark) raiseUntypedBounds(layout keyspace.Layout, span keyspace.Span, source *DiscardWatermark) {
	for group, isOverlapping := range findUntypedGroups(layout, span) {
		if isOverlapping && m.hasUntypedBounds() {
			m.untypedBounds[group] = max(m.untypedBounds[group], source.getHighestUntyped(group)+1)
		}
	}
}

// startUntypedBounds assumes that any change discarded so far had no type.
func (m *DiscardWatermark) startUntypedBounds() {
	if !m.hasUntypedBounds() {
		m.untypedBounds = [...]domain.Revision{m.Highest + 1, m.Highest + 1}
	}
}

// TrackUntypedKeys makes the Writer's Discard, and all later ones, record the keys without a type separately. A watch of
// several types then no longer depends on other types.
func (w *Writer) TrackUntypedKeys() { w.watermarks.tracksUntypedKeys = true }

// findDiscardedInSpan returns a revision at or above every discarded change in span.
func (v *view) findDiscardedInSpan(stored *state, layout keyspace.Layout, span keyspace.Span) (highest domain.Revision, err error) {
	if scope := layout.FindSpanScope(span); scope.Type != "" || !stored.rootWatermark.hasUntypedBounds() {
		return v.findDiscarded(stored, scope)
	}
	for group, isOverlapping := range findUntypedGroups(layout, span) {
		if isOverlapping {
			highest = max(highest, stored.rootWatermark.getHighestUntyped(group))
		}
	}
	watermarks, err := v.openIterator(newTableRange(tableWatermarks))
	if err != nil {
		return 0, err
	}
	// The watermark of a type precedes and covers those of its namespaces.
	for start := cmp.Or(layout.ParseScope(span.Start).Type, span.Start); watermarks.SeekGE(appendWatermarkKey(nil, start)); {
		var watermark DiscardWatermark
		if err := codec.Decode(watermarks.Value(), &watermark); err != nil {
			return 0, err
		}
		keys := keyspace.NewPrefixSpan(watermark.Prefix)
		if !keys.Overlaps(span) {
			break
		}
		highest, start = max(highest, watermark.Highest), keys.End
	}
	return highest, watermarks.Error()
}
