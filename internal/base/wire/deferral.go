package wire

// Deferral is the number of the sender's ticks for which a message may wait for another one to the same node,
// in order to share its packet. No message waits on a node whose tick interval is zero.
type Deferral uint8

// The values of Deferral.
const (
	// DeferNever suits a step of a batch that has waited for its tick already. It is the default.
	DeferNever Deferral = iota
	// DeferOneTick suits requests, which arise one at a time.
	DeferOneTick
	// DeferTwoTicks costs no packet on a link that carries one in each interval, whatever its phase.
	DeferTwoTicks
)

// DeferrableMessage is a message that is frequent under load, and need not be sent at once.
type DeferrableMessage interface {
	Message
	GetDeferral() Deferral
}

// GetDeferral implements DeferrableMessage.
func (*WriteRequest) GetDeferral() Deferral { return DeferOneTick }

// GetDeferral implements DeferrableMessage.
func (*ReadRequest) GetDeferral() Deferral { return DeferOneTick }

// GetDeferral implements DeferrableMessage.
func (*Subscribe) GetDeferral() Deferral { return DeferOneTick }
