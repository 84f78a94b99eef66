// Package wire defines the envelope of node-to-node messages, and the messages of the shard protocol. Its
// registry is constant after the init functions, and a message belongs to the goroutine that holds it.
package wire

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// Kind identifies a message type on the wire. The ranges are: shard 1-39, replication 40-59,
// sequencer 60-69, catalog 70-99, controller 100-119, progress and forwarding 120-129.
type Kind uint8

// FirstTestKind starts the range of the kinds that only tests use.
const FirstTestKind Kind = 240

// Message is a node-to-node message. Implementations are pointers to structs.
type Message interface {
	codec.Coder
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
	Version codec.Version
}

// Code implements codec.Coder.
func (e *Envelope) Code(c *codec.Codec) {
	var kind Kind
	if !c.IsDecoding() {
		kind = e.Message.GetKind()
	}
	codec.CodeInt(c, &kind)
	codec.CodeInt(c, &e.CallID)
	c.CodeBool(&e.IsReply)
	if c.IsDecoding() {
		if constructors[kind] == nil {
			c.SetError(fmt.Errorf("unknown message kind %d", kind))
			return
		}
		e.Message, e.Version = constructors[kind](), c.GetVersion()
	}
	e.Message.Code(c)
}
