package eventloop

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// forwardTimeout is how long a relay waits for the reply that it passes back.
const forwardTimeout = 5 * time.Second

// forwardRequest carries a request of Origin through one relay to Destination.
type forwardRequest struct {
	Origin, Destination wire.NodeID
	// Envelope is the encoded wire.Envelope of the request.
	Envelope []byte
}

// Code implements wire.Coder.
func (m *forwardRequest) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version3, true)
	wire.CodeInt(c, &m.Origin)
	wire.CodeInt(c, &m.Destination)
	c.CodeBytes(&m.Envelope)
}

// GetKind implements wire.Message.
func (*forwardRequest) GetKind() wire.Kind { return 122 }

// NewForwardRequest returns a message that avoids a failed link to destination: a call with it to any
// node returns the reply of destination to request.
func (l *Loop) NewForwardRequest(destination wire.NodeID, request wire.Message) wire.Message {
	// A request that needs a later version loses fields, so its destination cannot decode it and drops it.
	envelope, _ := wire.AppendInVersion(nil, l.GetActiveVersion(), &wire.Envelope{Message: request})
	return &forwardRequest{Origin: l.ID, Destination: destination, Envelope: envelope}
}

func (l *Loop) handleForwardRequest(caller Caller, request *forwardRequest) {
	if request.Destination != l.ID {
		l.Call(request.Destination, request, forwardTimeout, func(reply wire.Message, err error) {
			if err == nil {
				l.Reply(caller, reply)
			}
		})
		return
	}
	var envelope wire.Envelope
	if wire.Decode(request.Envelope, &envelope) != nil || envelope.Message.GetKind() == request.GetKind() {
		return
	}
	if handler := l.handlers[envelope.Message.GetKind()]; handler != nil {
		handler(Caller{Node: request.Origin, relay: caller.Node, CallID: caller.CallID}, envelope.Message)
	}
}

func init() { wire.Register[forwardRequest]() }
