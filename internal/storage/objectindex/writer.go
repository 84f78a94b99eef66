package objectindex

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// optionalTerm is the term of a live version. The zero value stands for an absent key.
type optionalTerm struct {
	term   term
	isLive bool
}

// Writer maintains all indexes of a database. Each change is BeginBatch, any calls, FinishBatch, the commit and
// PublishState. After an error the Writer must be reopened.
type Writer struct {
	published atomic.Pointer[State]
	state     State
	// isStateDirty is true if state differs from published, and then shares no Index with it.
	isStateDirty bool
	// minGarbageEnd is at or below the end of every closed entry. It affects only timing.
	minGarbageEnd domain.Revision

	batch *engine.Batch
	// view shows the database without batch. pendingTerms holds the batch's term records, by their keys.
	view         View
	pendingTerms map[string]optionalTerm
	// points is the iterator of readTerm, once opened.
	points *engine.Iterator

	currentViewer, previousViewer payload.Viewer
	key, garbageKey               []byte
}

// OpenWriter loads the state of the indexes in view.
func OpenWriter(view View) (*Writer, error) {
	w := &Writer{pendingTerms: map[string]optionalTerm{}}
	iterator, err := view.OpenIterator(nil, nil)
	if err == nil {
		w.state, err = readState(iterator)
	}
	w.published.Store(new(w.state))
	return w, err
}

// GetState returns the state as of the last PublishState. It is safe on any goroutine.
func (w *Writer) GetState() *State { return w.published.Load() }

// BeginBatch directs the following calls to batch.
func (w *Writer) BeginBatch(batch *engine.Batch, view View) {
	w.batch, w.view, w.points = batch, view, nil
}

// FinishBatch must precede the commit of the batch.
func (w *Writer) FinishBatch() {
	if w.isStateDirty {
		w.batch.Set([]byte{tableState}, codec.Append(nil, &w.state))
	}
	clear(w.pendingTerms)
	w.BeginBatch(nil, nil)
}

// PublishState must follow the commit of the batch.
func (w *Writer) PublishState() {
	if w.isStateDirty {
		w.isStateDirty = false
		w.published.Store(new(w.state))
	}
}

// updateIndex returns an element of state.Indexes for modification.
func (w *Writer) updateIndex(position int) *Index {
	if !w.isStateDirty {
		w.state.Indexes, w.isStateDirty = slices.Clone(w.state.Indexes), true
	}
	return &w.state.Indexes[position]
}

// SetDefinitions starts the indexes that the database lacks, and deletes those that are not in definitions. It does
// nothing unless State.NeedsDefinitions.
func (w *Writer) SetDefinitions(definitions *Definitions) {
	if !w.state.NeedsDefinitions(definitions) {
		return
	}
	indexes := make([]Index, len(definitions.Indexes))
	for position, definition := range definitions.Indexes {
		if known := slices.IndexFunc(w.state.Indexes, func(index Index) bool { return index.Definition == definition }); known >= 0 {
			indexes[position] = w.state.Indexes[known]
		} else {
			w.state.lastID++
			indexes[position] = Index{ID: w.state.lastID, Definition: definition, BackfillCursor: definition.Prefix}
		}
	}
	for _, index := range w.state.Indexes {
		if !slices.Contains(definitions.Indexes, index.Definition) {
			w.batch.DeleteRange(getTableBounds(tableTerms, index.ID))
			w.batch.DeleteRange(getTableBounds(tableEntries, index.ID))
		}
	}
	w.state.clusterID, w.state.catalogVersion = definitions.ClusterID, definitions.CatalogVersion
	w.state.Indexes, w.isStateDirty = indexes, true
}

