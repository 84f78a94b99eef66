package continuous

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

// maxMarkDistance is the time without a mark above which the sampler asks the catalog.
const maxMarkDistance = 2 * segmentInterval

// sampler dates the cluster's revisions. It is safe for concurrent use.
type sampler struct {
	cluster *clusterclient.Cluster
	// added signals a new mark, and is closed after the last one.
	added chan struct{}
	// readMutex orders the reads of the revision, so that marks ascend.
	readMutex sync.Mutex
	// lastMark is the last one that was added, or zero. It needs readMutex once run has started.
	lastMark archive.Mark

	mutex sync.Mutex
	state *cluster.State
	// marks are not in a segment yet.
	marks []archive.Mark
	// stopRevision is that of the first mark that was read after the stop signal, or zero.
	stopRevision domain.Revision
}

func newSampler(c *clusterclient.Cluster) *sampler {
	return &sampler{cluster: c, state: c.State, added: make(chan struct{}, 1)}
}

// findPastMarks dates the time since lastMark with the catalog's samples, whose distance grows with their age.
// A mark without an answer is zero, and several may have one revision.
func (s *sampler) findPastMarks(ctx context.Context) (marks []archive.Mark) {
	const ageDivisor, timeout = 100, 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// Each pass covers the duration of the previous one.
	for startTime := s.lastMark.Time; time.Since(startTime) > maxMarkDistance && ctx.Err() == nil; {
		var pastTimes []time.Time
		now := time.Now().UTC()
		for age := time.Duration(0); age < now.Sub(startTime); age += max(age/ageDivisor, segmentInterval/2) {
			pastTimes = append(pastTimes, now.Add(-age))
		}
		found := make([]archive.Mark, len(pastTimes))
		var calls errgroup.Group
		calls.SetLimit(clusterclient.MaxCallCount)
		for index, pastTime := range pastTimes {
			calls.Go(func() (err error) {
				found[index], err = s.findSample(ctx, pastTime)
				return err
			})
		}
		_ = calls.Wait() // A restore refuses a time without a mark.
		slices.Reverse(found)
		marks, startTime = append(marks, found...), now
	}
	return marks
}

// findSample returns the catalog's last sample before pastTime, with a time that is no earlier than its own.
func (s *sampler) findSample(ctx context.Context, pastTime time.Time) (archive.Mark, error) {
	var age time.Duration
	revision, err := s.cluster.FindRevision(ctx, pastTime)
	if err == nil {
		err = s.cluster.CallController(ctx, admin.MethodFindAge, admin.FindAgeRequest{Revision: revision}, &age)
	}
	if err != nil {
		return archive.Mark{}, err
	}
	return newMark(revision, slices.MinFunc([]time.Time{pastTime, time.Now().Add(-age)}, time.Time.Compare)), nil
}

// newMark has the precision of a base's name.
func newMark(revision domain.Revision, markTime time.Time) archive.Mark {
	return archive.Mark{Revision: revision, Time: markTime.Add(time.Microsecond).Truncate(time.Microsecond).UTC()}
}

// run adds a mark every segmentInterval, and one as soon as stopped is closed, until finished is closed.
func (s *sampler) run(ctx context.Context, stopped, finished <-chan struct{}) error {
	ticker := time.NewTicker(segmentInterval)
	defer ticker.Stop()
	for isStopping := false; ; {
		if err := s.addMark(ctx, isStopping); err != nil {
			return err
		}
		sendSignal(s.added)
		select {
		case <-ticker.C:
		case <-stopped:
			isStopping, stopped = true, nil
		case <-finished:
			close(s.added)
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// addMark also dates the time since the last mark, if that is long: after a restart, a pause or an outage.
func (s *sampler) addMark(ctx context.Context, isStopping bool) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	var pastMarks []archive.Mark
	mark, err := s.readMark(ctx, s.getState())
	if err == nil && s.lastMark.Revision > 0 && mark.Time.Sub(s.lastMark.Time) > maxMarkDistance {
		// The pause may have been between the revision and the time of mark.
		pastMarks = s.findPastMarks(ctx)
		mark, err = s.readMark(ctx, s.getState())
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, past := range pastMarks {
		if past.Revision > s.lastMark.Revision && past.Revision <= mark.Revision && past.Time.After(s.lastMark.Time) {
			s.marks, s.lastMark = append(s.marks, past), past
		}
	}
	if s.marks, s.lastMark = append(s.marks, mark), mark; isStopping {
		s.stopRevision = cmp.Or(s.stopRevision, mark.Revision)
	}
	return nil
}

// restartMarks returns a new mark, and discards all earlier ones. It reads the state again, because a rollback lowers its version.
func (s *sampler) restartMarks(ctx context.Context) (archive.Mark, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	outdated := *s.getState()
	outdated.Version = 0
	mark, err := s.readMark(ctx, &outdated)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marks, s.lastMark = nil, mark
	return mark, err
}

func (s *sampler) readMark(ctx context.Context, known *cluster.State) (archive.Mark, error) {
	revision, state, err := s.cluster.ReadRevision(ctx, known)
	if err != nil {
		return archive.Mark{}, err
	}
	mark := newMark(revision, time.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
	return mark, nil
}

func (s *sampler) getStopRevision() domain.Revision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stopRevision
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
