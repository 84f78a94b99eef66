package catalog

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// An interrupted command has no reply that fences its call. So a call may overwrite the effect
// of another command only if its client has run since that command started.
//
// Each command with an AdminScope starts by creating a catalog version, its start version. The state machine refuses a
// proposal if a receipt of a conflicting scope has a start version that its client has not seen. That refusal is the reply of the
// call. A running client repeats the command in a new call, with the version of the refusal and the same start version.
// So a repetition supersedes no call that the first one would not, and concurrent commands do not starve each other.

// repetitionTimeout is how long the leader awaits the repetition of a superseded call. It affects only timing.
const repetitionTimeout = 5 * time.Second

// SupersededError is the ErrSuperseded of CallFencedAdmin.
type SupersededError struct {
	// RefusalVersion is the leader's catalog version at its reply.
	RefusalVersion uint64
}

func (SupersededError) Error() string { return ErrSuperseded.Error() }
func (SupersededError) Unwrap() error { return ErrSuperseded }

// AdminScope names what an admin call may overwrite. The zero value conflicts with nothing.
type AdminScope struct {
	Object string
	// Span limits the scope to a part of Object. The zero value is all of it.
	Span keyspace.Span
	// Dependencies names the objects whose change would revert the call. Calls that share one do not conflict.
	Dependencies []string
}

// canOverwrite reports whether a call of scope s may revert one of scope other.
func (s *AdminScope) canOverwrite(other *AdminScope) bool {
	return s.Object == other.Object && s.Span.Overlaps(other.Span) || slices.Contains(other.Dependencies, s.Object)
}

// scopeFence is the scope and the versions of the call of a proposal. Without a scope, it is zero.
type scopeFence struct {
	AdminScope
	StartVersion uint64
	// ClientVersion is a catalog version that the client has received. It is at least StartVersion.
	ClientVersion uint64
}

// Code implements codec.Coder.
func (m *scopeFence) Code(c *codec.Codec) {
	if c.RequireVersion(codec.Version5, m.Object != "") {
		c.CodeString(&m.Object)
		c.CodeString(&m.Span.Start)
		c.CodeString(&m.Span.End)
		codec.CodeList(c, &m.Dependencies, func(object *string, c *codec.Codec) { c.CodeString(object) })
		codec.CodeInt(c, &m.StartVersion)
		codec.CodeInt(c, &m.ClientVersion)
	}
}

// CreateStartVersion changes only the catalog's version. Result.Version is above each version that existed before.
type CreateStartVersion struct {
	_ struct{} `since:"5"`
}

func (CreateStartVersion) apply(*transaction) error { return nil }

// isSuperseded ignores the evicted receipts, since a request that one of them supersedes is too old.
func (s *store) isSuperseded(request *proposal, command Command) bool {
	// A reply without commands overwrites nothing, and the call's earlier proposals may have applied.
	if finish, isReply := command.(finishAdminCall); request.Fence.Object == "" || isReply && len(finish.Commands) == 0 {
		return false
	}
	return slices.ContainsFunc(s.receipts, func(other receipt) bool {
		return other.Fence.StartVersion > request.Fence.ClientVersion && request.Fence.canOverwrite(&other.Fence.AdminScope)
	})
}

// pendingRepetition is a superseded call whose repetition has not finished.
type pendingRepetition struct {
	scope AdminScope
	// refusalVersion is at most the scopeFence.ClientVersion of the repetition.
	refusalVersion uint64
	// hasRepeated is set once a repetition of the command has arrived, so an interrupted command delays no other.
	hasRepeated bool
	isRunning   bool
}

// EnterAdminScope sets the scope of the AdminHandler that task runs, before that reads the state. It waits for the
// repetitions that the call could supersede, so that a loop of fast commands does not starve a slow one.
func (c *Client) EnterAdminScope(task *eventloop.Task, scope AdminScope) {
	request, l := c.fencedRequests[task], c.leader
	if request == nil {
		return
	}
	// A start version from before a catalog recovery may exceed the current version, and would then supersede all calls.
	startVersion := min(request.StartVersion, c.view.GetState().Version)
	request.fence = scopeFence{AdminScope: scope, StartVersion: startVersion, ClientVersion: max(request.ClientVersion, request.Version)}
	if own := l.repetitions[startVersion]; own != nil {
		own.hasRepeated, own.isRunning = true, true
	}
	for l.canSupersedeRepetition(&request.fence) {
		l.repetitionEnded.Wait(task, fencedReplyLifetime)
	}
}

func (l *leader) canSupersedeRepetition(fence *scopeFence) bool {
	for _, pending := range l.repetitions {
		if pending.hasRepeated && fence.StartVersion > pending.refusalVersion && pending.scope.canOverwrite(&fence.AdminScope) {
			return true
		}
	}
	return false
}

// leaveAdminScope updates l.repetitions after the call with fence has ended with err.
func (l *leader) leaveAdminScope(fence scopeFence, err error) {
	if fence.Object == "" {
		return
	}
	previous := l.repetitions[fence.StartVersion]
	endRepetition := func() {
		delete(l.repetitions, fence.StartVersion)
		l.repetitionEnded.Broadcast()
	}
	if endRepetition(); !errors.Is(err, ErrSuperseded) {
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
