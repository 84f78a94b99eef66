package mvcc

import (
	"cmp"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// watermarkLifetime is how long the watermark of an empty namespace stays separate from its type's floor.
const watermarkLifetime = 24 * time.Hour

// maxRaisedWatermarkBytes bounds Store.raisedWatermarks, where a watermark takes about watermarkOverheadBytes besides its prefix.
const maxRaisedWatermarkBytes, watermarkOverheadBytes = 4 << 20, 200

// DiscardWatermark bounds the discarded changes of a scope.
type DiscardWatermark struct {
	// Prefix is that of a type or a namespace, or empty for the whole key space.
	Prefix string
	// Highest is at or above every discarded change in the scope.
	Highest domain.Revision
	// Floor of a type replaces the watermarks that its namespaces lack. Floor of the whole key space
	// expires every watch from below it, which is what a restore needs.
	Floor domain.Revision
	// updateTime is the shard's elapsed time at the last update, or zero if not yet known.
	updateTime time.Duration
	// untypedBounds of the whole key space are zero, or each above every discarded change in a group of keys without a type.
	untypedBounds [untypedGroupCount]domain.Revision
}

// Code implements codec.Coder.
func (m *DiscardWatermark) Code(c *codec.Codec) {
	c.CodeString(&m.Prefix)
	codec.CodeInt(c, &m.Highest)
	codec.CodeInt(c, &m.Floor)
	codec.CodeInt(c, &m.updateTime)
	if c.RequireVersion(codec.Version5, m.hasUntypedBounds()) {
		for group := range m.untypedBounds {
			codec.CodeInt(c, &m.untypedBounds[group])
		}
	}
}

func getNarrowestPrefix(scope keyspace.Scope) string { return cmp.Or(scope.Namespace, scope.Type) }

func appendWatermarkKey(buffer []byte, prefix string) []byte {
	return appendPrefix(buffer, tableWatermarks, prefix)
}

// watermarkTable reads watermarks through one iterator and buffers a Writer's updates.
type watermarkTable struct {
	view *view
	// iterator is nil until a watermark is read.
	iterator *engine.Iterator
	updates  map[string]*DiscardWatermark
	key      []byte
}

func (v *view) openWatermarks() *watermarkTable {
	return &watermarkTable{view: v, updates: map[string]*DiscardWatermark{}}
}

// findWatermark returns the watermark of prefix, or nil.
func (t *watermarkTable) findWatermark(prefix string) (*DiscardWatermark, error) {
	if watermark := t.updates[prefix]; watermark != nil {
		return watermark, nil
	}
	if t.iterator == nil {
		iterator, err := t.view.openIterator(newTableRange(tableWatermarks))
		if err != nil {
			return nil, err
		}
		t.iterator = iterator
	}
	t.key = appendWatermarkKey(t.key[:0], prefix)
	if !t.iterator.SeekGE(t.key) || string(t.iterator.Key()) != string(t.key) {
		return nil, t.iterator.Error()
	}
	watermark := &DiscardWatermark{}
	return watermark, codec.Decode(t.iterator.Value(), watermark)
}

// updateWatermark returns the watermark of prefix for modification. A new watermark starts at seed.
func (t *watermarkTable) updateWatermark(prefix string, seed domain.Revision) (*DiscardWatermark, error) {
	watermark, err := t.findWatermark(prefix)
	if watermark == nil {
		watermark = &DiscardWatermark{Prefix: strings.Clone(prefix), Highest: seed}
	}
	t.updates[watermark.Prefix] = watermark
	return watermark, err
}

// watermarkWriter is the part of a Writer that changes the watermarks.
type watermarkWriter struct {
	*storeChange
	tracksUntypedKeys bool
}

func (w watermarkWriter) writeWatermark(watermark *DiscardWatermark) {
	w.key, w.value = appendWatermarkKey(w.key[:0], watermark.Prefix), codec.Append(w.value[:0], watermark)
	w.batch.Set(w.key, w.value)
}

func (w watermarkWriter) writeWatermarks(watermarks *watermarkTable) {
	for prefix, watermark := range watermarks.updates {
		w.writeWatermark(watermark)
		delete(w.store.raisedWatermarks, prefix)
	}
}

func (w watermarkWriter) deleteWatermark(prefix string) {
	w.batch.Delete(appendWatermarkKey(nil, prefix))
	delete(w.store.raisedWatermarks, prefix)
}

// findDiscarded returns a revision at or above every discarded change in scope.
func (v *view) findDiscarded(stored *state, scope keyspace.Scope) (domain.Revision, error) {
	if scope.Type == "" {
		return stored.rootWatermark.Highest, nil
	}
	watermarks := v.openWatermarks()
	if watermark, err := watermarks.findWatermark(getNarrowestPrefix(scope)); err != nil {
		return 0, err
	} else if watermark != nil {
		return watermark.Highest, nil
	}
	typeWatermark, err := watermarks.findWatermark(scope.Type)
	if typeWatermark == nil {
		return 0, err
	}
	return typeWatermark.Floor, err
}

// raiseWatermarks records the highest discarded revision of each type or namespace prefix. The result does
// not depend on their order. No stored watermark or floor is above bound.
func (w watermarkWriter) raiseWatermarks(highest map[string]domain.Revision, bound domain.Revision, elapsed time.Duration) error {
	watermarks := w.view.openWatermarks()
	if len(w.store.raisedWatermarks)*(w.store.maxRaisedPrefixBytes+watermarkOverheadBytes) > maxRaisedWatermarkBytes || w.store.raisedWatermarks == nil {
		w.store.raisedWatermarks, w.store.maxRaisedPrefixBytes = map[string]*DiscardWatermark{}, 0
	}
	watermarks.updates = w.store.raisedWatermarks
	raisedTypes := map[*DiscardWatermark]bool{}
	for prefix, revision := range highest {
		w.store.maxRaisedPrefixBytes = max(w.store.maxRaisedPrefixBytes, len(prefix))
		scope := w.store.layout.ParseScope(prefix)
		typeWatermark, err := watermarks.updateWatermark(scope.Type, 0)
		if err != nil {
			return err
		}
		typeWatermark.Highest, raisedTypes[typeWatermark] = max(typeWatermark.Highest, revision), true
		if scope.Namespace == "" {
			continue
		}
		// Only an import leaves a watermark above a change that is discarded later, so a watermark is rarely read.
		watermark := &w.watermark
		if revision >= bound {
			*watermark = DiscardWatermark{Prefix: prefix}
			delete(watermarks.updates, prefix)
		} else if watermark, err = watermarks.updateWatermark(prefix, typeWatermark.Floor); err != nil {
			return err
		}
		watermark.Highest, watermark.updateTime = max(watermark.Highest, revision), elapsed
		w.writeWatermark(watermark)
	}
	for watermark := range raisedTypes {
		w.writeWatermark(watermark)
	}
	return nil
}

// visitWatermarks calls visit on the watermarks whose prefix is in prefixes, until it returns false.
func (v *view) visitWatermarks(prefixes keyspace.Span, visit func(*DiscardWatermark) (bool, error)) error {
	if prefixes.IsEmpty() {
		return nil
	}
	return v.visitRecords(newSpanRange(tableWatermarks, prefixes), func(_, value []byte) (bool, error) {
		watermark := &DiscardWatermark{}
		if err := codec.Decode(value, watermark); err != nil {
			return false, err
		}
		return visit(watermark)
	})
}

// findRevisionAboveWatermarks returns the lowest compaction revision that explains watermarks.
func findRevisionAboveWatermarks(watermarks []DiscardWatermark) (revision domain.Revision) {
	for _, watermark := range watermarks {
		if highest := max(watermark.Highest, watermark.Floor); highest > 0 {
			revision = max(revision, highest+1)
		}
	}
	return revision
}

// importWatermarks merges the watermarks that another store exported for span.
func (w watermarkWriter) importWatermarks(span keyspace.Span, imported []DiscardWatermark) error {
	watermarks := w.view.openWatermarks()
	for _, source := range imported {
		current, highest := w.updateState(), max(source.Highest, source.Floor)
		if source.hasUntypedBounds() {
			current.rootWatermark.startUntypedBounds()
		}
		current.rootWatermark.Highest = max(current.rootWatermark.Highest, highest)
		scope := w.store.layout.ParseScope(source.Prefix)
		if scope.Type == "" {
			current.rootWatermark.Floor = max(current.rootWatermark.Floor, source.Floor)
			current.rootWatermark.raiseUntypedBounds(w.store.layout, span, &source)
			continue
		}
		watermark, err := watermarks.updateWatermark(scope.Type, 0)
		if err != nil {
			return err
		}
		watermark.Highest = max(watermark.Highest, highest)
		if scope.Namespace == "" {
			watermark.Floor = max(watermark.Floor, source.Floor)
			err = w.raiseToFloor(watermarks, span.Intersect(keyspace.NewPrefixSpan(scope.Type)), source.Floor)
		} else {
			// The local floor describes no key of a namespace that is imported whole.
			seed := watermark.Floor
			if span.ContainsSpan(keyspace.NewPrefixSpan(scope.Namespace)) {
				seed = 0
			}
			watermark, err = watermarks.updateWatermark(scope.Namespace, seed)
			watermark.Highest = max(watermark.Highest, highest)
		}
		if err != nil {
			return err
		}
	}
	w.writeWatermarks(watermarks)
	return nil
}

// raiseToFloor raises the stored watermarks of the namespaces that overlap span, which is within one
// type: the source may have folded its watermarks of the same namespaces into floor.
func (w watermarkWriter) raiseToFloor(watermarks *watermarkTable, span keyspace.Span, floor domain.Revision) error {
	if floor == 0 || span.IsEmpty() {
		return nil
	}
	span.Start = cmp.Or(w.store.layout.ParseScope(span.Start).Namespace, span.Start)
	return w.view.visitWatermarks(span, func(stored *DiscardWatermark) (bool, error) {
		watermark, err := watermarks.updateWatermark(stored.Prefix, 0)
		watermark.Highest = max(watermark.Highest, floor)
		return true, err
	})
}

// foldWatermarks examines the next limit watermarks, in a cycle, and folds those of namespaces that have
// been empty for watermarkLifetime into their type's floor.
func (w watermarkWriter) foldWatermarks(limit int, elapsed time.Duration) error {
	watermarks := w.view.openWatermarks()
	versions, err := w.view.openVersions(newTableRange(tableVersions))
	if err != nil {
		return err
	}
	current := w.updateState()
	prefixes := keyspace.Span{Start: current.foldCursor}
	current.foldCursor = ""
	err = w.view.visitWatermarks(prefixes, func(watermark *DiscardWatermark) (bool, error) {
		if limit--; limit < 0 {
			current.foldCursor = watermark.Prefix
			return false, nil
		}
		scope := w.store.layout.ParseScope(watermark.Prefix)
		if scope.Namespace == "" || (watermark.updateTime != 0 && elapsed-watermark.updateTime < watermarkLifetime) {
			return true, nil
		}
		keys := newSpanRange(tableVersions, keyspace.NewPrefixSpan(watermark.Prefix))
		versions.SetBounds(keys.lower, keys.upper)
		if watermark.updateTime == 0 || versions.First() {
			watermark.updateTime = elapsed
			watermarks.updates[watermark.Prefix] = watermark
			return true, nil
		}
		typeWatermark, err := watermarks.updateWatermark(scope.Type, 0)
		typeWatermark.Floor = max(typeWatermark.Floor, watermark.Highest)
		w.deleteWatermark(watermark.Prefix)
		return true, err
	})
	w.writeWatermarks(watermarks)
	return err
}

// clearWatermarks deletes the watermarks of the scopes that span contains entirely.
func (w watermarkWriter) clearWatermarks(span keyspace.Span) error {
	return w.view.visitWatermarks(span, func(watermark *DiscardWatermark) (bool, error) {
		if span.ContainsSpan(keyspace.NewPrefixSpan(watermark.Prefix)) {
			w.deleteWatermark(watermark.Prefix)
		}
		return true, nil
	})
}
