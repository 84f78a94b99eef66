package shardclient

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// RefuseAlteredReply sets StatusAlteredValue if a value has changed since node verified it, so that the
// request is repeated. The verification of a response is too late for that: its first bytes may have been sent.
func RefuseAlteredReply(loop *eventloop.Loop, node domain.NodeID, reply wire.ShardReply) {
	if page, isPage := reply.(wire.Page); isPage && page.GetPageState().IsVerified {
		return
	}
	if !failpoint.IsEnabled("altered-reply-is-accepted") && !wire.VerifyVersions(reply, loop.ValueVerifier.IsVersionIntact) {
		loop.Logger.Error("a value was altered on its way from a replica; it will be read again", "peer", node)
		reply.GetHeader().Status = wire.StatusAlteredValue
	}
}

// addChecksum converts a value without a checksum, such as that of a backup, which a leader would refuse.
func (op *operation) addChecksum() {
	if payload.LacksChecksum(op.write.Value) {
		op.shard.largeBytes -= op.getLargeBytes()
		op.write.Value = payload.AddChecksum(op.key, op.write.Value)
		op.shard.largeBytes += op.getLargeBytes()
	}
}
