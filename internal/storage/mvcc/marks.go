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

// markLifetime is how long the mark of an empty namespace stays separate from its type's floor.
const markLifetime = 24 * time.Hour

// maxRaisedMarkBytes bounds Store.raisedMarks, where a mark takes about markOverheadBytes besides its prefix.
const maxRaisedMarkBytes, markOverheadBytes = 4 << 20, 200

// Mark bounds the discarded changes of a scope.
type Mark struct {
	// Prefix is that of a type or a namespace, or empty for the whole key space.
	Prefix string
	// Highest is at or above every discarded change in the scope.
	Highest domain.Revision
	// Floor of a type replaces the marks that its namespaces lack. Floor of the whole key space
	// expires every watch from below it, which is what a restore needs.
	Floor domain.Revision
	// updateTime is the shard's elapsed time at the last update, or zero if not yet known.
	updateTime time.Duration
	// untypedBounds of the whole key space are zero, or each above every discarded change in a group of keys without a type.
	untypedBounds [untypedGroupCount]domain.Revision
}

// Code implements codec.Coder.
func (m *Mark) Code(c *codec.Codec) {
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

func appendMarkKey(buffer []byte, prefix string) []byte {
	return appendPrefix(buffer, tableMarks, prefix)
}

// markTable reads marks through one iterator and buffers a Writer's updates.
type markTable struct {
	view *view
	// iterator is nil until a mark is read.
	iterator *engine.Iterator
	updates  map[string]*Mark
	key      []byte
}

func (v *view) openMarks() *markTable { return &markTable{view: v, updates: map[string]*Mark{}} }

// findMark returns the mark of prefix, or nil.
func (t *markTable) findMark(prefix string) (*Mark, error) {
	if mark := t.updates[prefix]; mark != nil {
		return mark, nil
	}
	if t.iterator == nil {
		iterator, err := t.view.openIterator(newTableRange(tableMarks))
		if err != nil {
			return nil, err
		}
		t.iterator = iterator
	}
	t.key = appendMarkKey(t.key[:0], prefix)
	if !t.iterator.SeekGE(t.key) || string(t.iterator.Key()) != string(t.key) {
		return nil, t.iterator.Error()
	}
	mark := &Mark{}
	return mark, codec.Decode(t.iterator.Value(), mark)
}

// updateMark returns the mark of prefix for modification. A new mark starts at seed.
func (t *markTable) updateMark(prefix string, seed domain.Revision) (*Mark, error) {
	mark, err := t.findMark(prefix)
	if mark == nil {
		mark = &Mark{Prefix: strings.Clone(prefix), Highest: seed}
	}
	t.updates[mark.Prefix] = mark
	return mark, err
}

// markWriter is the part of a Writer that changes the marks.
type markWriter struct {
	*storeChange
	tracksUntypedKeys bool
}

func (w markWriter) writeMark(mark *Mark) {
	w.key, w.value = appendMarkKey(w.key[:0], mark.Prefix), codec.Append(w.value[:0], mark)
	w.batch.Set(w.key, w.value)
}

func (w markWriter) writeMarks(marks *markTable) {
	for prefix, mark := range marks.updates {
		w.writeMark(mark)
		delete(w.store.raisedMarks, prefix)
	}
}

func (w markWriter) deleteMark(prefix string) {
	w.batch.Delete(appendMarkKey(nil, prefix))
	delete(w.store.raisedMarks, prefix)
}

// findDiscarded returns a revision at or above every discarded change in scope.
func (v *view) findDiscarded(stored *state, scope keyspace.Scope) (domain.Revision, error) {
	if scope.Type == "" {
		return stored.rootMark.Highest, nil
	}
	marks := v.openMarks()
	if mark, err := marks.findMark(getNarrowestPrefix(scope)); err != nil {
		return 0, err
	} else if mark != nil {
		return mark.Highest, nil
	}
	typeMark, err := marks.findMark(scope.Type)
	if typeMark == nil {
		return 0, err
	}
	return typeMark.Floor, err
}

// raiseMarks records the highest discarded revision of each type or namespace prefix. The result does
// not depend on their order. No stored mark or floor is above bound.
func (w markWriter) raiseMarks(highest map[string]domain.Revision, bound domain.Revision, elapsed time.Duration) error {
	marks := w.view.openMarks()
	if len(w.store.raisedMarks)*(w.store.maxRaisedPrefixBytes+markOverheadBytes) > maxRaisedMarkBytes || w.store.raisedMarks == nil {
		w.store.raisedMarks, w.store.maxRaisedPrefixBytes = map[string]*Mark{}, 0
	}
	marks.updates = w.store.raisedMarks
	raisedTypes := map[*Mark]bool{}
	for prefix, revision := range highest {
		w.store.maxRaisedPrefixBytes = max(w.store.maxRaisedPrefixBytes, len(prefix))
		scope := w.store.layout.ParseScope(prefix)
		typeMark, err := marks.updateMark(scope.Type, 0)
		if err != nil {
			return err
		}
		typeMark.Highest, raisedTypes[typeMark] = max(typeMark.Highest, revision), true
		if scope.Namespace == "" {
			continue
		}
		// Only an import leaves a mark above a change that is discarded later, so a mark is rarely read.
		mark := &w.mark
		if revision >= bound {
			*mark = Mark{Prefix: prefix}
			delete(marks.updates, prefix)
		} else if mark, err = marks.updateMark(prefix, typeMark.Floor); err != nil {
			return err
		}
		mark.Highest, mark.updateTime = max(mark.Highest, revision), elapsed
		w.writeMark(mark)
	}
	for mark := range raisedTypes {
		w.writeMark(mark)
	}
	return nil
}

// visitMarks calls visit on the marks whose prefix is in prefixes, until it returns false.
func (v *view) visitMarks(prefixes keyspace.Span, visit func(*Mark) (bool, error)) error {
	if prefixes.IsEmpty() {
		return nil
	}
	return v.visitRecords(newSpanRange(tableMarks, prefixes), func(_, value []byte) (bool, error) {
		mark := &Mark{}
		if err := codec.Decode(value, mark); err != nil {
			return false, err
		}
		return visit(mark)
	})
}

// findRevisionAboveMarks returns the lowest compaction revision that explains marks.
func findRevisionAboveMarks(marks []Mark) (revision domain.Revision) {
	for _, mark := range marks {
		if highest := max(mark.Highest, mark.Floor); highest > 0 {
			revision = max(revision, highest+1)
		}
	}
	return revision
}

// importMarks merges the marks that another store exported for span.
func (w markWriter) importMarks(span keyspace.Span, imported []Mark) error {
	marks := w.view.openMarks()
	for _, source := range imported {
		current, highest := w.updateState(), max(source.Highest, source.Floor)
		if source.hasUntypedBounds() {
			current.rootMark.startUntypedBounds()
		}
		current.rootMark.Highest = max(current.rootMark.Highest, highest)
		scope := w.store.layout.ParseScope(source.Prefix)
		if scope.Type == "" {
			current.rootMark.Floor = max(current.rootMark.Floor, source.Floor)
			current.rootMark.raiseUntypedBounds(w.store.layout, span, &source)
			continue
		}
		mark, err := marks.updateMark(scope.Type, 0)
		if err != nil {
			return err
		}
		mark.Highest = max(mark.Highest, highest)
		if scope.Namespace == "" {
			mark.Floor = max(mark.Floor, source.Floor)
			err = w.raiseToFloor(marks, span.Intersect(keyspace.NewPrefixSpan(scope.Type)), source.Floor)
		} else {
			// The local floor describes no key of a namespace that is imported whole.
			seed := mark.Floor
			if span.ContainsSpan(keyspace.NewPrefixSpan(scope.Namespace)) {
				seed = 0
			}
			mark, err = marks.updateMark(scope.Namespace, seed)
			mark.Highest = max(mark.Highest, highest)
		}
		if err != nil {
			return err
		}
	}
	w.writeMarks(marks)
	return nil
}

// raiseToFloor raises the stored marks of the namespaces that overlap span, which is within one
// type: the source may have folded its marks of the same namespaces into floor.
func (w markWriter) raiseToFloor(marks *markTable, span keyspace.Span, floor domain.Revision) error {
	if floor == 0 || span.IsEmpty() {
		return nil
	}
	span.Start = cmp.Or(w.store.layout.ParseScope(span.Start).Namespace, span.Start)
	return w.view.visitMarks(span, func(stored *Mark) (bool, error) {
		mark, err := marks.updateMark(stored.Prefix, 0)
		mark.Highest = max(mark.Highest, floor)
		return true, err
	})
}

// foldMarks examines the next limit marks, in a cycle, and folds those of namespaces that have
// been empty for markLifetime into their type's floor.
func (w markWriter) foldMarks(limit int, elapsed time.Duration) error {
	marks := w.view.openMarks()
	versions, err := w.view.openVersions(newTableRange(tableVersions))
	if err != nil {
		return err
	}
	current := w.updateState()
	prefixes := keyspace.Span{Start: current.foldCursor}
	current.foldCursor = ""
	err = w.view.visitMarks(prefixes, func(mark *Mark) (bool, error) {
		if limit--; limit < 0 {
			current.foldCursor = mark.Prefix
			return false, nil
		}
		scope := w.store.layout.ParseScope(mark.Prefix)
		if scope.Namespace == "" || (mark.updateTime != 0 && elapsed-mark.updateTime < markLifetime) {
			return true, nil
		}
		keys := newSpanRange(tableVersions, keyspace.NewPrefixSpan(mark.Prefix))
		versions.SetBounds(keys.lower, keys.upper)
		if mark.updateTime == 0 || versions.First() {
			mark.updateTime = elapsed
			marks.updates[mark.Prefix] = mark
			return true, nil
		}
		typeMark, err := marks.updateMark(scope.Type, 0)
		typeMark.Floor = max(typeMark.Floor, mark.Highest)
		w.deleteMark(mark.Prefix)
		return true, err
	})
	w.writeMarks(marks)
	return err
}

// clearMarks deletes the marks of the scopes that span contains entirely.
func (w markWriter) clearMarks(span keyspace.Span) error {
	return w.view.visitMarks(span, func(mark *Mark) (bool, error) {
		if span.ContainsSpan(keyspace.NewPrefixSpan(mark.Prefix)) {
			w.deleteMark(mark.Prefix)
		}
		return true, nil
	})
}
