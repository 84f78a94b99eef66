package continuous

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/leaseid"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

// link is a segment without its changes.
type link struct {
	archive.Header
	digest []byte
}

// preparedSegment is ready for its publication.
type preparedSegment struct {
	link
	upload archive.Upload
}

// publishSegments returns nil once it has published the sampler's last mark.
func (s *session) publishSegments(ctx context.Context, isFollowing bool) error {
	for ; ; isFollowing = false {
		if !isFollowing {
			if err := s.startChain(ctx); err != nil {
				return err
			}
		}
		switch err := s.followChanges(ctx); {
		case errors.Is(err, clusterclient.ErrHistoryGap):
			s.ReportMessage("warning: a compaction or a recovery has removed changes after revision %d; taking a new base", s.last.Through)
		case errors.Is(err, errRolledBack) || errors.Is(err, errUnconfirmedHistory):
			s.ReportMessage("warning: %v; taking a new base", err)
		default:
			return err
		}
		if err := backoff.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}

func (s *session) startChain(ctx context.Context) error {
	mark, err := s.sampler.restartMarks(ctx)
	if err != nil {
		return err
	}
	previous := s.last
	previous.StartSequence = previous.Sequence + 1
	prepared, err := s.prepareSegment(previous, &archive.Segment{Header: archive.Header{After: mark.Revision, Through: mark.Revision, Marks: []archive.Mark{mark}}})
	if err != nil {
		return err
	}
	return s.publishSegment(ctx, prepared)
}

// publishStop follows the maintainer's end. It records the clean stop, and replays the segments that the verifier has not read.
func (s *session) publishStop(ctx context.Context) error {
	last := s.last
	prepared, err := s.prepareSegment(last, &archive.Segment{Header: archive.Header{
		After: last.Through, Through: last.Through, Marks: []archive.Mark{last.GetLastMark()}, Hidden: last.Hidden, IsStopped: true,
		LastChange: last.LastChange, LiveVersion: s.progress.getLiveVersion(last.Header),
	}})
	if err == nil {
		err = s.publishSegment(ctx, prepared)
	}
	if err != nil {
		return err
	}
	result, err := s.Archive.Replay(ctx, s.verifier.point, archive.Target{}, s.last.Sequence, nil)
	s.verifier.point = result.Point
	return err
}

// followChanges reads, encodes and uploads three successive segments at once, so that it catches up at the speed of the
// slowest of those steps. A step that fails ends the earlier ones, and lets the later ones finish.
func (s *session) followChanges(ctx context.Context) (err error) {
	var readErr, encodeErr error
	var steps sync.WaitGroup
	start, collected, prepared := s.last, make(chan *archive.Segment), make(chan preparedSegment)
	readContext, cancelRead := context.WithCancel(ctx)
	steps.Go(func() {
		defer close(collected)
		readErr = s.collectSegments(readContext, start.Header, collected)
	})
	steps.Go(func() {
		defer close(prepared)
		defer cancelRead()
		next := preparedSegment{link: start}
		for segment := range collected {
			if next, encodeErr = s.prepareSegment(next.link, segment); encodeErr != nil {
				return
			}
			prepared <- next
		}
	})
	for segment := range prepared {
		if err == nil {
			err = s.publishSegment(ctx, segment)
		}
		if err != nil {
			cancelRead()
		}
	}
	steps.Wait()
	return cmp.Or(err, encodeErr, readErr)
}

// collectSegments sends the segments after previous, with only the fields that follow from previous, the changes and the marks.
func (s *session) collectSegments(ctx context.Context, previous archive.Header, output chan<- *archive.Segment) error {
	changes := &collector{read: s.cluster.ReadChanges, segmentBytes: archive.TargetSegmentBytes, maxPageCount: maxReadCount, taken: previous.Through, merged: previous.Through}
	previous.LastChange.Revision = cmp.Or(previous.LastChange.Revision, previous.Through)
	for {
		target, isOpen, err := s.sampler.waitForMark(ctx)
		if err != nil || !isOpen {
			return err
		}
		previous.LiveVersion = s.progress.getLiveVersion(previous)
		segment, err := changes.collectSegment(ctx, s.sampler.getState().Routing, target.Revision)
		if err == nil {
			err = s.checkHistory(ctx, previous, target)
		}
		if err == nil {
			segment.LastChange, err = identifyLastChange(segment.Changes, previous.LastChange)
		}
		if err == nil {
			segment.LiveVersion, err = identifyLiveVersion(segment.Changes, previous.LiveVersion)
		}
		if err != nil {
			return err
		}
		segment.StartSequence = previous.StartSequence
		segment.Marks = slices.Concat([]archive.Mark{previous.GetLastMark()}, s.sampler.takeMarks(previous.Through, segment.Through))
		limitDeadlines(segment.Changes, append(slices.Clone(segment.Marks), target))
		if segment.Through == previous.Through {
			segment.Hidden = previous.Hidden
		}
		previous = segment.Header
		select {
		case output <- segment:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// limitDeadlines corrects the deadlines of changes by their leases and by marks, of which the last follows all changes.
// A shard reports too late a deadline for an old version if its clock has stood still since, or the version has moved.
func limitDeadlines(changes []domain.KeyValue, marks []archive.Mark) {
	for index := range changes {
		change := &changes[index]
		for marks[0].Revision < change.ModRevision {
			marks = marks[1:]
		}
		leaseid.LimitDeadline(change, time.Duration(marks[0].Time.UnixNano()))
	}
}

// prepareSegment completes the header of segment, and encodes it.
func (s *session) prepareSegment(previous link, segment *archive.Segment) (preparedSegment, error) {
	state := s.sampler.getState()
	segment.ArchiveID, segment.ClusterID, segment.Ceiling = previous.ArchiveID, state.ClusterID, max(state.Sequencer.Ceiling, segment.Through)
	segment.Sequence, segment.StartSequence, segment.PreviousDigest, segment.WriteTime = previous.Sequence+1, previous.StartSequence, previous.digest, time.Now().UTC()
	segment.Indexes, segment.Retention = state.Indexes, s.Retention
	s.progress.completeHeader(segment)
	upload, err := s.Archive.PrepareUpload(segment)
	return preparedSegment{link{segment.Header, segment.Digest}, upload}, err
}

// publishSegment repeats a failed upload, but the session's first one only once.
func (s *session) publishSegment(ctx context.Context, segment preparedSegment) (err error) {
	if err = segment.upload.Publish(ctx); err != nil && !s.hasPublished && !isFatal(err) {
		s.pruneArchive(ctx)
		err = segment.upload.Publish(ctx)
	}
	if err == nil && !s.hasPublished {
		err = segment.upload.CheckExclusion(ctx)
	}
	if err != nil && s.hasPublished && !isFatal(err) && ctx.Err() == nil {
		s.ReportMessage("warning: %v; retrying", err)
		for err != nil && !isFatal(err) && backoff.Sleep(ctx, retryDelay) == nil {
			err = segment.upload.Publish(ctx)
		}
		if err == nil {
			s.ReportMessage("the location accepts segments again")
			s.progress.requestCheck()
		}
	}
	if err != nil {
		return err
	}
	s.last, s.hasPublished = segment.link, true
	s.progress.setPublished(segment.Header)
	sendSignal(s.heartbeat)
	return nil
}
