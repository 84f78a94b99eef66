package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// progressRoundTimeout is how long a stalled watch delays the progress of others on its stream.
const progressRoundTimeout = 50 * time.Millisecond

// progressRound answers the progress requests of a stream, one group of requests at a time.
type progressRound struct {
	// isRequested is true if a request has arrived since the last round started.
	isRequested bool
	isRunning   bool
	// isPerWatch is true once the stream has confirmed a cancel. clientv3 panics on progress for the
	// whole stream while it still holds the canceled watch (etcd issue 21969).
	isPerWatch bool
	// target is the result of fetch, the round's sequencer read.
	fetch  sequencer.RevisionFetch
	target domain.Revision
	// waitingCount is the number of watchers with isInProgressRound.
	waitingCount int
	// timer is pending from the sequencer read until the round finishes.
	timer *eventloop.Timer
}

// RequestProgress tells each watch, once it is true, that it has been sent all events through a
// revision at or above a fresh sequencer read. If one revision holds for all watches and the client has
// canceled none, that is one response with NoWatchID. Otherwise each watch gets its own. A watch that
// starts in the future gets none. Concurrent requests may share their responses.
func (s *Stream) RequestProgress() {
	s.runInOrder(command{isProgress: true, run: func() {
		s.progress.isRequested = true
		s.startProgressRound()
		s.finishCommand()
	}})
}

func (s *Stream) startProgressRound() {
	round := &s.progress
	if !round.isRequested || round.isRunning || s.isClosed || s.window.isOverfull() {
		return
	}
	round.isRequested, round.isRunning = false, true
	round.fetch = s.hub.fetcher.FetchRevision(func(revision domain.Revision) {
		round.target = revision
		round.timer = s.hub.loop.RunAfter(progressRoundTimeout, s.finishProgressRound)
		for _, w := range s.watchers {
			if w.getPosition() < revision {
				w.isInProgressRound = true
				round.waitingCount++
				w.awaitProgress(revision)
			}
		}
		if round.waitingCount == 0 {
			s.finishProgressRound()
		}
	})
}

// finishProgressRound reports the watchers that have reached the target. The others report
// individually when they do.
func (s *Stream) finishProgressRound() {
	round := &s.progress
	round.timer.Stop()
	round.isRunning, round.waitingCount = false, 0
	// A client resumes every watch after the stream's progress revision, so that must be at or
	// below each position and at or above all that each watch has been told.
	lowest, highestSent := domain.Revision(1<<63-1), round.target
	for _, w := range s.watchers {
		w.isInProgressRound = false
		lowest, highestSent = min(lowest, w.getReportablePosition()), max(highestSent, w.lastSentRevision)
	}
	if failpoint.IsEnabled("progress-overtakes-events") && len(s.watchers) > 0 {
		s.sendProgress(NoWatchID, highestSent)
	}
	isShared := !round.isPerWatch && len(s.watchers) > 0 && lowest >= highestSent
	if isShared {
		s.sendProgress(NoWatchID, lowest)
	}
	for _, w := range s.watchers {
		if isShared {
			w.lastSentRevision = lowest
		} else if w.getPosition() >= round.target {
			w.sendProgress()
		}
	}
	s.startProgressRound()
}

func (s *Stream) sendProgress(watchID int64, revision domain.Revision) {
	s.send(etcdwire.WatchResponse{Header: etcdwire.Header{Revision: revision}, WatchID: watchID}, controlResponseBytes)
}

func (w *watcher) leaveProgressRound() {
	if !w.isInProgressRound {
		return
	}
	w.isInProgressRound = false
	round := &w.stream.progress
	if round.waitingCount--; round.waitingCount == 0 {
		timer := round.timer
		w.topic.hub.loop.Defer(func() {
			if timer.IsPending() {
				w.stream.finishProgressRound()
			}
		})
	}
}

// getReportablePosition returns the position, or zero if that is a start revision that the
// sequencer may not have reached.
func (w *watcher) getReportablePosition() domain.Revision {
	position := w.getPosition()
	if position == w.StartRevision-1 && position > max(w.topic.Log.Through-1, w.topic.hub.revisions.GetKnownRevision()) {
		return 0
	}
	return position
}

func (w *watcher) sendProgress() {
	if position := w.getReportablePosition(); position > 0 {
		w.lastSentRevision = position
		w.stream.sendProgress(w.ID, position)
	}
}

// awaitProgress makes a progress response due at revision, which the sequencer must have reached.
func (w *watcher) awaitProgress(revision domain.Revision) {
	t := w.topic
	w.progressTarget, w.lastProgressTarget = cmp.Or(w.progressTarget, revision), max(w.lastProgressTarget, revision)
	t.hasProgressWaiters = true
	t.RaiseTarget(revision)
	t.hub.markChanged(t)
}

// checkProgress reports the position if it has reached progressTarget.
func (w *watcher) checkProgress() {
	switch {
	case w.progressTarget == 0:
	case w.getPosition() < w.progressTarget:
		w.topic.hasProgressWaiters = true
	case w.getPosition() < w.lastProgressTarget:
		w.progressTarget, w.topic.hasProgressWaiters = w.lastProgressTarget, true
		w.sendProgress()
	case w.isInProgressRound:
		w.progressTarget = 0
		w.leaveProgressRound()
	default:
		w.progressTarget = 0
		w.sendProgress()
	}
}

// startPeriodicProgress starts the timer for progress_notify or, failing that, for bookmarks.
func (w *watcher) startPeriodicProgress() {
	h := w.topic.hub
	interval, isPermanent := h.options.ProgressInterval, true
	if !w.WithProgress {
		containsWatch := func(prefix string) bool { return keyspace.NewPrefixSpan(prefix).ContainsSpan(w.Span) }
		interval, isPermanent = h.options.BookmarkInterval, slices.ContainsFunc(h.options.BookmarkPrefixes, containsWatch)
	}
	wasReplaying := false
	w.progressTimer = h.loop.RunEvery(interval, func() {
		hasRecentEvents := w.hasRecentEvents
		w.hasRecentEvents = false
		// A busy watch needs bookmarks too: the API server's selector may discard all its events.
		switch {
		case w.stream.window.isOverfull(), w.WithProgress && hasRecentEvents:
		case w.isReplaying() && !w.WithProgress:
			if hasRecentEvents || ((w.SkipsPuts || w.SkipsDeletes || w.Hint != nil) && w.getPosition() > w.lastSentRevision) {
				wasReplaying = true
				w.sendProgress()
			}
		case !isPermanent:
			if w.progressTimer.Stop(); wasReplaying {
				w.sendProgress()
			}
		case w.progressTarget == 0:
			w.awaitProgress(h.revisions.GetKnownRevision())
			w.checkProgress()
		}
	})
}

// isReplaying reports whether the watcher waits for changes that are older than itself.
func (w *watcher) isReplaying() bool {
	return w.getPosition() < w.creationRevision && (w.state != stateLive || !w.topic.isCurrent())
}
