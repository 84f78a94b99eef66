package integrity

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	defaultScrubInterval = 30 * time.Second
	// ScrubBytesPerSecond limits the scrub's read rate.
	ScrubBytesPerSecond = 32 << 20
	// The node's scans count toward that rate, but leave the scrub at least 1/maxScanSlowdown of it.
	maxScanSlowdown = 4
	// scrubDelayFactor limits the passes to a tenth of the time, and the comparisons to another.
	scrubDelayFactor = 10
	// Each database waits for a random time of up to 1/checkpointDelayDivisor of the interval. Its checkpoint
	// syncs several files, and the checkpoints of many small databases would otherwise delay the log together.
	checkpointDelayDivisor = 50
)

// scrubTargets are the replicas of a node.
type scrubTargets interface {
	// ListComparers returns the comparer of each running replica.
	ListComparers() []*Comparer
	HasRebuilds() bool
}

// Scrubber reads all files of the node, one pass after another, so that damage is repaired while
// the other replicas are intact. journal/damage.md has its cost.
type Scrubber struct {
	loop     *eventloop.Loop
	interval time.Duration
	store    *raftstore.Store
	targets  scrubTargets
	// task runs from the verification of the disk until its replicas stop.
	task *eventloop.Task
	// ReadBudget paces the passes together with the checksums of all replicas.
	ReadBudget flowcontrol.TokenBucket
	// scanBytes is the size of the scans that chargeBytes has yet to charge.
	scanBytes  int
	statistics ScrubStatistics
}

// ScrubStatistics count from the start of the process.
type ScrubStatistics struct {
	PassCount, ByteCount uint64
	// ComparisonCount is the number of checksums of local replicas that a comparison has confirmed.
	ComparisonCount uint64
}

// NewScrubber returns a stopped scrubber. interval is the shortest time between two passes, and zero selects 30 s.
func NewScrubber(loop *eventloop.Loop, store *raftstore.Store, targets scrubTargets, interval time.Duration) *Scrubber {
	return &Scrubber{loop: loop, store: store, targets: targets, interval: cmp.Or(interval, defaultScrubInterval)}
}

// StartPasses scrubs the disk until StopPasses.
func (s *Scrubber) StartPasses() { s.task = s.loop.StartTask(s.runPasses) }

// StopPasses cancels the current pass.
func (s *Scrubber) StopPasses() { s.task.Cancel() }

// GetStatistics returns the counters.
func (s *Scrubber) GetStatistics() ScrubStatistics { return s.statistics }

func (s *Scrubber) runPasses(task *eventloop.Task) {
	task.Sleep(s.interval / scrubDelayFactor)
	var nextComparisonTime time.Duration
	for {
		startTime, startByteCount := s.loop.GetTime(), s.statistics.ByteCount
		getNextTime := func(costFactor float64) time.Duration {
			seconds := scrubDelayFactor * costFactor * float64(s.statistics.ByteCount-startByteCount) / ScrubBytesPerSecond
			return startTime + max(s.interval, time.Duration(seconds*float64(time.Second)))
		}
		shouldCompare := startTime >= nextComparisonTime
		for _, target := range s.targets.ListComparers() {
			task.Sleep(time.Duration(s.loop.Random.Float64() * float64(s.interval/checkpointDelayDivisor)))
			if !failpoint.IsEnabled("no-scrub") && s.verifyDatabase(task, target.replica.GetDatabase()) && (shouldCompare || target.replica.IsDisputed()) {
				target.RequestComparison()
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

// RecordScan makes the scrub yield to a client's scan of byteCount bytes. It remembers one second of its rate at most.
func (s *Scrubber) RecordScan(byteCount int) {
	s.scanBytes = min(s.scanBytes+byteCount, ScrubBytesPerSecond)
}

// chargeBytes suspends task for the time that a read of byteCount bytes may take. A disk that is low on space
// yields to no scan, because a comparison retains files.
func (s *Scrubber) chargeBytes(task *eventloop.Task, byteCount int) {
	if !s.store.Space.GetUsage().IsLowOnSpace() {
		scanBytes := min(s.scanBytes, (maxScanSlowdown-1)*byteCount)
		s.scanBytes, byteCount = s.scanBytes-scanBytes, byteCount+scanBytes
	}
	s.ReadBudget.Refill(s.loop.GetTime(), ScrubBytesPerSecond)
	s.ReadBudget.Take(float64(byteCount))
	task.Sleep(s.ReadBudget.GetDelay(ScrubBytesPerSecond))
}

// verifyDatabase reports whether d is intact and still in use.
func (s *Scrubber) verifyDatabase(task *eventloop.Task, d *raftstore.Database) bool {
	fs := s.store.Files.FS
	directory := s.store.Files.GetStorePath(d.Record.GetDirectoryName())
	var names []string
	if !s.store.AwaitDatabase(task, d, func() (err error) {
		names, err = s.store.ListLiveFiles(d, directory)
		return err
	}) {
		return false
	}
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		for file := (ScrubbedFile{FileVerifier: d.DB.NewFileVerifier(fs, path), Path: path}); !file.isDeleted && !file.IsComplete(); {
			if !s.store.AwaitDatabase(task, d, file.VerifyNextBlocks) {
				return false
			}
			s.statistics.ByteCount += uint64(file.byteCount)
			s.chargeBytes(task, file.byteCount)
		}
	}
	return true
}

// ScrubbedFile is the progress in one file.
type ScrubbedFile struct {
	*engine.FileVerifier
	Path      string
	isDeleted bool
	// byteCount is the size of the last read.
	byteCount int
}

// VerifyNextBlocks reads the next part of the file and verifies its checksums.
func (f *ScrubbedFile) VerifyNextBlocks() (err error) {
	f.byteCount, err = f.FileVerifier.VerifyNextBlocks()
	// A compaction has deleted the file, or else the next checkpoint misses it.
	if f.isDeleted = errors.Is(err, os.ErrNotExist); f.isDeleted || err == nil {
		return nil
	}
	return raftstore.ClassifyReadError(f.Path, err)
}

func (s *Scrubber) verifyLog(task *eventloop.Task) {
	log := s.store.GetLog()
	var byteCount int
	var err error
	for sequence, last := log.GetSegmentRange(); sequence <= last && err == nil; sequence++ {
		task.RunInBackground(func() { byteCount, err = log.VerifySegment(sequence) })
		s.statistics.ByteCount += uint64(byteCount)
		s.chargeBytes(task, byteCount)
	}
	// Archived segments may hold the last copy of entries that a damaged replica needs.
	if err == nil && !s.targets.HasRebuilds() {
		task.RunInBackground(func() { err = s.store.RemoveArchivedSegments() })
	}
	if err != nil {
		s.store.ReportError(err)
	}
}
