package catalog

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// adminReplyLifetime is how long the leader keeps a reply to answer copies of its request.
const adminReplyLifetime = 10 * time.Second

// fencedReplyLifetime also covers the retries of a command, since only format version 5 replicates a reply.
const fencedReplyLifetime = time.Minute

// AdminHandler serves one admin request on the catalog leader, in a task that is cancelled when
// leadership ends. The next leader then gets the request again. The caller receives the text of
// the error, and errors.Is still matches the errors of this package.
type AdminHandler func(task *eventloop.Task, method string, body []byte) ([]byte, error)

type adminCall struct {
	pendingCall
	task *eventloop.Task
	// reply is nil while task runs.
	reply *adminReply
}

// SetAdminHandler installs the handler that this node runs while it leads the catalog.
func (c *Client) SetAdminHandler(handler AdminHandler) { c.adminHandler = handler }

// CallAdmin runs the AdminHandler of the catalog leader and returns its result, or ErrUnavailable
// after timeout. On a reply, the local View includes the changes that the handler made.
func (c *Client) CallAdmin(task *eventloop.Task, method string, body []byte, timeout time.Duration) ([]byte, error) {
	return c.sendAdminRequest(task, &adminRequest{position: c.getPosition(), ID: c.newRequestID(), Method: method, Body: body}, timeout)
}

// CallFencedAdmin is CallAdmin for a call whose copies share token, and all follow the catalog version since.
// No copy changes the catalog after one of them has been answered. startVersion is from CreateStartVersion, or zero.
func (c *Client) CallFencedAdmin(task *eventloop.Task, token, since, startVersion uint64, method string, body []byte, timeout time.Duration) ([]byte, error) {
	from := c.getPosition()
	from.Version = min(from.Version, since)
	return c.sendAdminRequest(task, &adminRequest{position: from, ID: catalogstate.GetFenceID(token), Method: method, Body: body, StartVersion: startVersion, ClientVersion: since}, timeout)
}

func (c *Client) sendAdminRequest(task *eventloop.Task, request *adminRequest, timeout time.Duration) ([]byte, error) {
	reply, err := callLeader[*adminReply](c, task, request, timeout)
	if err != nil {
		return nil, err
	}
	c.applyDelta(&reply.Delta)
	if err = reply.Outcome.GetError(); errors.Is(err, catalogstate.ErrSuperseded) {
		err = SupersededError{RefusalVersion: reply.Outcome.Version}
	}
	return reply.Body, err
}

func (c *Client) handleAdmin(caller eventloop.Caller, request *adminRequest) {
	l := c.findLeader(caller, request.position)
	if l == nil {
		return
	}
	call := l.adminCalls[request.ID]
	if call == nil {
		call = &adminCall{}
		call.task = c.loop.StartTask(func(task *eventloop.Task) { l.runAdminHandler(task, request, call) })
		l.adminCalls[request.ID] = call
	}
	call.pendingCall = pendingCall{caller: caller, from: request.position}
	if call.reply != nil {
		c.loop.Reply(caller, call.reply)
	}
}

func (l *leader) runAdminHandler(task *eventloop.Task, request *adminRequest, call *adminCall) {
	// A deposed leader must not answer from its stale state.
	task.Wait(l.machine.group.Confirm)
	c := l.client
	var body []byte
	err := catalogstate.NewError(catalogstate.ErrInvalid, "node %d leads the catalog but has no handler for admin method %q", c.loop.ID, request.Method)
	if c.adminHandler != nil && request.isFenced() {
		fenced := &fencedRequest{adminRequest: request}
		body, err = c.runFencedCall(task, fenced)
		l.leaveAdminScope(fenced.fence, err)
	} else if c.adminHandler != nil {
		body, err = c.adminHandler(task, request.Method, request.Body)
	}
	call.reply = &adminReply{
		Header: l.machine.group.GetHeader(wire.StatusOK), Outcome: catalogstate.NewErrorOutcome(err),
		Body: body, Delta: l.machine.publisher.buildDelta(call.from),
	}
	if errors.Is(err, catalogstate.ErrSuperseded) {
		call.reply.Outcome.Version = c.view.GetState().Version
	}
	c.loop.Reply(call.caller, call.reply)
	lifetime := adminReplyLifetime
	if request.isFenced() && errors.Is(err, catalogstate.ErrUnavailable) {
		lifetime = 0 // The retry has the same ID.
	} else if request.isFenced() {
		lifetime = fencedReplyLifetime
	}
	c.loop.RunAfter(lifetime, func() { delete(l.adminCalls, request.ID) })
}
