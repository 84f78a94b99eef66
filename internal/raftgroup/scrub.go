package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	defaultScrubInterval = 30 * time.Second
	scrubBytesPerSecond  = 32 << 20
	// scrubDelayFactor limits the passes to a tenth of the time, and the comparisons to another.
	scrubDelayFactor = 10
	checkpointName   = "scrub-checkpoint"
)

// scrubber reads all files of the node, one pass after another, so that damage is repaired while
// the other replicas are intact. journal/damage.md has its cost.
type scrubber struct {
	loop      *eventloop.Loop
	interval  time.Duration
	files     storeFiles
	databases *databaseSet
	host      interface {
		ListGroups() []*Group
		GetDiskUsage() diskspace.Usage
		getLog() *wal.Log
		reportError(err error)
	}
	hasRebuilds func() bool
	// task runs from the verification of the disk until its replicas stop.
	task *eventloop.Task
	// readBudget paces the passes together with the checksums of all replicas.
	readBudget flowcontrol.TokenBucket
	statistics ScrubStatistics
}

// ScrubStatistics count from the start of the process.
type ScrubStatistics struct {
	PassCount, ByteCount uint64
	// ComparisonCount is the number of checksums of local replicas that a comparison has confirmed.
	ComparisonCount uint64
}

func (s *scrubber) runPasses(task *eventloop.Task) {
	task.Sleep(s.interval / scrubDelayFactor)
	var nextComparisonTime time.Duration
	for {
		startTime, startByteCount := s.loop.GetTime(), s.statistics.ByteCount
		getNextTime := func(costFactor float64) time.Duration {
			seconds := scrubDelayFactor * costFactor * float64(s.statistics.ByteCount-startByteCount) / scrubBytesPerSecond
			return startTime + max(s.interval, time.Duration(seconds*float64(time.Second)))
		}
		shouldCompare := startTime >= nextComparisonTime
		for _, group := range s.host.ListGroups() {
			if !failpoint.IsEnabled("no-scrub") && s.verifyDatabase(task, group.database) && (shouldCompare || group.IsDisputed()) {
				group.comparer.requestComparison()
			}
		}
		if shouldCompare {
			nextComparisonTime = getNextTime(checksumCostFactor)
		}
		s.verifyLog(task)
		s.statistics.PassCount++
		task.Sleep(getNextTime(1) - s.loop.GetTime())
	}
}

// chargeBytes suspends task for the time that a read of byteCount bytes may take.
func (s *scrubber) chargeBytes(task *eventloop.Task, byteCount int) {
	s.readBudget.Refill(s.loop.GetTime(), scrubBytesPerSecond)
	s.readBudget.Take(float64(byteCount))
	task.Sleep(s.readBudget.GetDelay(scrubBytesPerSecond))
}

// verifyDatabase reports whether d is intact and still in use.
func (s *scrubber) verifyDatabase(task *eventloop.Task, d *database) bool {
	fs := s.files.fs
	directory := s.files.getStorePath(d.record.getDirectoryName())
	var names []string
	if !s.databases.awaitDatabase(task, d, func() (err error) {
		names, err = s.databases.listLiveFiles(d, directory)
		return err
	}) {
		return false
	}
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		for file := (scrubbedFile{FileVerifier: d.db.NewFileVerifier(fs, path), path: path}); !file.isDeleted && !file.IsComplete(); {
			if !s.databases.awaitDatabase(task, d, file.verifyNextBlocks) {
				return false
			}
			s.statistics.ByteCount += uint64(file.byteCount)
			s.chargeBytes(task, file.byteCount)
		}
	}
	return true
}

// listLiveFiles returns the files that d depends on, as opposed to the incomplete outputs of its
// compactions. Only a checkpoint names them all. It also finds whatever would fail the next open of d.
func (s *databaseSet) listLiveFiles(d *database, directory string) (names []string, err error) {
	fs, path := s.files.fs, s.files.getStorePath(checkpointName)
	durableIndex, err := d.readDurableIndex()
	_, lineageErr := s.files.readLineage(d.record)
	if err = cmp.Or(err, lineageErr, d.db.CheckMarkerFiles(), s.checkOwnerFile(d.record)); err == nil {
		err = errors.Join(fs.RemoveAll(path), d.db.CreateCheckpoint(path))
	}
	if err == nil {
		err = s.checkCheckpoint(d.record, path, durableIndex)
	}
	if err != nil {
		_ = fs.RemoveAll(path) // Its links would keep the space of the damaged files. The next pass tries again.
		return nil, classifyReadError(directory, err)
	}
	names, err = s.files.listNames(path, "")
	return names, errors.Join(err, fs.RemoveAll(path))
}

// checkCheckpoint opens the checkpoint at path. Pebble accepts a manifest that ends after any of its records.
func (s *databaseSet) checkCheckpoint(record replicaRecord, path string, minIndex uint64) (err error) {
	copied := &database{record: record}
	if copied.db, err = engine.Open(path, s.newPebbleOptions(copied, modeReadOnly), s.buffers); err != nil {
		return cmp.Or(copied.getDamage(), err)
	}
	if err = copied.db.CheckBlobFilesExist(); err == nil {
		err = copied.loadState()
	}
	if err == nil && copied.flushed.Index < minIndex {
		err = fmt.Errorf("the manifest ends at applied index %d, expected at least %d", copied.flushed.Index, minIndex)
	}
	return cmp.Or(copied.getDamage(), errors.Join(err, copied.db.Close()))
}

// scrubbedFile is the progress in one file.
type scrubbedFile struct {
	*engine.FileVerifier
	path      string
	isDeleted bool
	// byteCount is the size of the last read.
	byteCount int
}

func (f *scrubbedFile) verifyNextBlocks() (err error) {
	f.byteCount, err = f.VerifyNextBlocks()
	// A compaction has deleted the file, or else the next checkpoint misses it.
	if f.isDeleted = errors.Is(err, os.ErrNotExist); f.isDeleted || err == nil {
		return nil
	}
	return classifyReadError(f.path, err)
}

func (s *scrubber) verifyLog(task *eventloop.Task) {
	log := s.host.getLog()
	var byteCount int
	var err error
	for sequence, last := log.GetSegmentRange(); sequence <= last && err == nil; sequence++ {
		task.RunInBackground(func() { byteCount, err = log.VerifySegment(sequence) })
		s.statistics.ByteCount += uint64(byteCount)
		s.chargeBytes(task, byteCount)
	}
	// Archived segments may hold the last copy of entries that a damaged replica needs.
	if err == nil && !s.hasRebuilds() {
		task.RunInBackground(func() { err = s.files.removeDirectories(s.files.getStorePath(logName), wal.ArchivePrefix, nil) })
	}
	if err != nil {
		s.host.reportError(err)
	}
}
