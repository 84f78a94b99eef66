package eventloop

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// ProbeTimeout is the timeout of a call whose late reply is still useful.
const ProbeTimeout = 10 * time.Second

// MaxPacketSize exceeds the TCP payload of one packet, also of a jumbo frame.
const MaxPacketSize = 9 << 10

var pingPadding [MaxPacketSize]byte

// ping is answered with a copy of itself.
type ping struct{ Padding []byte }

// Code implements codec.Coder.
func (m *ping) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	c.CodeBytes(&m.Padding)
}

// GetKind implements wire.Message.
func (*ping) GetKind() wire.Kind { return 123 }

// Ping calls onReply if node, which must have a disk, answers through relay. It does not change the table of peers.
// isLarge pads the request and the reply.
func (l *Loop) Ping(node, relay domain.NodeID, isLarge bool, onReply func()) {
	var request wire.Message = &ping{}
	if isLarge {
		request = &ping{Padding: pingPadding[:]}
	}
	l.CallThrough(relay, node, request, ProbeTimeout, func(_ wire.Message, err error) {
		if err == nil {
			onReply()
		}
	})
}

func init() { wire.Register[ping]() }
