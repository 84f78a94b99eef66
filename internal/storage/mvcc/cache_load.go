package mvcc

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const (
	// recentChangeCount is the number of the latest changes by which a load orders the blocks.
	recentChangeCount = 16384
	// A block is busy if it has more than busyFactor times the average of those changes per key.
	busyFactor = 2
	// A step of a load ends after the keys of loadedBlockCount full blocks.
	loadedBlockCount = 2
)

// ErrAlteredCache is the result of a step of TakeCacheStep. It is no damage of the database.
var ErrAlteredCache = errors.New("an entry of the cache does not match its checksum; check the machine's memory")

// cacheLoad is the progress of the scan that makes a store's cache complete. A scan costs a row less than a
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

// IsResident reports whether the cache has the latest version of every key. It takes no lock.
func (s *Store) IsResident() bool { return s.cache.IsResident() }

// TouchKeys brings the cache entries of keys into the CPU caches. It changes no result and does no I/O.
func (s *Store) TouchKeys(keys []string) { s.cache.TouchKeys(keys) }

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
	case s.cache.HasAlteredEntry():
		run = func() ([]keyspace.Span, error) { return nil, ErrAlteredCache }
	case s.cache.NeedsLoad():
		run = s.planLoad
	case s.cache.NeedsSweep():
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
	s.cache.FinishLoad()
	s.load.isWarm = true
}

func (s *Store) sweepCache() ([]keyspace.Span, error) {
	s.cache.SweepSlabs()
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
	s.cache.StartLoad(int(keyCount))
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

// loadBuffers would otherwise be as much garbage as the entries of a step take.
type loadBuffers struct {
	batch  versioncache.LoadBatch
	loader valueLoader
}

var loadBufferPool = sync.Pool{New: func() any { return new(loadBuffers) }}

// loadSpan passes the latest versions of the first keys of span to the cache, and returns the rest of span, if any.
// It reads values only while the cache has capacity.
func (s *Store) loadSpan(span keyspace.Span) (remaining []keyspace.Span, err error) {
	buffers := loadBufferPool.Get().(*loadBuffers)
	batch, loader := &buffers.batch, &buffers.loader
	hasCapacity := batch.Reset(&s.cache)
	v := view{db: s.db}
	defer v.close(&err)
	versions, err := v.openVersions(newSpanRange(tableVersions, span))
	if err != nil {
		return nil, err
	}
	s.db.SetBulkReads(hasCapacity)
	for versions.First(); versions.Valid(); versions.NextPrefix() {
		version, err := versions.readMetadata(versions.getUserKey())
		if err != nil {
			return nil, err
		}
		if batch.IsFull() || batch.GetLength() >= loadedBlockCount*s.blockKeyCount {
			remaining = []keyspace.Span{{Start: version.Key, End: span.End}}
			break
		}
		valueSize := versions.getValueSize()
		if batch.AcceptsValue(&version, valueSize) {
			if version.Value, _, err = loader.addValue(versions, batch.GetLength()); err != nil {
				return nil, err
			}
		}
		batch.AddVersion(&version, valueSize)
	}
	if err := versions.Error(); err != nil {
		return nil, err
	}
	batch.AllocateEntries()
	if err := loader.visitValues(func(index int, value []byte, _ domain.RequestID) { batch.SetValue(index, value) }); err != nil {
		return nil, err
	}
	batch.Commit()
	loadBufferPool.Put(buffers)
	return remaining, nil
}
