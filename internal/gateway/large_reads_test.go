package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

func TestReadsOfALargeValueShareOnlyLaterRequests(t *testing.T) {
	const writeCount, readsPerWrite = 20, 50
	c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(1).Start+"a"
	for _, process := range c.nodes {
		process.Loop.Tuning.PointReads.MaxValueBytes = 1
	}
	replyCount, answerCount := 0, 0
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isRead := message.(*wire.ReadReply); !isRead {
			return 0
		}
		replyCount++
		return 30 * time.Millisecond
	}
	for range writeCount {
		revision := c.write(key, wire.MutationPut)
		c.gatewayNode.Run(func() {
			for range readsPerWrite {
				c.gateway.Read(key, func(reply *wire.ReadReply, err error) {
					require.NoError(t, err)
					require.GreaterOrEqual(t, reply.KeyValue.ModRevision, revision)
					answerCount++
				})
			}
		})
	}
	c.waitUntil("all reads are answered", func() bool { return answerCount == writeCount*readsPerWrite })
	require.LessOrEqual(t, replyCount, 2*writeCount)
}
