package continuous

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

// sampler dates the cluster's revisions. It is safe for concurrent use.
type sampler struct {
	cluster *clusterclient.Cluster
	// added signals a new mark, and is closed after the last one.
	added chan struct{}
	// readMutex orders the reads of the revision, so that marks ascend.
	readMutex sync.Mutex

	mutex sync.Mutex
	state *cluster.State
	// marks are not in a segment yet.
	marks []archive.Mark
}

func newSampler(c *clusterclient.Cluster) *sampler {
	return &sampler{cluster: c, state: c.State, added: make(chan struct{}, 1)}
}

// addPastMarks dates the time without a writer, as far as the catalog knows it. It precedes run.
func (s *sampler) addPastMarks(ctx context.Context, startTime time.Time) {
	const maxMarkCount, timeout = 512, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	step := max(time.Since(startTime)/maxMarkCount, segmentInterval)
	for pastTime := time.Now().Add(-step); pastTime.After(startTime); pastTime = pastTime.Add(-step) {
		revision, err := s.cluster.FindRevision(ctx, pastTime)
		if err != nil {
			break
		} else if len(s.marks) == 0 || revision <= s.marks[len(s.marks)-1].Revision {
			s.marks = append(s.marks, newMark(revision, pastTime))
		}
	}
	slices.Reverse(s.marks)
}

// newMark has the precision of a base's name.
func newMark(revision domain.Revision, markTime time.Time) archive.Mark {
	return archive.Mark{Revision: revision, Time: markTime.Add(time.Microsecond).Truncate(time.Microsecond).UTC()}
}

// run adds a mark every segmentInterval, and a last one once stopped is closed.
func (s *sampler) run(ctx context.Context, stopped <-chan struct{}) error {
	ticker := time.NewTicker(segmentInterval)
	defer ticker.Stop()
	for isLast := false; ; {
		if _, err := s.readMark(ctx, func(marks []archive.Mark, mark archive.Mark) []archive.Mark { return append(marks, mark) }); err != nil {
			return err
		} else if isLast {
			close(s.added)
			return nil
		}
		sendSignal(s.added)
		select {
		case <-ticker.C:
		case <-stopped:
			isLast = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// restartMarks returns a new mark, and discards all earlier ones.
func (s *sampler) restartMarks(ctx context.Context) (archive.Mark, error) {
	return s.readMark(ctx, func([]archive.Mark, archive.Mark) []archive.Mark { return nil })
}

func (s *sampler) readMark(ctx context.Context, updateMarks func([]archive.Mark, archive.Mark) []archive.Mark) (archive.Mark, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	revision, state, err := s.cluster.ReadRevision(ctx, s.getState())
	if err != nil {
		return archive.Mark{}, err
	}
	mark := newMark(revision, time.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.marks = state, updateMarks(s.marks, mark)
	return mark, nil
}

func (s *sampler) getState() *cluster.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// waitForMark returns the last mark that takeMarks has not taken. isOpen is false if none will follow.
func (s *sampler) waitForMark(ctx context.Context) (mark archive.Mark, isOpen bool, err error) {
	for isOpen = true; ; {
		s.mutex.Lock()
		marks := s.marks
		s.mutex.Unlock()
		if len(marks) > 0 {
			return marks[len(marks)-1], true, nil
		} else if !isOpen {
			return mark, false, nil
		}
		select {
		case _, isOpen = <-s.added:
		case <-ctx.Done():
			return mark, false, context.Cause(ctx)
		}
	}
}

// takeMarks removes the marks at or below through, and returns those of them that are at or above after.
func (s *sampler) takeMarks(after, through domain.Revision) (taken []archive.Mark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.marks) > 0 && s.marks[0].Revision <= through; s.marks = s.marks[1:] {
		if s.marks[0].Revision >= after {
			taken = append(taken, s.marks[0])
		}
	}
	return taken
}

// sendSignal does not block. The channel must have a buffer.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
