package gateway

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

const (
	// refreshInterval is the period of sequencer reads on an otherwise idle gateway. Write retries
	// search the history since the known revision, so it must stay recent.
	refreshInterval = time.Second
	// startupTimeout is how long a request waits for the gateway to become ready.
	startupTimeout = 10 * time.Second
	// revisionTimeout is how long a request waits for the sequencer. It equals the wait for a shard.
	revisionTimeout = 20 * time.Second
	// maxOpenAwaitCount bounds the calls of awaitRevision whose read retains their task, even a canceled one, until it ends.
	maxOpenAwaitCount = 1024
)

var (
	errStarting    = fmt.Errorf("%w: the gateway has not reached the coordinators, or the cluster has no shard yet", ErrUnavailable)
	errNoSequencer = fmt.Errorf("%w: the gateway does not reach a majority of the coordinators", ErrUnavailable)
	errIngesting   = fmt.Errorf("%w: a restore or an import is in progress", ErrUnavailable)
)

type queuedRequest struct {
	deadline time.Duration
	proceed  func(error)
}

// IsReady reports whether the gateway serves requests: it has a routing table and a revision, and
// no restore or import is in progress.
func (g *Gateway) IsReady() bool { return g.checkReadiness() == nil }

func (g *Gateway) checkReadiness() error {
	switch state := g.getState(); {
	case state.IsIngesting:
		return errIngesting
	case len(state.Routing) == 0 || g.GetKnownRevision() == 0 || state.NeedsMigration():
		return errStarting
	}
	return nil
}

// runWhenReady calls proceed once the gateway is ready, or with the reason why it is not.
func (g *Gateway) runWhenReady(proceed func(error)) {
	g.startupQueue = append(g.startupQueue, queuedRequest{g.loop.GetTime() + startupTimeout, proceed})
	g.drainStartupQueue()
}

func (g *Gateway) drainStartupQueue() {
	for len(g.startupQueue) > 0 {
		request, err := g.startupQueue[0], g.checkReadiness()
		if err == errStarting && g.loop.GetTime() < request.deadline { //nolint:errorlint // never wrapped
			return
		}
		g.startupQueue[0], g.startupQueue = queuedRequest{}, g.startupQueue[1:]
		request.proceed(err)
	}
}

// refreshRevision reads the sequencer unless other requests have advanced the known revision.
func (g *Gateway) refreshRevision() {
	if known := g.GetKnownRevision(); g.isRefreshing || known > g.lastKnownRevision {
		g.lastKnownRevision = known
		return
	}
	g.isRefreshing = true
	g.dependencies.Revisions.FetchRevision(func(revision domain.Revision) {
		g.isRefreshing, g.lastKnownRevision = false, revision
		g.drainStartupQueue()
	})
}

// ReadRevision reports a revision at or above that of every operation that has finished. It
// depends on no shard.
func (g *Gateway) ReadRevision(done func(domain.Revision, error)) {
	g.readSpanRevision(keyspace.Span{}, func(result freshRevision, err error) { done(result.current, err) })
}

func (g *Gateway) readSpanRevision(span keyspace.Span, done func(freshRevision, error)) {
	g.runWhenReady(func(err error) {
		if err != nil {
			done(freshRevision{}, err)
			return
		}
		g.fetchRevision(span, done)
	})
}

// fetchRevision reads the sequencer within revisionTimeout. A read cannot be cancelled, so none starts while
// one is overdue: they would accumulate for as long as the outage lasts.
func (g *Gateway) fetchRevision(span keyspace.Span, done func(freshRevision, error)) {
	if g.overdueFetchCount > 0 {
		done(freshRevision{}, errNoSequencer)
		return
	}
	timer := g.loop.RunAfter(revisionTimeout, func() {
		g.overdueFetchCount++
		done(freshRevision{}, errNoSequencer)
	})
	g.readSequencer(span, func(revision freshRevision) {
		if !timer.IsPending() {
			g.overdueFetchCount--
			return
		}
		timer.Stop()
		done(revision, nil)
	})
}

// awaitRevision is readSpanRevision for a task.
func (g *Gateway) awaitRevision(task *eventloop.Task, span keyspace.Span) (revision freshRevision, err error) {
	if g.openAwaitCount >= maxOpenAwaitCount && g.IsReady() {
		return g.awaitCancellableRevision(task)
	}
	task.Wait(func(resolve func()) {
		g.openAwaitCount++
		g.readSpanRevision(span, func(result freshRevision, readErr error) {
			g.openAwaitCount--
			revision, err = result, readErr
			resolve()
		})
	})
	return revision, err
}

// awaitCancellableRevision reads no bound, and leaves nothing behind if task is canceled.
func (g *Gateway) awaitCancellableRevision(task *eventloop.Task) (freshRevision, error) {
	var fetch sequencer.RevisionFetch
	var timer *eventloop.Timer
	defer func() {
		fetch.Cancel()
		timer.Stop()
	}()
	revision := eventloop.Await(task, func(resolve func(domain.Revision)) {
		fetch, timer = g.fetcher.FetchRevision(resolve), g.loop.RunAfter(revisionTimeout, func() { resolve(0) })
	})
	if revision == 0 {
		return freshRevision{}, errNoSequencer
	}
	return freshRevision{current: revision}, nil
}
