package mvcc

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// recentChangeCount is the number of the latest changes by which a load orders the blocks.
	recentChangeCount = 16384
	// A block is busy if it has more than busyFactor times the average of those changes per key.
	busyFactor = 2
)

// ErrAlteredCache is the result of a step of TakeCacheStep. It is no damage of the database.
var ErrAlteredCache = errors.New("an entry of the cache does not match its checksum; check the machine's memory")

// cacheLoad is the progress of the scan that makes a store's cacheTable complete. A scan costs a row less than a
// tenth of what a point read does.
type cacheLoad struct {
	mutex sync.Mutex
	// pending has the spans that no step has begun, the next one last.
	pending      []keyspace.Span
	runningCount int
	hasFailed    bool
	// isWarm is true once the table has been complete.
	isWarm bool
}

// IsWarm reports whether the cache has been loaded since Open. It does no I/O.
func (s *Store) IsWarm() bool {
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	return s.load.isWarm
}

// HasPendingLoad reports whether the next step of TakeCacheStep continues a load. No other step is urgent.
func (s *Store) HasPendingLoad() bool {
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	return len(s.load.pending) > 0
}

// TakeCacheStep returns the next step of the cache's maintenance, or nil if there is none now. It does no I/O. The
// caller must run the step, which takes some milliseconds, on any goroutine. Steps may run in parallel. They load the
// cache after Open, and free the memory of cleared spans. They change no result.
func (s *Store) TakeCacheStep() func() error {
	l := &s.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var run func() ([]keyspace.Span, error)
	switch last := len(l.pending) - 1; {
	case last >= 0:
		span := l.pending[last]
		l.pending, run = l.pending[:last], func() ([]keyspace.Span, error) { return s.loadSpan(span) }
	case l.runningCount > 0 || l.hasFailed:
		return nil
	case s.cache.containsTable(func(t *cacheTable) bool { return t.hasAlteredEntry }):
		run = func() ([]keyspace.Span, error) { return nil, ErrAlteredCache }
	case s.cache.containsTable((*cacheTable).needsLoad):
		run = s.planLoad
	case s.cache.containsTable(func(t *cacheTable) bool { return len(t.clearedSpans) > 0 }):
		run = s.sweepCache
	default:
		return nil
	}
	l.runningCount++
	return func() error {
		remaining, err := run()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pending, l.runningCount, l.hasFailed = append(l.pending, remaining...), l.runningCount-1, l.hasFailed || err != nil
		if len(l.pending) == 0 && l.runningCount == 0 && !l.hasFailed {
			s.finishLoad()
		}
		return err
	}
}

func (s *Store) finishLoad() {
	s.db.SetBulkReads(false)
	s.cache.updateTables(func(t *cacheTable) { t.isComplete = !t.isClosed })
	s.load.isWarm = true
}

func (t *cacheTable) needsLoad() bool {
	return !t.isClosed && (!t.isComplete || t.omitted.isSaturated())
}

// sweepCache takes one slab of each table. It holds some table's mutex throughout, so lookups hardly advance meanwhile.
func (s *Store) sweepCache() ([]keyspace.Span, error) {
	for _, table := range s.cache.tables {
		table.sweepSlab()
	}
	return nil, nil
}

// planLoad divides the key space into its blocks. The busy ones are loaded first, and the others in key order.
func (s *Store) planLoad() (spans []keyspace.Span, err error) {
	type plannedBlock struct {
		span                  keyspace.Span
		keyCount, changeCount int64
	}
	var blocks []plannedBlock
	var keyCount, changeCount int64
	s.summaries.visitBlocks(func(span keyspace.Span, liveCount int64) {
		blocks, keyCount = append(blocks, plannedBlock{span: span, keyCount: liveCount + 1}), keyCount+liveCount
	})
	// This must precede the views of all steps.
	s.cache.updateTables(func(t *cacheTable) {
		t.isComplete, t.omitted = false, omittedKeys{expectedCount: int(keyCount) / len(s.cache.tables)}
	})
	err = s.visitRecentKeys(func(key []byte) {
		blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].span.Start > string(key) })-1].changeCount++
		changeCount++
	})
	var quietSpans []keyspace.Span
	for _, b := range blocks {
		if b.changeCount*keyCount > busyFactor*changeCount*b.keyCount {
			spans = append(spans, b.span)
		} else {
			quietSpans = append(quietSpans, b.span)
		}
	}
	spans = append(spans, quietSpans...)
	slices.Reverse(spans)
	return spans, err
}

// visitRecentKeys calls visit with the keys of about the last recentChangeCount appended changes.
func (s *Store) visitRecentKeys(visit func(key []byte)) (err error) {
	v := view{db: s.db}
	defer v.close(&err)
	stored, err := v.readState()
	if err != nil {
		return err
	}
	keys := newTableRange(tableAppendedLog)
	keys.lower = appendLogKey(nil, logAppended, stored.discardedThrough[logAppended]+1)
	records, err := v.openIterator(keys)
	if err != nil {
		return err
	}
	count := 0
	for records.SeekLT(keys.upper); records.Valid() && count < recentChangeCount; records.Prev() {
		record := decoder{data: records.Value()}
		for entry := (logEntry{generation: record.readUnsigned()}); record.hasMore(); count++ {
			entry.decodeNext(&record)
			visit(entry.key)
		}
	}
	return nil
}
