// Package engine puts a write buffer in front of a Pebble database that has no write-ahead log.
//
// An insertion into Pebble's memtable misses the CPU caches at most levels of its skiplist. Here a
// commit only appends to a buffer. Its records are sorted in groups, and reach Pebble as one large
// sorted batch, which Pebble flushes without a memtable. Readers see the buffers merged with the
// database. A buffer holds whole commits and buffers are drained in order, so a crash leaves the
// state after some commit. journal/write-buffer.md has the measurements.
//
// A DB owns its Pebble database and its buffers, and a Pool limits the buffers of a node. One goroutine at a
// time may commit to a DB, while any number read it.
package engine

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// DB is a Pebble database with its write buffers. It allows one commit at a time, and is otherwise
// safe for concurrent use.
type DB struct {
	stored *pebble.DB
	split  pebble.Split
	pool   *Pool
	files  *readFS
	writes *pacedFS
	jobs   *jobTracker
	closed chan struct{}
	// scheduler starts no compaction before the first flush, which leaves the cores of a starting node to the load of its cache.
	scheduler *guardedScheduler

	directory string
	// flushSize is the size of the active buffer that starts its flush.
	flushSize    int64
	tableOptions sstable.ReaderOptions
	// splitsCompactions is false if the options allow one compaction at a time. Pebble's scheduler counts a
	// compaction only after its start, so two parts could overlap and number their files in either order.
	splitsCompactions bool

	// rangeDeletionCount is the number of commits with a range deletion. It is raised under mutex.
	rangeDeletionCount atomic.Uint64

	// drainMutex is held during each write to stored, which keeps those writes in commit order. It is
	// acquired before mutex.
	drainMutex sync.Mutex

	// mutex guards the fields below and the contents of active. A reader opens its view of stored
	// under it, because that view must not be newer than its view of the buffers.
	mutex sync.Mutex
	// active receives commits. draining is older, and stored holds either all or none of it. Each is
	// nil instead of empty.
	active, draining *buffer
	// drainError is permanent: draining then stays, and nothing newer may reach stored.
	drainError error
}

// Open opens the Pebble database in directory. options.Comparer must order keys bytewise. No key may be empty.
func Open(directory string, options *pebble.Options, pool *Pool) (*DB, error) {
	options.EnsureDefaults()
	scheduler, jobs := newGuardedScheduler(), newJobTracker(options)
	options.Experimental.CompactionScheduler = scheduler
	if getPolicy := options.Experimental.ValueSeparationPolicy; getPolicy != nil {
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			policy := getPolicy()
			if pool.isLowOnSpace.Load() {
				policy.TargetGarbageRatio = lowSpaceGarbageRatio
			}
			return jobs.adjustPolicy(policy)
		}
	}
	writes := &pacedFS{FS: options.FS, pool: pool}
	options.FS = writes
	if pool.account != nil {
		limitCompactionSpace(options, pool, scheduler, jobs)
	}
	files := &readFS{FS: options.FS}
	options.FS = files
	reportError := options.EventListener.BackgroundError
	options.EventListener.BackgroundError = func(err error) {
		if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, ErrNoSpace) {
			reportError(err)
		}
	}
	stored, err := openWithManifest(directory, options)
	if err != nil {
		return nil, err
	}
	_, maxCompactionCount := options.CompactionConcurrencyRange()
	return &DB{
		stored: stored, split: options.Comparer.Split, pool: pool, files: files, writes: writes, jobs: jobs, scheduler: scheduler, closed: make(chan struct{}),
		directory: directory, flushSize: pool.selectFlushSize(directory), tableOptions: options.MakeReaderOptions(), splitsCompactions: maxCompactionCount > 1,
	}, nil
}

// openWithManifest is pebble.Open, but a writable database always starts a manifest. Pebble omits that if it finds no
// log file to replay, as after a crash during an open. Its checkpoints would then have an empty manifest.
func openWithManifest(directory string, options *pebble.Options) (*pebble.DB, error) {
	var hasManifest atomic.Bool
	options.AddEventListener(pebble.EventListener{ManifestCreated: func(pebble.ManifestCreateInfo) { hasManifest.Store(true) }})
	stored, err := pebble.Open(directory, options)
	if err != nil || options.ReadOnly || hasManifest.Load() {
		return stored, err
	}
	if err := stored.Flush(); err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return stored, nil
}

// GetPebble returns the underlying database, for tests and benchmarks. It lacks the buffered records.
func (d *DB) GetPebble() *pebble.DB { return d.stored }

// Close drops the commits that have not been flushed.
func (d *DB) Close() error {
	defer d.writes.addWaiter(workFlush, workCompaction)()
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	d.mutex.Lock()
	d.active, d.draining = nil, nil
	d.mutex.Unlock()
	d.pool.finishFlush(d.pool.beginFlush(d))
	close(d.closed)
	d.files.isClosing.Store(true)
	return d.closePebble()
}

// Flush makes all earlier commits durable.
func (d *DB) Flush() error {
	defer d.writes.addWaiter(workFlush)()
	return d.FlushAtPace()
}

// FlushAtPace is Flush for a caller that can wait for seconds; see Pacer.
func (d *DB) FlushAtPace() error {
	d.drainMutex.Lock()
	size, err := d.drainBuffer()
	d.drainMutex.Unlock()
	defer d.pool.finishFlush(size)
	for range getFlushCount(size) {
		if err == nil {
			err = d.stored.Flush()
		}
	}
	return err
}

