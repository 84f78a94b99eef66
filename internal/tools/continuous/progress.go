package continuous

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
)

// progress is the state that the goroutines of a session share. It is safe for concurrent use.
type progress struct {
	// published signals a new segment to the maintainer, and changed signals an urgent report to the reporter.
	published, changed chan struct{}

	mutex sync.Mutex
	// last is the last segment of the archive, and visible the last mark of a segment that ends outside all range deletions.
	last    archive.Header
	visible archive.Mark
	// visibleSequence numbers the last such segment that this session has published, or is zero.
	visibleSequence uint64
	// base is the last one from which the archive has all segments through last, or zero.
	base archive.Base
	// restorable is visible as of the last time with a base. Before that, it has only a time.
	restorable archive.Mark
	// runningRevision is that of the base in progress, or zero.
	runningRevision               domain.Revision
	baseByteCount, addedByteCount int64
	isCheckRequested              bool
	// retainedSince is as in archive.Header.
	retainedSince time.Time
	// baseVersion is the newest version that the last base has read. That base belongs to the chain of baseStartSequence.
	baseVersion       archive.ChangeID
	baseStartSequence uint64
}

func newProgress(last archive.Header, retention time.Duration) *progress {
	retainedSince := last.RetainedSince
	// The last writer may have pruned until now.
	if pruned := time.Now().Add(-last.Retention).UTC(); retention > last.Retention && !retainedSince.IsZero() && pruned.After(retainedSince) {
		retainedSince = pruned
	}
	return &progress{
		published: make(chan struct{}, 1), changed: make(chan struct{}, 1), last: last, restorable: archive.Mark{Time: time.Now()},
		baseByteCount: last.BaseByteCount, addedByteCount: last.AddedByteCount, isCheckRequested: true, retainedSince: retainedSince,
	}
}

// update runs edit under the mutex, and then derives the other fields.
func (p *progress) update(edit func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	edit()
	if p.base.Sequence < p.last.StartSequence {
		p.base = archive.Base{}
	} else if p.base.Sequence > 0 {
		p.restorable = p.visible
	}
}

func (p *progress) setPublished(header archive.Header) {
	p.update(func() {
		if p.last = header; header.IsRestorable() {
			p.visible = archive.Mark{Revision: header.Through, Time: header.GetLastMark().Time}
			p.visibleSequence = header.Sequence
		}
	})
	if sendSignal(p.published); header.Sequence == header.StartSequence {
		sendSignal(p.changed)
	}
}

func (p *progress) getLastSegment() (last archive.Header) {
	p.update(func() { last = p.last })
	return last
}

// completeHeader counts the bytes of segment, and sets the fields that the next writer continues.
func (p *progress) completeHeader(segment *archive.Segment) {
	byteCount := int64(archive.CountBytes(segment.Changes))
	p.update(func() {
		p.addedByteCount += byteCount
		segment.BaseByteCount, segment.AddedByteCount, segment.RetainedSince = p.baseByteCount, p.addedByteCount, p.retainedSince
	})
}

// getLiveVersion returns the LiveVersion of header, which no base may follow. A chain without a change takes it from its base.
func (p *progress) getLiveVersion(header archive.Header) archive.ChangeID {
	version := header.LiveVersion
	p.update(func() {
		if len(header.LastChange.Key) == 0 && header.StartSequence == p.baseStartSequence && p.baseVersion.Revision > version.Revision {
			version = p.baseVersion
		}
	})
	return version
}

// setRetainedSince keeps an earlier promise, so that a lost base stays evident.
func (p *progress) setRetainedSince(oldestBaseTime time.Time) {
	p.update(func() { p.retainedSince = cmp.Or(p.retainedSince, oldestBaseTime) })
}

func (p *progress) takeCheckRequest() (isRequested bool) {
	p.update(func() { isRequested, p.isCheckRequested = p.isCheckRequested, false })
	return isRequested
}

func (p *progress) requestCheck() { p.update(func() { p.isCheckRequested = true }) }

func (p *progress) setBase(base archive.Base) {
	p.update(func() {
		if p.base = base; p.visible.Revision < base.Revision {
			p.visible = base.Mark
		}
	})
	sendSignal(p.changed)
}

func (p *progress) buildReport(location string) (report cluster.ContinuousBackup) {
	p.update(func() {
		report = cluster.ContinuousBackup{
			ArchiveID: p.last.ArchiveID, Location: fmt.Sprintf("%.64s", location), HeldRevision: p.last.Through,
			RestorableRevision: p.restorable.Revision, Lag: max(time.Since(p.restorable.Time), 0),
		}
		if p.runningRevision > 0 {
			report.HeldRevision = p.runningRevision
		}
	})
	return report
}

// reportProgress starts with the first base check or chain, so that a command that is refused leaves no report.
func (s *session) reportProgress(ctx context.Context) error {
	var interval <-chan time.Time
	for {
		select {
		case <-s.progress.changed:
		case <-interval:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The backup itself does not depend on the report.
		if err := s.cluster.ReportBackup(ctx, s.progress.buildReport(s.Archive.Store.String())); err != nil && ctx.Err() == nil {
			s.ReportMessage("warning: the cluster neither holds history for this backup nor shows its lag: %v", err)
		}
		interval = time.After(cluster.BackupReportInterval)
	}
}

// reportStop tells the operator what a stop waits for.
func (s *session) reportStop(ctx context.Context) error {
	select {
	case <-s.stopContext.Done():
	case <-ctx.Done():
	}
	for p, reported := s.progress, ""; ; {
		if err := backoff.Sleep(ctx, segmentInterval); err != nil {
			return err
		}
		awaited := "the last changes to be saved and read back"
		p.update(func() {
			if p.runningRevision > 0 {
				awaited = "the base"
			} else if !p.last.IsRestorable() {
				awaited = "the end of a range delete"
			}
		})
		if awaited != reported {
			s.ReportMessage("stopping: waiting for %s; a second signal ends the command without the last writes", awaited)
			reported = awaited
		}
	}
}
