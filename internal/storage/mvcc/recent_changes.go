package mvcc

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// recentBatchSize is the number of changes whose lookups in the cache overlap.
const recentBatchSize = 32

// SetHistoryEnabled selects whether the store keeps its latest changes in memory, from which ReadChanges serves
// them without a seek. It changes no result, and is safe on any goroutine.
func (s *Store) SetHistoryEnabled(isEnabled bool) { s.history.SetEnabled(isEnabled) }

// RetainHistory announces a ReadChanges from revision. It changes no result, and is safe on any goroutine.
func (s *Store) RetainHistory(revision domain.Revision) { s.history.RetainChanges(revision) }

// GetHistoryStart returns the lowest After for which ReadChanges reads from memory, if there is one.
func (s *Store) GetHistoryStart() (revision domain.Revision, isFound bool) {
	return s.history.GetStart()
}

// trimHistory must precede the commit of the batch, so that the history has no change that a new view lacks.
func (w *Writer) trimHistory() {
	if s := w.store; (w.isImport || w.clearedSpan != nil) && !failpoint.IsEnabled("history-survives-import") {
		s.history.DiscardChanges(maxRevision)
	} else if w.isStateDirty {
		s.history.DiscardChanges(s.state.compactRevision)
	}
}

// updateHistory must precede updateCache, after which only the history has the replaced versions.
func (w *Writer) updateHistory() {
	s := w.store
	if w.isImport || !s.history.IsEnabled() {
		return
	}
	floor := max(s.state.lastImported, s.state.rootWatermark.Highest, s.state.rootWatermark.Floor)
	for index := range w.pending {
		version := &w.pending[index]
		change := versioncache.Change{Event: domain.Event{Current: version.KeyValue, Previous: version.replaced.HideTombstone()}}
		change.HasPrevious = len(version.replaced.Value) == version.replaced.valueSize
		s.history.AddChange(&change, versioncache.ComputeScopeTags(s.layout.ParseScope(version.Key)), floor)
	}
}

// readRecentChanges is ReadChanges from the history. It returns nil if that does not cover the request. The view of
// reader must be older than the call.
func (s *Store) readRecentChanges(reader *eventReader, request *wire.ChangesRequest, through domain.Revision) (*wire.ChangesReply, error) {
	span := request.Span
	if request.After >= through || request.After < max(s.compaction.Load().findRevision(span.Overlaps), request.CompactRevision)-1 {
		return nil, nil
	}
	// A reader from below the history's start will reach it, and other gateways follow this one.
	s.history.RetainChanges(request.After)
	query := versioncache.ChangeQuery{Span: span, Tags: versioncache.ComputeScopeTags(s.layout.FindSpanScope(span)), After: request.After, Through: through}
	var buffer [recentBatchSize]versioncache.Change
	var keys [recentBatchSize]string
	for remainingBytes := getByteLimit(request.MaxBytes); query.After < through && remainingBytes > 0 && len(reader.events) < maxChangeCount; {
		changes, reached := s.history.ReadChanges(&query, buffer[:])
		if reached == query.After {
			break
		}
		keyCount := 0
		for index := range changes {
			if !changes[index].HasCurrent {
				keys[keyCount], keyCount = changes[index].Current.Key, keyCount+1
			}
		}
		s.cache.TouchKeys(keys[:keyCount])
		for index := range changes {
			if remainingBytes <= 0 {
				reached = changes[index].Current.ModRevision - 1
				break
			}
			size, err := reader.addChange(&changes[index])
			if err != nil {
				return nil, err
			}
			remainingBytes -= size
		}
		query.After = reached
	}
	if query.After == request.After {
		return nil, nil
	}
	return &wire.ChangesReply{Events: reader.events, Through: query.After, HasMore: query.After < through}, reader.loadValues()
}
