package raftgroup

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	defaultScrubInterval = 30 * time.Second
	scrubBytesPerSecond  = 32 << 20
	// scrubDelayFactor limits the passes to a tenth of the time, and the comparisons to another.
	scrubDelayFactor = 10
)

// scrubTargets are the replicas of a node.
type scrubTargets interface {
	// listComparers returns the comparer of each running replica.
	listComparers() []*comparer
	hasRebuilds() bool
}

// scrubber reads all files of the node, one pass after another, so that damage is repaired while
// the other replicas are intact. journal/damage.md has its cost.
type scrubber struct {
	loop     *eventloop.Loop
	interval time.Duration
	store    *diskStore
	targets  scrubTargets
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

// newScrubber returns a stopped scrubber. interval is the shortest time between two passes, and zero selects 30 s.
func newScrubber(loop *eventloop.Loop, store *diskStore, targets scrubTargets, interval time.Duration) *scrubber {
	return &scrubber{loop: loop, store: store, targets: targets, interval: cmp.Or(interval, defaultScrubInterval)}
}

// startPasses scrubs the disk until stopPasses.
func (s *scrubber) startPasses() { s.task = s.loop.StartTask(s.runPasses) }

// stopPasses cancels the current pass.
func (s *scrubber) stopPasses() { s.task.Cancel() }

// GetStatistics returns the counters.
func (s *scrubber) GetStatistics() ScrubStatistics { return s.statistics }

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
		for _, target := range s.targets.listComparers() {
			if !failpoint.IsEnabled("no-scrub") && s.verifyDatabase(task, target.replica.getDatabase()) && (shouldCompare || target.replica.IsDisputed()) {
				target.requestComparison()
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
	fs := s.store.files.fs
	directory := s.store.files.getStorePath(d.record.getDirectoryName())
	var names []string
	if !s.store.awaitDatabase(task, d, func() (err error) {
		names, err = s.store.listLiveFiles(d, directory)
		return err
	}) {
		return false
	}
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		for file := (scrubbedFile{FileVerifier: d.db.NewFileVerifier(fs, path), path: path}); !file.isDeleted && !file.IsComplete(); {
			if !s.store.awaitDatabase(task, d, file.verifyNextBlocks) {
				return false
			}
			s.statistics.ByteCount += uint64(file.byteCount)
			s.chargeBytes(task, file.byteCount)
		}
	}
	return true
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
	log := s.store.getLog()
	var byteCount int
	var err error
	for sequence, last := log.GetSegmentRange(); sequence <= last && err == nil; sequence++ {
		task.RunInBackground(func() { byteCount, err = log.VerifySegment(sequence) })
		s.statistics.ByteCount += uint64(byteCount)
		s.chargeBytes(task, byteCount)
	}
	// Archived segments may hold the last copy of entries that a damaged replica needs.
	if err == nil && !s.targets.hasRebuilds() {
		task.RunInBackground(func() { err = s.store.removeArchivedSegments() })
	}
	if err != nil {
		s.store.reportError(err)
	}
}
