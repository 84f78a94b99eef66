package engine

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// ErrNoSpace reports a compaction that was abandoned because its output does not fit on the disk.
var ErrNoSpace = errors.New("the output of the compaction does not fit on the disk")

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	rewriteCategory    vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// compactionSpace reserves the disk space for the compactions of one database. A compaction deletes its inputs
// only after it has written all its outputs, so there are two steps:
//
//   - At its start, it reserves the size of its inputs with their separated values. If that would leave the disk
//     low on space, it rewrites only the keys. Pebble then returns the space of deleted values one blob file at a time.
//   - Each output file reserves its largest size. If that fails, Pebble deletes the earlier outputs.
type compactionSpace struct {
	vfs.FS
	pool         *Pool
	scheduler    *guardedScheduler
	tracker      *jobTracker
	maxFileBytes int64

	mutex sync.Mutex
	// jobs holds the running compactions by their job ID.
	jobs map[int]compactionJob
	// rewriteBytes is the size of the input of the current rewrite of a blob file. Pebble runs one at a time.
	rewriteBytes int64
}

type compactionJob struct {
	reservation      *diskspace.Reservation
	mayRewriteValues bool
	maxOutputBytes   int64
}

// limitCompactionSpace wraps options.FS.
func limitCompactionSpace(options *pebble.Options, pool *Pool, scheduler *guardedScheduler, tracker *jobTracker) {
	if totalBytes := pool.account.MeasureUsage().TotalBytes; totalBytes > 0 {
		// A compaction of level 0 may rewrite the whole base level, which must fit in the reserve of a small disk too.
		options.LBaseMaxBytes = min(options.LBaseMaxBytes, totalBytes/20+1)
		for level, size := range options.TargetFileSizes {
			options.TargetFileSizes[level] = min(size, totalBytes/200+1)
		}
	}
	space := &compactionSpace{
		FS: options.FS, pool: pool, scheduler: scheduler, tracker: tracker,
		maxFileBytes: 2 * slices.Max(options.TargetFileSizes[:]), jobs: map[int]compactionJob{},
	}
	options.FS = space
	options.AddEventListener(pebble.EventListener{
		CompactionBegin: space.beginCompaction, CompactionEnd: space.endCompaction, BlobFileRewriteBegin: space.beginRewrite,
	})
	if getPolicy := options.Experimental.ValueSeparationPolicy; getPolicy != nil {
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return space.restrictPolicy(getPolicy()) }
	}
}

// beginCompaction runs under Pebble's mutex, so it uses the last measurement.
func (s *compactionSpace) beginCompaction(info pebble.CompactionInfo) {
	var tableBytes, valueBytes int64
	for _, level := range info.Input {
		for _, table := range level.Tables {
			tableBytes, valueBytes = tableBytes+int64(table.Size), valueBytes+sumReferencedBytes(table)
		}
	}
	job, usage := compactionJob{reservation: s.pool.account.NewReservation(false), maxOutputBytes: tableBytes}, s.pool.account.GetLastUsage()
	thresholdBytes, isErasure := usage.GetLowSpaceBytes(), s.tracker.mustRewriteValues(info.Output.Level)
	if isErasure {
		thresholdBytes = usage.GetThresholdBytes(diskspace.ThresholdGrowth)
	}
	if job.mayRewriteValues = job.reservation.TryReserve(usage, tableBytes+valueBytes, thresholdBytes); job.mayRewriteValues {
		job.maxOutputBytes += valueBytes
	} else if isErasure {
		s.tracker.recordLackOfSpace()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobs[info.JobID] = job
}

// sumReferencedBytes returns the size of the values that table has in blob files.
func sumReferencedBytes(table pebble.TableInfo) (byteCount int64) {
	for _, size := range listBlobReferences(table, "ValueSize") {
		byteCount += int64(size)
	}
	return byteCount
}

// listBlobReferences returns one field of each reference of table to a blob file. Pebble does not export their sizes.
func listBlobReferences(table pebble.TableInfo, fieldName string) (values []uint64) {
	references := reflect.ValueOf(table).FieldByName("blobReferences")
	for index := range references.Len() {
		values = append(values, references.Index(index).FieldByName(fieldName).Uint())
	}
	return values
}

func (s *compactionSpace) endCompaction(info pebble.CompactionInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobs[info.JobID].reservation.Release()
	delete(s.jobs, info.JobID)
}

func (s *compactionSpace) beginRewrite(info pebble.BlobFileRewriteInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rewriteBytes = int64(info.Input.Size)
}

// restrictPolicy applies to all running compactions, because Pebble does not say which one asks.
func (s *compactionSpace) restrictPolicy(policy pebble.ValueSeparationPolicy) pebble.ValueSeparationPolicy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, job := range s.jobs {
		if !job.mayRewriteValues {
			policy.MaxBlobReferenceDepth = math.MaxInt32
		}
	}
	return policy
}

// getMaxFileBytes bounds the next output of category, with the blob file that belongs to a table.
func (s *compactionSpace) getMaxFileBytes(category vfs.DiskWriteCategory) (byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if category == rewriteCategory {
		return s.rewriteBytes
	}
	for _, job := range s.jobs {
		byteCount = max(byteCount, min(job.maxOutputBytes, s.maxFileBytes))
	}
	return byteCount
}

// Unwrap implements vfs.FS.
func (s *compactionSpace) Unwrap() vfs.FS { return s.FS }

// Create implements vfs.FS. It leaves the space that the write buffers need for their flushes, which cannot be refused.
func (s *compactionSpace) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != rewriteCategory && (category != compactionCategory || !strings.HasSuffix(name, TableSuffix)) {
		return s.FS.Create(name, category)
	}
	usage, reservation := s.pool.account.MeasureUsage(), s.pool.account.NewReservation(true)
	if !reservation.TryReserve(usage, s.getMaxFileBytes(category), usage.GetThresholdBytes(diskspace.ThresholdCompaction)+s.pool.GetTotalSize()) {
		s.scheduler.suspendCompactions()
		return nil, ErrNoSpace
	}
	file, err := s.FS.Create(name, category)
	if err != nil {
		reservation.Release()
		return nil, err
	}
	return reservedFile{file, reservation}, nil
}

type reservedFile struct {
	vfs.File
	reservation *diskspace.Reservation
}

// Close implements vfs.File.
func (f reservedFile) Close() error {
	defer f.reservation.Release()
	return f.File.Close()
}

// listPartEnds divides [start, end) so that each part has a quarter of the free space in the tables of the last level.
func (d *DB) listPartEnds(start, end []byte) (ends [][]byte) {
	if d.pool.account == nil {
		return [][]byte{end}
	}
	levels, _ := d.stored.SSTables() // It fails only with options.
	usage, byteCount := d.pool.account.MeasureUsage(), int64(0)
	for _, table := range levels[len(levels)-1] {
		key := table.Smallest.UserKey
		if !usage.HasFreeBytes(4*byteCount) && bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0 {
			ends, byteCount = append(ends, key), 0
		}
		byteCount += int64(table.Size)
	}
	return append(ends, end)
}
