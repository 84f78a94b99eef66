package gateway

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// deletionPollInterval is the delay before a list restarts for a deletion that the view does not show.
const deletionPollInterval = 20 * time.Millisecond

var (
	// ErrDeletionPending ends a list that has waited for a range deletion in vain. It wraps ErrUnavailable.
	ErrDeletionPending = fmt.Errorf("%w: a DeleteRange of these keys has not finished; see `kshard status`", ErrUnavailable)
	// ErrHiddenRevision refuses a revision at which the keys may have a part of a range deletion. It wraps ErrCompacted.
	ErrHiddenRevision = fmt.Errorf("%w: it is inside a DeleteRange", ErrCompacted)
)

// waitForDeletion returns errRestart once the view shows no deletion that delays a read at snapshot. The list holds
// no memory and no scan slot meanwhile.
func (l *List) waitForDeletion(task *eventloop.Task, snapshot domain.Revision) error {
	g := l.gateway
	l.account.releaseBuffered()
	l.deletionDeadline = cmp.Or(l.deletionDeadline, g.loop.GetTime()+shardclient.RequestTimeout)
	if !g.getState().IsDeletingSpan(l.request.Span, snapshot) {
		task.Sleep(deletionPollInterval)
	}
	for g.loop.GetTime() < l.deletionDeadline {
		if !g.getState().IsDeletingSpan(l.request.Span, snapshot) {
			return errRestart
		}
		g.viewChanges.Wait(task, l.deletionDeadline-g.loop.GetTime())
	}
	return ErrDeletionPending
}
