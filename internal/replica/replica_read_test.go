package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// readCounter is a driver that sends nothing, and counts the live keys in replies to replica reads.
type readCounter struct {
	eventloop.Driver
	liveCount int
}

func (c *readCounter) Send(_ domain.NodeID, envelope wire.Envelope) {
	for _, read := range envelope.Message.(*wire.ReplicaReadReply).Reads {
		if read.KeyValue.IsLive() {
			c.liveCount++
		}
	}
}

func TestCachedReplicaReadsAllocateNothing(t *testing.T) {
	const keyCount, runCount = maxReadsPerReply + 1, 10
	c := startCluster(t)
	c.putKey()
	c.RunFor(time.Second)
	// A leader would also sample some keys.
	follower := c.followers[0]
	counter := &readCounter{Driver: follower.Loop.Driver}
	follower.Loop.Driver = counter
	request := &wire.ReplicaReadRequest{Keys: slices.Repeat([]wire.ReplicaReadKey{{Shard: testShard, Key: testKey}}, keyCount)}
	require.Zero(t, testing.AllocsPerRun(runCount, func() { follower.service.handleReplicaReadRequest(eventloop.Caller{Node: clientNode}, request) }))
	require.Equal(t, (runCount+1)*keyCount, counter.liveCount)
}
