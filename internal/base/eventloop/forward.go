package eventloop

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// forwardTimeout is how long a relay waits for the reply that it passes back.
const forwardTimeout = 5 * time.Second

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

// NewForwardRequest returns a message that avoids a failed link to destination: a call with it to any
// node returns the reply of destination to request.
func (l *Loop) NewForwardRequest(destination domain.NodeID, request wire.Message) wire.Message {
	// A request that needs a later version loses fields, so its destination cannot decode it and drops it.
	envelope, _ := codec.AppendInVersion(nil, l.GetActiveVersion(), &wire.Envelope{Message: request})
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
	if codec.Decode(request.Envelope, &envelope) != nil || envelope.Message.GetKind() == request.GetKind() {
		return
	}
	if handler := l.handlers[envelope.Message.GetKind()]; handler != nil {
		handler(Caller{Node: request.Origin, relay: caller.Node, CallID: caller.CallID}, envelope.Message)
	}
}

func init() { wire.Register[forwardRequest]() }
