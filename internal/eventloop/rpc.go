package eventloop

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// The errors of a call. With either, the request may or may not have been executed.
var (
	ErrTimeout      = errors.New("no reply before the timeout")
	ErrDisconnected = errors.New("connection to the node was lost or refused")
)

// Caller identifies the sender of a message, for Reply.
type Caller struct {
	Node   wire.NodeID
	CallID uint64
}

// maxSpareCallCount bounds the finished calls that a loop keeps for reuse.
const maxSpareCallCount = 4096

type call struct {
	id    uint64
	to    wire.NodeID
	timer Timer
	done  func(wire.Message, error)
}

// Handle makes handler receive every message of type M. Messages without a handler are dropped.
func Handle[M wire.Message](l *Loop, handler func(Caller, M)) {
	var zero M
	l.handlers[zero.GetKind()] = func(caller Caller, message wire.Message) { handler(caller, message.(M)) }
}

// Notify sends a one-way message.
func (l *Loop) Notify(to wire.NodeID, message wire.Message) {
	l.Send(to, wire.Envelope{Message: message})
}

// Reply answers a call. It does nothing for a one-way message.
func (l *Loop) Reply(caller Caller, message wire.Message) {
	if caller.CallID != 0 {
		l.Send(caller.Node, wire.Envelope{CallID: caller.CallID, IsReply: true, Message: message})
	}
}

// Call sends request and later runs done exactly once, with the first reply or an error.
func (l *Loop) Call(to wire.NodeID, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	l.lastCallID++
	pending := l.allocateCall()
	pending.id, pending.to, pending.done = l.lastCallID, to, done
	l.scheduleTimer(&pending.timer, timeout)
	l.calls[pending.id] = pending
	l.Send(to, wire.Envelope{CallID: pending.id, Message: request})
}

func (l *Loop) allocateCall() *call {
	if last := len(l.spareCalls) - 1; last >= 0 {
		spare := l.spareCalls[last]
		l.spareCalls = l.spareCalls[:last]
		return spare
	}
	created := &call{}
	created.timer.callback = func() { l.finishCall(created.id, created.to, nil, ErrTimeout) }
	return created
}

func (l *Loop) finishCall(id uint64, from wire.NodeID, reply wire.Message, err error) {
	if pending := l.calls[id]; pending != nil && pending.to == from {
		delete(l.calls, id)
		pending.timer.Stop()
		done := pending.done
		if pending.done = nil; len(l.spareCalls) < maxSpareCallCount {
			l.spareCalls = append(l.spareCalls, pending)
		}
		done(reply, err)
	}
}

// AddDisconnectListener calls listener when a connection to a node is lost or refused. This is a
// hint for fast failover: the node may be alive, and a failed node may cause no notification.
func (l *Loop) AddDisconnectListener(listener func(wire.NodeID)) {
	l.disconnectListeners = append(l.disconnectListeners, listener)
}

// Deliver dispatches a received message. Only a driver calls it.
func (l *Loop) Deliver(from wire.NodeID, envelope wire.Envelope) {
	if envelope.IsReply {
		l.finishCall(envelope.CallID, from, envelope.Message, nil)
	} else if handler := l.handlers[envelope.Message.GetKind()]; handler != nil {
		handler(Caller{Node: from, CallID: envelope.CallID}, envelope.Message)
	}
}

// DeliverDisconnect notifies the listeners and fails the pending calls to node. Only a driver
// calls it.
func (l *Loop) DeliverDisconnect(node wire.NodeID) {
	var ids []uint64
	for id, pending := range l.calls {
		if pending.to == node {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, listener := range l.disconnectListeners {
		listener(node)
	}
	for _, id := range ids {
		l.finishCall(id, node, nil, ErrDisconnected)
	}
}