// RecordChange indexes current, a put or a tombstone that replaces previous as the latest version of its key.
// previous is not live if the key is absent. Its Value may be omitted, which costs a lookup.
func (w *Writer) RecordChange(current, previous *domain.KeyValue) (err error) {
	if current.ModRevision == previous.ModRevision {
		return nil // Only the deadline has changed.
	}
	var currentView, previousView kubeobject.View
	isParsed := false
	for position := range w.state.Indexes {
		index := &w.state.Indexes[position]
		if !strings.HasPrefix(current.Key, index.Definition.Prefix) {
			continue
		}
		if !isParsed {
			currentView, previousView, isParsed = w.currentViewer.ReadView(current.Key, current.Value), w.previousViewer.ReadView(current.Key, previous.Value), true
		}
		var before, after optionalTerm
		switch {
		case !previous.IsLive():
		case !index.hasAlteredValue && isVerified(previous, &previousView) && (index.IsComplete() || failpoint.IsEnabled("backfill-misses-updated-key")):
			before = optionalTerm{index.findTerm(index.ComputeDigest(&previousView)), true}
		default: // The value is omitted or may be damaged, or the backfill may not have reached it.
			if before, err = w.readTerm(index.ID, current.Key); err != nil {
				return err
			}
		}
		if current.IsLive() {
			after = optionalTerm{w.createTerm(position, index.ComputeDigest(&currentView)), true}
		}
		if current.IsLive() && !index.hasAlteredValue && !isIntact(current, &currentView) {
			w.updateIndex(position).hasAlteredValue = true
		}
		if before != after {
			w.closeEntry(index.ID, current.Key, before, current.ModRevision)
			w.setTerm(index.ID, current.Key, after)
		}
	}
	return nil
}

// isVerified reports whether version has a Value that passes its checksum. view is that of the Value.
func isVerified(version *domain.KeyValue, view *kubeobject.View) bool {
	return len(version.Value) > 0 && !payload.LacksChecksum(version.Value) && isIntact(version, view)
}

// isIntact is payload.IsIntact, which a view that is not opaque has already checked.
func isIntact(version *domain.KeyValue, view *kubeobject.View) bool {
	return len(view.APIVersion) > 0 || payload.IsIntact(version.Key, version.Value)
}

// createTerm is Index.findTerm, but adds a new apiVersion to the index at position.
func (w *Writer) createTerm(position int, digest Digest) term {
	if known := w.state.Indexes[position].apiVersions; digest.Presence != kubeobject.Unknown && len(known) < maxAPIVersionCount && !slices.Contains(known, digest.APIVersion) {
		w.updateIndex(position).apiVersions = append(slices.Clip(known), digest.APIVersion)
	}
	return w.state.Indexes[position].findTerm(digest)
}

func (w *Writer) readTerm(id uint32, key string) (result optionalTerm, err error) {
	w.key = appendTermKey(w.key[:0], id, key)
	if pending, isPending := w.pendingTerms[string(w.key)]; isPending {
		return pending, nil
	}
	if w.points == nil {
		if w.points, err = w.view.OpenIterator(nil, nil); err != nil {
			return result, err
		}
	}
	switch record, err := findRecord(w.points, w.key); {
	case record == nil:
		return result, err
	case len(record) != termSize:
		return result, errCorrupt
	default:
		return optionalTerm{term(record), true}, nil
	}
}

// setTerm updates the term record of key, and adds the open entry of a live version.
func (w *Writer) setTerm(id uint32, key string, latest optionalTerm) {
	w.key = appendTermKey(w.key[:0], id, key)
	if w.pendingTerms[string(w.key)] = latest; !latest.isLive {
		w.batch.Delete(w.key)
		return
	}
	w.batch.Set(w.key, latest.term[:])
	w.key = appendEntryKey(w.key[:0], id, latest.term, key, openEnd)
	w.batch.Set(w.key)
}

// closeEntry replaces the open entry of a live version with one that ends at end.
func (w *Writer) closeEntry(id uint32, key string, replaced optionalTerm, end domain.Revision) {
	if !replaced.isLive {
		return
	}
	w.key = appendEntryKey(w.key[:0], id, replaced.term, key, openEnd)
	if w.batch.Delete(w.key); failpoint.IsEnabled("index-forgets-replaced-term") {
		return
	}
	w.key = appendRevision(w.key[:len(w.key)-revisionSize], end)
	w.batch.Set(w.key)
	w.garbageKey = append(appendGarbagePrefix(w.garbageKey[:0], end), w.key...)
	w.batch.Set(w.garbageKey)
	w.minGarbageEnd = min(w.minGarbageEnd, end)
}
