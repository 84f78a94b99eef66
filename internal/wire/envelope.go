package wire

import "fmt"

// Kind identifies a message type on the wire. The ranges are: shard 1-39, replication 40-59,
// sequencer 60-69, catalog 70-99, controller 100-119, tests 240-255.
type Kind uint8

// Message is a node-to-node message. Implementations are pointers to structs.
type Message interface {
	Coder
	// GetKind returns a constant, also for a nil receiver.
	GetKind() Kind
}

// BulkMessage marks a message that may be large and must not delay other messages.
type BulkMessage interface {
	Message
	MarkBulk()
}

var constructors [256]func() Message

// Register makes the message type *T decodable. Call it from an init function.
func Register[T any, P interface {
	*T
	Message
}]() {
	kind := P(nil).GetKind()
	if constructors[kind] != nil {
		panic(fmt.Sprintf("message kind %d is registered twice", kind))
	}
	constructors[kind] = func() Message { return P(new(T)) }
}

// Envelope is a message with its RPC correlation.
type Envelope struct {
	// CallID is zero for a one-way message.
	CallID  uint64
	IsReply bool
	Message Message
}

// Code implements Coder.
func (e *Envelope) Code(c *Codec) {
	var kind Kind
	if !c.isDecoding {
		kind = e.Message.GetKind()
	}
	CodeInt(c, &kind)
	CodeInt(c, &e.CallID)
	c.CodeBool(&e.IsReply)
	if c.isDecoding {
		if constructors[kind] == nil {
			c.SetError(fmt.Errorf("unknown message kind %d", kind))
			return
		}
		e.Message = constructors[kind]()
	}
	e.Message.Code(c)
}
