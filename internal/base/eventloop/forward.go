package eventloop

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// forwardRequest carries a request of Origin through one relay to Destination.
type forwardRequest struct {
	Origin, Destination domain.NodeID
	// Envelope is the encoded wire.Envelope of the request.
	Envelope []byte
}

// Code implements codec.Coder.
func (m *forwardRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Origin)
	codec.CodeInt(c, &m.Destination)
	c.CodeBytes(&m.Envelope)
}

// GetKind implements wire.Message.
func (*forwardRequest) GetKind() wire.Kind { return 122 }

// CallThrough is Call through relay, or directly if that equals to. It does not change the table of peers.
func (l *Loop) CallThrough(relay, to domain.NodeID, request wire.Message, timeout time.Duration, done func(wire.Message, error)) {
	if relay != to {
		request = l.newForwardRequest(to, request)
	}
	l.startCall(call{to: relay, done: done}, request, timeout)
}

// NotifyOverPath is Notify over the current path to the recipient. The replicas of a group must use it with each
// other: a relay preserves the leader's term, so no election ends the loss of a message that avoids the relay.
func (l *Loop) NotifyOverPath(to domain.NodeID, message wire.Message) {
	if peer := l.GetPeer(to); peer.IsRelayed {
		to, message = peer.Relay, l.newForwardRequest(to, message)
	}
	l.Notify(to, message)
}

// NotifyCaller is Notify over the path that the message of caller took.
func (l *Loop) NotifyCaller(caller Caller, message wire.Message) {
	if caller.IsRelayed() {
		message = l.newForwardRequest(caller.Node, message)
	}
	l.Notify(caller.GetNextHop(), message)
}

func (l *Loop) newForwardRequest(destination domain.NodeID, request wire.Message) wire.Message {
	// A request that needs a later version loses fields, so its destination cannot decode it and drops it.
	envelope, _ := codec.AppendInVersion(nil, l.GetActiveVersion(), &wire.Envelope{Message: request})
	return &forwardRequest{Origin: l.ID, Destination: destination, Envelope: envelope}
}

func (l *Loop) handleForwardRequest(caller Caller, request *forwardRequest) {
	switch {
	case request.Destination != l.ID && caller.CallID == 0:
		l.Notify(request.Destination, request)
	case request.Destination != l.ID:
		l.CallThrough(request.Destination, request.Destination, request, ProbeTimeout, func(reply wire.Message, err error) {
			if err == nil {
				l.Reply(caller, reply)
			}
		})
	default:
		l.dispatchMessage(Caller{Node: request.Origin, relay: caller.Node, CallID: caller.CallID}, UnwrapMessage(request))
	}
}

// UnwrapMessage returns what message carries through a relay. It returns any other message, and an undecodable one, unchanged.
func UnwrapMessage(message wire.Message) wire.Message {
	if request, isForwarded := message.(*forwardRequest); isForwarded {
		var envelope wire.Envelope
		if codec.Decode(request.Envelope, &envelope) == nil {
			return envelope.Message
		}
	}
	return message
}

func init() { wire.Register[forwardRequest]() }
