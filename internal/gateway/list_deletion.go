package gateway

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// maxRestartDelay bounds the random delay before a list replaces a snapshot that is inside a range deletion.
const maxRestartDelay = 20 * time.Millisecond

var (
	// ErrDeletionPending ends a list whose wait for a range deletion has timed out. It wraps ErrUnavailable.
	ErrDeletionPending = fmt.Errorf("%w: a DeleteRange of these keys has not finished; see `kshard status`", ErrUnavailable)
	// ErrHiddenRevision refuses a revision at which the keys may have a part of a range deletion. It wraps ErrCompacted.
	ErrHiddenRevision = fmt.Errorf("%w: it is inside a DeleteRange", ErrCompacted)
)

// HiddenRevisionError is ErrHiddenRevision with the last revision before the deletion.
type HiddenRevisionError struct{ PreviousRevision domain.Revision }

func (e HiddenRevisionError) Error() string {
	return fmt.Sprintf("%v that follows revision %d", ErrHiddenRevision, e.PreviousRevision)
}

func (HiddenRevisionError) Unwrap() error { return ErrHiddenRevision }

// isPinned reports whether the list returns the state that the events through its revision give, also inside a range deletion.
func (l *List) isPinned() bool { return l.request.Revision > 0 && !l.request.NeedsWholeDeletions }

// getDeletionTimeout returns for how long the list may still wait for range deletions.
func (l *List) getDeletionTimeout() time.Duration {
	now := l.gateway.loop.GetTime()
	l.deletionDeadline = cmp.Or(l.deletionDeadline, now+shardclient.RequestTimeout)
	return l.deletionDeadline - now
}

// waitForDeletions returns nil once the view shows no unfinished deletion that may hide the snapshot. That is necessary
// because a recovered shard may lack its fence. The list holds no memory, scan slot or turn meanwhile.
func (r *listReader) waitForDeletions(task *eventloop.Task) error {
	for !r.isPinned() && r.gateway.getState().IsDeletingSpan(r.request.Span, r.snapshot) {
		if previous := r.findLaterCommit(); previous > 0 {
			return HiddenRevisionError{previous}
		}
		r.gateway.starts.releaseTurn(r.List)
		if r.isSpeculative() || !r.gateway.viewChanges.Wait(task, r.getDeletionTimeout()) {
			return ErrDeletionPending
		}
	}
	return nil
}

// findLaterCommit returns the revision of a deletion that may hide the snapshot and follows firstSnapshot, or zero.
func (r *listReader) findLaterCommit() domain.Revision {
	for _, deletion := range r.gateway.getState().Deletions {
		if deletion.Phase == cluster.DeletionCommitted && deletion.Span.Overlaps(r.request.Span) && deletion.Revision < r.snapshot && r.canUseSnapshot(deletion.Revision) {
			return deletion.Revision
		}
	}
	return 0
}

// canUseSnapshot reports whether an unpinned list may read revision. An ingest adds keys at past revisions.
func (l *List) canUseSnapshot(revision domain.Revision) bool {
	return l.firstSnapshot > 0 && revision >= max(l.firstSnapshot, l.gateway.getState().IngestRevision)
}

func (r *listReader) setUnpinnedSnapshot(fresh freshRevision) {
	r.snapshot, r.minClosed, r.firstSnapshot = fresh.current, fresh.minClosed, cmp.Or(r.firstSnapshot, fresh.current)
	if r.canUseSnapshot(r.nextSnapshot) && r.nextSnapshot < fresh.current {
		r.snapshot, r.headerRevision, r.minClosed = r.nextSnapshot, r.nextSnapshot, 0
	}
	r.nextSnapshot = 0
}

// replaceHiddenSnapshot returns errRestart, unless the list has waited too long. previousRevision precedes the deletion that hides
// the snapshot. If the list may read that revision, it has only missed the gap between two deletions, and need not await another.
func (l *List) replaceHiddenSnapshot(task *eventloop.Task, previousRevision domain.Revision) error {
	if l.nextSnapshot = previousRevision; l.getDeletionTimeout() <= 0 && !l.canUseSnapshot(previousRevision) {
		return ErrDeletionPending
	}
	l.account.releaseBuffered()
	l.gateway.starts.releaseTurn(l)
	task.Sleep(time.Duration(task.Loop.Random.Int64N(int64(maxRestartDelay))))
	return errRestart
}

// CountKeys returns the only chunk of a list of request without keys.
func (g *Gateway) CountKeys(task *eventloop.Task, request ListRequest) (counted *Chunk, err error) {
	var list *List
	defer func() { list.Close() }()
	request.IsCountOnly = true
	task.Wait(func(resolve func()) {
		list = g.StartList(request, func(chunk *Chunk, listErr error) {
			counted, err = chunk, listErr
			resolve()
		})
	})
	return counted, err
}
