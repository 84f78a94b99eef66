package catalog

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// repetitionTimeout is how long the leader awaits the repetition of a superseded call. It affects only timing.
const repetitionTimeout = 5 * time.Second

// SupersededError is the ErrSuperseded of CallFencedAdmin.
type SupersededError struct {
	// RefusalVersion is the leader's catalog version at its reply.
	RefusalVersion uint64
}

func (SupersededError) Error() string { return catalogstate.ErrSuperseded.Error() }
func (SupersededError) Unwrap() error { return catalogstate.ErrSuperseded }

// pendingRepetition is a superseded call whose repetition has not finished.
type pendingRepetition struct {
	scope catalogstate.AdminScope
	// refusalVersion is at most the ScopeFence.ClientVersion of the repetition.
	refusalVersion uint64
	// hasRepeated is set once a repetition of the command has arrived, so an interrupted command delays no other.
	hasRepeated bool
	isRunning   bool
}

// EnterAdminScope sets the scope of the AdminHandler that task runs, before that reads the state. It waits for the
// repetitions that the call could supersede, so that a loop of fast commands does not starve a slow one.
func (c *Client) EnterAdminScope(task *eventloop.Task, scope catalogstate.AdminScope) {
	request, l := c.fencedRequests[task], c.leader
	if request == nil {
		return
	}
	// A start version from before a catalog recovery may exceed the current version, and would then supersede all calls.
	startVersion := min(request.StartVersion, c.view.GetState().Version)
	request.fence = catalogstate.ScopeFence{AdminScope: scope, StartVersion: startVersion, ClientVersion: max(request.ClientVersion, request.Version)}
	if own := l.repetitions[startVersion]; own != nil {
		own.hasRepeated, own.isRunning = true, true
	}
	for l.canSupersedeRepetition(&request.fence) {
		l.repetitionEnded.Wait(task, fencedReplyLifetime)
	}
}

func (l *leader) canSupersedeRepetition(fence *catalogstate.ScopeFence) bool {
	for _, pending := range l.repetitions {
		if pending.hasRepeated && fence.StartVersion > pending.refusalVersion && pending.scope.CanOverwrite(&fence.AdminScope) {
			return true
		}
	}
	return false
}

// leaveAdminScope updates l.repetitions after the call with fence has ended with err.
func (l *leader) leaveAdminScope(fence catalogstate.ScopeFence, err error) {
	if fence.Object == "" {
		return
	}
	previous := l.repetitions[fence.StartVersion]
	endRepetition := func() {
		delete(l.repetitions, fence.StartVersion)
		l.repetitionEnded.Broadcast()
	}
	if endRepetition(); !errors.Is(err, catalogstate.ErrSuperseded) {
		return
	}
	pending := &pendingRepetition{scope: fence.AdminScope, refusalVersion: l.client.view.GetState().Version, hasRepeated: previous != nil}
	l.repetitions[fence.StartVersion] = pending
	l.client.loop.RunAfter(repetitionTimeout, func() {
		if l.repetitions[fence.StartVersion] == pending && !pending.isRunning {
			endRepetition()
		}
	})
}
