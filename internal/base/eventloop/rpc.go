package eventloop

import (
	"cmp"
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The errors of a call. With either, the request may or may not have been executed.
var (
	ErrTimeout      = errors.New("no reply before the timeout")
	ErrDisconnected = errors.New("connection to the node was lost or refused")
)

// minExpiryInterval bounds how often a loop scans its calls while many of them time out.
const minExpiryInterval = time.Millisecond

// Caller identifies the sender of a message, for Reply.
type Caller struct {
	Node domain.NodeID
	// relay is the node that forwarded the request and passes the reply back, or zero.
	relay  domain.NodeID
	CallID uint64
}

// IsRelayed reports whether the message has come through a relay.
func (c Caller) IsRelayed() bool { return c.relay != 0 }

// GetNextHop returns the node to which answers are sent.
func (c Caller) GetNextHop() domain.NodeID { return cmp.Or(c.relay, c.Node) }

// Handle makes handler receive every message of type M. Messages without a handler are dropped.
func Handle[M wire.Message](l *Loop, handler func(Caller, M)) {
	var zero M
	l.handlers[zero.GetKind()] = func(caller Caller, message wire.Message) { handler(caller, message.(M)) }
}

// Notify sends a one-way message.
func (l *Loop) Notify(to domain.NodeID, message wire.Message) {
	l.Send(to, wire.Envelope{Message: message})
}

// Reply answers a call. It does nothing for a one-way message.
func (l *Loop) Reply(caller Caller, message wire.Message) {
	if caller.CallID != 0 {
		l.Send(caller.GetNextHop(), wire.Envelope{CallID: caller.CallID, IsReply: true, Message: message})
	}
}

// Call sends request over the current path to its recipient, and later runs done exactly once, with the first reply or an error.
// It times out early once a far faster path is known, because timeout may allow for the round trip of the old one.
func (l *Loop) Call(to domain.NodeID, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	l.CallWithLateReply(to, request, timeout, 0, done)
}

// CallWithLateReply is Call, but after ErrTimeout it runs done once more: with a reply that arrives within
// lateReplyTimeout, unless that is zero, or with an error.
func (l *Loop) CallWithLateReply(to domain.NodeID, request wire.Message, timeout, lateReplyTimeout time.Duration, done func(wire.Message, error)) {
	peer := l.GetPeer(to)
	path := &peer.Direct
	if peer.IsRelayed {
		to, request, path = peer.Relay, l.newForwardRequest(to, request), &peer.Relayed
	}
	path.ExpectReply()
	l.startCall(call{to: to, path: path, lateReplyTimeout: lateReplyTimeout, done: done}, request, timeout)
}

func (l *Loop) startCall(started call, request wire.Message, timeout time.Duration) {
	started.sendTime = l.GetTime()
	started.deadline = started.sendTime + timeout
	l.scheduleCallExpiry(started.deadline)
	l.Send(started.to, wire.Envelope{CallID: l.calls.addCall(started), Message: request})
}

// scheduleCallExpiry makes expireCalls run at deadline or earlier. Nearly all calls end long before
// their timeout, so they share one timer.
func (l *Loop) scheduleCallExpiry(deadline time.Duration) {
	if !l.callTimer.IsPending() || deadline < l.callTimer.deadline {
		l.callTimer.Stop()
		l.callTimer = l.RunAfter(deadline-l.GetTime(), l.expireCalls)
	}
}

func (l *Loop) expireCalls() {
	now := l.GetTime()
	l.failCalls(ErrTimeout, l.calls.listCalls(func(pending *call) bool { return pending.deadline <= now }))
	if deadline, hasCall := l.calls.findEarliestDeadline(); hasCall {
		l.scheduleCallExpiry(max(deadline, now+minExpiryInterval))
	}
}

func (l *Loop) failCalls(err error, failed []call) {
	for _, pending := range failed {
		if current := l.calls.findCall(pending.id, pending.to); current != nil && current.lateReplyTimeout > 0 && errors.Is(err, ErrTimeout) {
			current.deadline, current.lateReplyTimeout = l.GetTime()+current.lateReplyTimeout, 0
			l.scheduleCallExpiry(current.deadline)
			pending.done(nil, err)
		} else {
			l.finishCall(pending.id, pending.to, nil, err)
		}
	}
}

func (l *Loop) finishCall(id uint64, from domain.NodeID, reply wire.Message, err error) {
	finished := l.calls.removeCall(id, from)
	if finished.path != nil && err == nil {
		finished.path.RecordReply(l.GetTime() - finished.sendTime)
	}
	if finished.done != nil {
		finished.done(reply, err)
	}
}

// AddDisconnectListener calls listener when a connection to a node is lost or refused. This is a
// hint for fast failover: the node may be alive, and a failed node may cause no notification.
func (l *Loop) AddDisconnectListener(listener func(domain.NodeID)) {
	l.disconnectListeners = append(l.disconnectListeners, listener)
}

// Deliver dispatches a received message. Only a driver calls it.
func (l *Loop) Deliver(from domain.NodeID, envelope wire.Envelope) {
	if from != l.ID {
		l.RaiseActiveVersion(envelope.Version)
	}
	if envelope.IsReply {
		l.finishCall(envelope.CallID, from, envelope.Message, nil)
	} else {
		l.dispatchMessage(Caller{Node: from, CallID: envelope.CallID}, envelope.Message)
	}
}

func (l *Loop) dispatchMessage(caller Caller, message wire.Message) {
	if handler := l.handlers[message.GetKind()]; handler != nil {
		handler(caller, message)
	} else if forwarded, ok := message.(*forwardRequest); ok && caller.relay == 0 {
		l.handleForwardRequest(caller, forwarded)
	} else if _, ok := message.(*ping); ok {
		l.Reply(caller, message)
	}
}

// DisconnectCause tells whether a disconnect may be due to the size of packets; see Path.NeedsLargePing.
type DisconnectCause int

const (
	// ConnectionLost follows an established connection that has stalled or was reset.
	ConnectionLost DisconnectCause = iota
	// ConnectionEnded follows one that has delivered all of the peer's messages, or a dial without an answer.
	ConnectionEnded
	// ConnectionRefused shows that the peer's process has ended, which explains any earlier ConnectionLost.
	ConnectionRefused
)

// DeliverDisconnect is DeliverDisconnectWithCause for ConnectionLost.
func (l *Loop) DeliverDisconnect(node domain.NodeID) {
	l.DeliverDisconnectWithCause(node, ConnectionLost)
}

// DeliverDisconnectWithCause notifies the listeners, unless node is relayed, and fails the pending calls to node. Only a driver
// calls it.
func (l *Loop) DeliverDisconnectWithCause(node domain.NodeID, cause DisconnectCause) {
	failed := l.calls.listCalls(func(pending *call) bool { return pending.to == node })
	peer := l.InspectPeer(node)
	if peer.Direct.isAwaited, peer.Direct.isDisconnected = true, true; cause != ConnectionEnded {
		peer.Direct.NeedsLargePing = peer.IsProbed && cause == ConnectionLost
	}
	for _, listener := range l.disconnectListeners {
		if !peer.IsRelayed {
			listener(node)
		}
	}
	l.failCalls(ErrDisconnected, failed)
}
