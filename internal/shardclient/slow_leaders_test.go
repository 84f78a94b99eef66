package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// The slow leaders answer probes at once, so the network is not congested.
func TestSlowShardsDoNotSuppressATakeover(t *testing.T) {
	const slowShardCount = 40
	c := startWideCluster(t)
	c.GetExtraDelay = func(from, _ wire.NodeID, message wire.Message) time.Duration {
		if _, isRead := message.(*wire.ReadReply); isRead && from > 1 && from <= 1+slowShardCount {
			return 450 * time.Millisecond
		}
		return 0
	}
	c.readAllShards(5)
	c.Filter = func(from, _ wire.NodeID, _ wire.Message) bool { return from != 1 }
	c.readAllShards(30)
	require.Positive(t, c.transferCount)
}
