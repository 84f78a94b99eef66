package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// erasureStage is the state of an Erasure. Each stage establishes the invariant in its comment. A record is
// obsolete if a commit before the first step has deleted or replaced it.
type erasureStage int

const (
	// stageFlush: Pebble's tables have the tombstone of each obsolete record.
	stageFlush erasureStage = iota
	// stageMerge: those tombstones are in the last level, so each shares a table with its record, if that still exists.
	stageMerge
	// stageAwaitSnapshots: no snapshot shows an obsolete record, so each later compaction drops those that it reads.
	stageAwaitSnapshots
	// stageAwaitCompactions: the earlier compactions have ended. Only files up to lastFileNumber have obsolete records.
	stageAwaitCompactions
	// stageRewrite: the directory has none of those files.
	stageRewrite
	stageComplete
)

// lastLevel is the index of Pebble's lowest level.
const lastLevel = len(pebble.Options{}.Levels) - 1

// Erasure removes the deleted and replaced records of a database from all its files, in steps of about one compaction.
// Pebble alone keeps them in the tables that no write overlaps, and in blob files that are mostly live.
//
// It changes no record and stores no progress. A range deletion during the erasure can replace a tombstone
// before that reaches its record, so the next step returns to stageFlush. One goroutine at a time may use it.
type Erasure struct {
	db    *DB
	stage erasureStage
	// rangeDeletionCount is that of db before the last stageFlush.
	rangeDeletionCount uint64
	// lastSequence is at or above Pebble's sequence number of each tombstone of an obsolete record.
	lastSequence   pebble.SeqNum
	lastFileNumber uint64
	// awaitedJobs are keys of jobTracker.outputLevels.
	awaitedJobs []any
}

// ErasureProgress is the result of one step.
type ErasureProgress struct {
	// RemainingBytes is the size of the tables that the current stage had to compact before the step, with their values.
	RemainingBytes int64
	// IsWaiting is true if the next step depends on a reader or a compaction.
	IsWaiting  bool
	IsComplete bool
}

// NewErasure does no I/O. A database may have one open Erasure.
func (d *DB) NewErasure() *Erasure { return &Erasure{db: d} }

// Close restores the database's usual compactions. It does no I/O, and may follow DB.Close.
func (e *Erasure) Close() { e.db.jobs.setErasing(false) }

// RunStep continues the erasure. After ErrNoSpace, the database is intact.
func (e *Erasure) RunStep() (progress ErasureProgress, err error) {
	d := e.db
	defer d.writes.addWaiter(workFlush, workCompaction)()
	if count := d.rangeDeletionCount.Load(); count != e.rangeDeletionCount {
		d.jobs.setErasing(false)
		*e = Erasure{db: d, rangeDeletionCount: count}
	}
	if e.awaitedJobs = d.jobs.filterRunningJobs(e.awaitedJobs); len(e.awaitedJobs) > 0 {
		return ErasureProgress{IsWaiting: true}, nil
	}
	switch e.stage {
	case stageFlush:
		err = d.Flush()
		for _, table := range d.listTables(func(int, *pebble.SSTableInfo) bool { return true }) {
			e.lastSequence = max(e.lastSequence, table.LargestSeqNum)
		}
	case stageMerge:
		if tables := d.listTables(e.needsMerge); len(tables) > 0 {
			return ErasureProgress{RemainingBytes: sumTableBytes(tables)}, d.compactKey(tables[0].Smallest.UserKey)
		}
		e.awaitedJobs = d.jobs.listJobs(true)
	case stageAwaitSnapshots:
		d.jobs.setErasing(true)
		e.awaitedJobs = d.jobs.listJobs(false)
	case stageAwaitCompactions:
		var numbers []uint64
		numbers, err = d.listFileNumbers()
		e.lastFileNumber = slices.Max(append(numbers, 0))
	case stageRewrite:
		if tables := d.listTables(e.needsRewrite); len(tables) > 0 {
			return ErasureProgress{RemainingBytes: sumTableBytes(tables)}, d.rewriteTable(tables[0])
		}
		d.stored.TestOnlyWaitForCleaning()
		numbers, listErr := d.listFileNumbers()
		if listErr != nil || len(numbers) > 0 && slices.Min(numbers) <= e.lastFileNumber {
			return ErasureProgress{IsWaiting: true}, listErr
		}
		err = d.syncDirectory()
	case stageComplete:
		return ErasureProgress{IsComplete: true}, nil
	}
	if err == nil {
		e.stage++
	}
	return progress, err
}

func (e *Erasure) needsMerge(level int, table *pebble.SSTableInfo) bool {
	return level < lastLevel && table.SmallestSeqNum <= e.lastSequence
}

func (e *Erasure) needsRewrite(_ int, table *pebble.SSTableInfo) bool {
	return slices.Min(append(listBlobReferences(table.TableInfo, "FileID"), uint64(table.BackingSSTNum))) <= e.lastFileNumber
}

