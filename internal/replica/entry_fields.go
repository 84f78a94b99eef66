package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The log encodes the requests that it holds through these types. A message lives for milliseconds and an
// entry across upgrades, so a change of a message's Code method must not change the log.
type (
	loggedWrite    wire.Write
	loggedCompare  wire.Compare
	loggedMoveStep wire.MoveRequest
)

func (m *loggedWrite) code(c *codec.Codec) {
	c.CodeString(&m.Key)
	codec.CodeListInPlace(c, &m.Compares, func(compare *wire.Compare, c *codec.Codec) { (*loggedCompare)(compare).code(c) })
	codec.CodeInt(c, &m.Mutation)
	c.CodeBytes(&m.Value)
	codec.CodeInt(c, &m.Lease)
	codec.CodeInt(c, &m.TTL)
	c.CodeBool(&m.WithPrevious)
	m.Request.Code(c)
	codec.CodeInt(c, &m.RoutingVersion)
	c.CodeBool(&m.IsRetry)
	codec.CodeInt(c, &m.Since)
}

func (m *loggedCompare) code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, m.Field == wire.CompareLastChange)
	codec.CodeInt(c, &m.Field)
	codec.CodeInt(c, &m.Operator)
	codec.CodeInt(c, &m.Operand)
}

func (m *loggedMoveStep) code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Step)
	codec.CodeInt(c, &m.Move)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Source)
	codec.CodeInt(c, &m.BytesPerSecond)
	codec.CodeInt(c, &m.Fence)
	codec.CodeInt(c, &m.RoutingVersion)
}

func codeHiddenIntervals(c *codec.Codec, intervals *[]wire.HiddenInterval) {
	codec.CodeList(c, intervals, func(interval *wire.HiddenInterval, c *codec.Codec) {
		codec.CodeInt(c, &interval.DeletionID)
		c.CodeSpan(&interval.Span)
		codec.CodeInt(c, &interval.After)
		codec.CodeInt(c, &interval.End)
	})
}