// getFlushCount returns the number of Pebble flushes that follow the drain of size bytes. The array of Pebble's queue
// of memtables retains a flushed batch until the next flush replaces that array. Each database would therefore hold
// its last buffer outside the pool's limit, unless an empty flush follows.
func getFlushCount(size int64) int {
	const maxRetainedSize = 128 << 10
	if size > maxRetainedSize {
		return 2
	}
	return 1
}

// Compact flushes the database, compacts the keys in [start, end), and waits for the deletion of unused files.
// After ErrNoSpace, the database is intact.
func (d *DB) Compact(ctx context.Context, start, end []byte) error {
	if err := d.Flush(); err != nil {
		return err
	}
	defer d.writes.addWaiter(workCompaction)()
	for _, partEnd := range d.listPartEnds(start, end) {
		err := d.stored.Compact(ctx, start, partEnd, d.splitsCompactions)
		// The next part needs the space. Also, the scrub may or may not find the replaced files otherwise,
		// and a simulation's seed would not determine its run.
		if d.stored.TestOnlyWaitForCleaning(); err != nil {
			return err
		}
		start = partEnd
	}
	return nil
}

// flushUntilClosed is Flush for a goroutine that Close does not wait for. The next commit reports an error.
func (d *DB) flushUntilClosed() {
	d.drainMutex.Lock()
	size, err := d.drainBuffer()
	d.drainMutex.Unlock()
	defer d.pool.finishFlush(size)
	if size == 0 || err != nil {
		return
	}
	for range getFlushCount(size) {
		select {
		case <-d.startPebbleFlush():
		case <-d.closed:
		}
	}
}

// startPebbleFlush returns nil if the database is closed.
func (d *DB) startPebbleFlush() (flushed <-chan struct{}) {
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	select {
	case <-d.closed:
	default:
		// AsyncFlush fails only in a read-only database, which has refused the drain.
		flushed, _ = d.stored.AsyncFlush()
	}
	return flushed
}

// drainBuffer moves the active buffer to Pebble. It requires drainMutex. The caller passes size to
// Pool.finishFlush.
func (d *DB) drainBuffer() (size int64, err error) {
	d.scheduler.enableCompactions()
	d.mutex.Lock()
	size, err = d.pool.beginFlush(d), d.drainError
	if d.active == nil || err != nil {
		d.mutex.Unlock()
		return size, err
	}
	d.active, d.draining = nil, d.active
	view := d.draining.getView()
	d.mutex.Unlock()

	// NewBatchWithSize would round the capacity up to a power of two.
	batch := d.stored.NewBatch()
	header := append(d.pool.batches.allocateBytes(batchrepr.HeaderLen+view.buffer.recordBytes), make([]byte, batchrepr.HeaderLen)...)
	err = errors.Join(batch.SetRepr(header), view.copyRecords(batch))
	if err == nil {
		d.writes.updateLag(d.stored.Metrics())
		err = batch.Commit(pebble.NoSync)
	}
	err = errors.Join(err, batch.Close())

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.drainError = err
	if err == nil {
		if d.draining.isDrained = true; d.draining.snapshotCount > 0 {
			d.pool.addRetainedBytes(d.draining.recordBytes)
		}
		d.draining = nil
	}
	return size, err
}

// NewIter returns an iterator over the current state. The bounds in options must not change during its use.
func (d *DB) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stored, err := d.stored.NewIter(options)
	return newIterator(stored, d.getOverlay(), options), err
}

// Snapshot is the state of a DB at one time. It retains the memory of that time's buffers. It is safe
// for concurrent use.
type Snapshot struct {
	stored  *pebble.Snapshot
	overlay *overlay
	// lastGap is the one at which the last call of VisitRecords ended, or nil.
	lastGap atomic.Pointer[storedGap]
}

// NewSnapshot returns the current state.
func (d *DB) NewSnapshot() *Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := &Snapshot{stored: d.stored.NewSnapshot(), overlay: d.getOverlay()}
	d.jobs.addJob(s, levelOfSnapshot)
	for index := range s.overlay.views {
		s.overlay.views[index].buffer.snapshotCount++
	}
	return s
}

// NewIter is like DB.NewIter.
func (s *Snapshot) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	stored, err := s.stored.NewIter(options)
	return newIterator(stored, s.overlay, options), err
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	d := s.overlay.db
	d.mutex.Lock()
	for index := range s.overlay.views {
		b := s.overlay.views[index].buffer
		if b.snapshotCount--; b.snapshotCount == 0 && b.isDrained {
			d.pool.addRetainedBytes(-b.recordBytes)
		}
	}
	d.mutex.Unlock()
	defer d.jobs.removeJob(s)
	return s.stored.Close()
}

// durableReader shows only the flushed commits.
type durableReader struct{ db *DB }

// GetDurableState returns a Reader of the state that a crash would leave.
func (d *DB) GetDurableState() Reader { return durableReader{d} }

func (r durableReader) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	durableOptions := *options
	durableOptions.OnlyReadGuaranteedDurable = true
	stored, err := r.db.stored.NewIter(&durableOptions)
	return newIterator(stored, &overlay{db: r.db}, options), err
}

// Reader is a state of a DB.
type Reader interface {
	NewIter(options *pebble.IterOptions) (*Iterator, error)
}

// ReadValue returns a copy of the value of key, or nil if there is none.
func ReadValue(reader Reader, key []byte) (value []byte, err error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{})
	if err != nil {
		return nil, err
	}
	if iterator.SeekPrefixGE(key) && bytes.Equal(iterator.Key(), key) {
		value, err = iterator.ValueAndErr()
		value = append([]byte{}, value...)
	}
	return value, errors.Join(err, iterator.Close())
}
