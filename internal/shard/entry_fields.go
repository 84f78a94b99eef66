package shard

import "github.com/rovana-cloud/kshard/internal/wire"

// The log encodes the requests that it holds through these types. A message lives for milliseconds and an
// entry across upgrades, so a change of a message's Code method must not change the log.
type (
	loggedWrite    wire.Write
	loggedCompare  wire.Compare
	loggedMoveStep wire.MoveRequest
)

func (m *loggedWrite) code(c *wire.Codec) {
	c.CodeString(&m.Key)
	wire.CodeList(c, &m.Compares, func(compare *wire.Compare, c *wire.Codec) { (*loggedCompare)(compare).code(c) })
	wire.CodeInt(c, &m.Mutation)
	c.CodeBytes(&m.Value)
	wire.CodeInt(c, &m.Lease)
	wire.CodeInt(c, &m.TTL)
	c.CodeBool(&m.WithPrevious)
	m.Request.Code(c)
	wire.CodeInt(c, &m.RoutingVersion)
	c.CodeBool(&m.IsRetry)
	wire.CodeInt(c, &m.Since)
}

func (m *loggedCompare) code(c *wire.Codec) {
	wire.CodeInt(c, &m.Field)
	wire.CodeInt(c, &m.Operator)
	wire.CodeInt(c, &m.Operand)
}

func (m *loggedMoveStep) code(c *wire.Codec) {
	wire.CodeInt(c, &m.Shard)
	wire.CodeInt(c, &m.Step)
	wire.CodeInt(c, &m.Move)
	c.CodeSpan(&m.Span)
	wire.CodeInt(c, &m.Source)
	wire.CodeInt(c, &m.BytesPerSecond)
	wire.CodeInt(c, &m.Fence)
	wire.CodeInt(c, &m.RoutingVersion)
}
