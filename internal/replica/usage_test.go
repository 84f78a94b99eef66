package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestUsageIncludesTheFeedsOfAllReplicas(t *testing.T) {
	c := startCluster(t)
	value := payload.EncodeWithChecksum(testKey, make([]byte, 1000))
	measureFeedBytesPerWrite := func() float64 {
		for endTime := c.GetTime() + 3*usageWindow; c.GetTime() < endTime; c.RunFor(tickInterval / 4) {
			request := c.newPutRequest()
			request.Value = value
			require.Equal(t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
		}
		samples, byteCount := c.getUsage().Samples, int64(0)
		for _, sample := range samples {
			byteCount += sample.FeedBytes
		}
		return float64(byteCount) / float64(len(samples))
	}
	require.Zero(t, measureFeedBytesPerWrite())
	for index, node := range c.listNodes() {
		require.Equal(t, wire.StatusOK, c.openFeed(node, uint64(index+1)))
	}
	// Each of the three events holds two values.
	require.InEpsilon(t, 3*2*len(value), measureFeedBytesPerWrite(), 0.1)
}