// listTables returns the selected tables, from the highest level to the lowest.
func (d *DB) listTables(isSelected func(level int, table *pebble.SSTableInfo) bool) (selected []pebble.TableInfo) {
	levels, _ := d.stored.SSTables() // It fails only with options.
	for level, tables := range levels {
		for index := range tables {
			if isSelected(level, &tables[index]) {
				selected = append(selected, tables[index].TableInfo)
			}
		}
	}
	return selected
}

func sumTableBytes(tables []pebble.TableInfo) (byteCount int64) {
	for _, table := range tables {
		byteCount += int64(table.Size) + sumReferencedBytes(table)
	}
	return byteCount
}

// compactKey compacts the table that contains key in each level into the next level.
func (d *DB) compactKey(key []byte) error {
	defer d.stored.TestOnlyWaitForCleaning()
	return d.stored.Compact(context.Background(), key, append(slices.Clip(key), 0), false)
}

// rewriteTable replaces table and copies its values to new blob files, if the disk has the space for both.
func (d *DB) rewriteTable(table pebble.TableInfo) error {
	// Pebble compacts a table of the last level only together with a newer record in its bounds.
	key := table.Smallest.UserKey
	err := d.repeatRecord(key)
	if err == nil {
		err = d.stored.Flush()
	}
	if err == nil {
		err = d.compactKey(key)
	}
	if err == nil && d.jobs.hasLackedSpace() {
		return ErrNoSpace
	}
	return err
}

// repeatRecord writes the state that key has in Pebble again.
func (d *DB) repeatRecord(key []byte) error {
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	value, closer, err := d.stored.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return d.stored.Delete(key, pebble.NoSync)
	} else if err != nil {
		return err
	}
	return errors.Join(d.stored.Set(key, value, pebble.NoSync), closer.Close())
}

// listFileNumbers returns the numbers of all tables and blob files in the directory, whether Pebble uses them or not.
func (d *DB) listFileNumbers() (numbers []uint64, err error) {
	names, err := d.files.List(d.directory)
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(name, TableSuffix), BlobSuffix), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (d *DB) syncDirectory() error {
	directory, err := d.files.OpenDir(d.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// The values of jobTracker.outputLevels for jobs that write no table.
const (
	levelOfSnapshot    = -1
	levelOfBlobRewrite = -2
)

// jobTracker knows the snapshots and compactions of one database, which can carry deleted records into new files.
// It is safe for concurrent use, also under Pebble's mutex.
type jobTracker struct {
	mutex sync.Mutex
	// outputLevels has each open *Snapshot, and the ID of each running compaction.
	outputLevels map[any]int
	isErasing    bool
	// lacksSpace is true if a compaction into the last level could not reserve the space for its values since setErasing.
	lacksSpace bool
}

// blobRewriteID is the job ID of the rewrite of a blob file.
type blobRewriteID int

func newJobTracker(options *pebble.Options) *jobTracker {
	t := &jobTracker{outputLevels: map[any]int{}}
	options.AddEventListener(pebble.EventListener{
		CompactionBegin:      func(info pebble.CompactionInfo) { t.addJob(info.JobID, info.Output.Level) },
		CompactionEnd:        func(info pebble.CompactionInfo) { t.removeJob(info.JobID) },
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) { t.addJob(blobRewriteID(info.JobID), levelOfBlobRewrite) },
		BlobFileRewriteEnd:   func(info pebble.BlobFileRewriteInfo) { t.removeJob(blobRewriteID(info.JobID)) },
	})
	return t
}

func (t *jobTracker) addJob(job any, outputLevel int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outputLevels[job] = outputLevel
}

func (t *jobTracker) removeJob(job any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.outputLevels, job)
}

// listJobs returns either the snapshots or the compactions.
func (t *jobTracker) listJobs(selectsSnapshots bool) []any {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.outputLevels)), func(job any) bool {
		return (t.outputLevels[job] == levelOfSnapshot) != selectsSnapshots
	})
}

func (t *jobTracker) filterRunningJobs(jobs []any) []any {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(jobs, func(job any) bool {
		_, isRunning := t.outputLevels[job]
		return !isRunning
	})
}

func (t *jobTracker) setErasing(isErasing bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isErasing, t.lacksSpace = isErasing, false
}

// mustRewriteValues reports whether an erasure depends on a compaction into outputLevel.
func (t *jobTracker) mustRewriteValues(outputLevel int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isErasing && outputLevel == lastLevel
}

func (t *jobTracker) recordLackOfSpace() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lacksSpace = true
}

func (t *jobTracker) hasLackedSpace() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lacksSpace
}

// adjustPolicy makes the compactions into the last level copy their values during an erasure. It suspends the rewrites
// of single blob files, which would copy obsolete values that a table still refers to.
func (t *jobTracker) adjustPolicy(policy pebble.ValueSeparationPolicy) pebble.ValueSeparationPolicy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isErasing {
		policy.TargetGarbageRatio = 1
		if slices.Contains(slices.Collect(maps.Values(t.outputLevels)), lastLevel) {
			policy.MaxBlobReferenceDepth = 0
		}
	}
	return policy
}
