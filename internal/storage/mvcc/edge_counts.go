package mvcc

import (
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	maxEdgeCountBytes = 128 << 10
	// edgeCountOverhead is the memory of one count besides the bounds of its span.
	edgeCountOverhead = 96
)

// edgeCounts remembers the counts that needed a scan of part of a block. Each API server polls the count of each type,
// and each page of a list counts to the same end. It is safe for concurrent use.
//
// An import or a Clear changes counts without a delta, so the Writer then replaces the store's edgeCounts. A reader must
// load that before it opens its view.
type edgeCounts struct {
	mutex     sync.Mutex
	counts    map[keyspace.Span]edgeCount
	byteCount int
}

type edgeCount struct {
	revision domain.Revision
	count    int64
}

func (e *edgeCounts) findCount(span keyspace.Span) (known edgeCount, isFound bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	known, isFound = e.counts[span]
	return known, isFound
}

func (e *edgeCounts) setCount(span keyspace.Span, known edgeCount) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	size := edgeCountOverhead + len(span.Start) + len(span.End)
	if _, isFound := e.counts[span]; !isFound {
		e.byteCount += size
	}
	if e.counts == nil || e.byteCount > maxEdgeCountBytes {
		e.counts, e.byteCount = map[keyspace.Span]edgeCount{}, size
	}
	if size <= maxEdgeCountBytes {
		e.counts[span] = known
	}
}

// countEdge is v.countStoredKeys, unless no key near span has been created or deleted since a count in edges.
func (s *Store) countEdge(v *view, edges *edgeCounts, span keyspace.Span, revision domain.Revision) (int64, error) {
	// The summaries lack the deltas below the compaction revision, so that is read last.
	if known, isFound := edges.findCount(span); isFound {
		if older := min(known.revision, revision); s.summaries.findLastChange(span) <= older && s.GetCompactRevision() <= older {
			return known.count, nil
		}
	}
	count, err := v.countStoredKeys(span, revision)
	// A count at MaxRevision is that of the latest state, which later writes change.
	if err == nil && revision < cluster.MaxRevision {
		edges.setCount(span, edgeCount{revision, count})
	}
	return count, err
}
