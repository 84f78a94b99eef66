package wire

import "fmt"

// Kind identifies a message type on the wire. The ranges are: shard 1-39, replication 40-59,
// sequencer 60-69, catalog 70-99, controller 100-119, progress and forwarding 120-129.
type Kind uint8

// FirstTestKind starts the range of the kinds that only tests use.
const FirstTestKind Kind = 240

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

// DiscoveryMessage marks a message by which a node without a cluster finds one. Its handler must be safe
// whichever cluster the sender's disk belongs to.
type DiscoveryMessage interface {
	Message
	MarkDiscovery()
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

// ListMessages returns a new, zero message of each registered type.
func ListMessages() (messages []Message) {
	for _, newMessage := range constructors {
		if newMessage != nil {
			messages = append(messages, newMessage())
		}
	}
	return messages
}

// Envelope is a message with its RPC correlation.
type Envelope struct {
	// CallID is zero for a one-way message.
	CallID  uint64
	IsReply bool
	Message Message
	// Version is the version in which a received message was encoded.
	Version Version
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
		e.Message, e.Version = constructors[kind](), c.version
	}
	e.Message.Code(c)
}
