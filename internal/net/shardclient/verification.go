package shardclient

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// RefuseAlteredReply sets StatusAlteredValue if a value has changed since node verified it, so that the
// request is repeated. The verification of a response is too late for that: its first bytes may have been sent.
func RefuseAlteredReply(loop *eventloop.Loop, node domain.NodeID, reply wire.ShardReply) {
	if !wire.VerifyVersions(reply, payload.IsVersionIntact) {
		loop.Logger.Error("a value was altered on its way from a replica; it will be read again", "peer", node)
		reply.GetHeader().Status = wire.StatusAlteredValue
	}
}
