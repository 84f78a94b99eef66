package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/wire"
)

func TestFailedComparesHoldABoundedSizeOfValues(t *testing.T) {
	const writeCount, valueSize = 100, 1 << 20
	c := startCluster(t)
	put := c.newPutRequest()
	put.Value = make([]byte, valueSize)
	c.callNode(c.leader, put)
	var replies []*wire.WriteReply
	for range writeCount {
		request := c.newPutRequest()
		request.OldestAttempt, request.Compares = put.Attempt, []wire.Compare{{Field: wire.CompareModRevision, Operator: wire.OperatorEqual}}
		c.client.Run(func() {
			c.client.Loop.Call(c.leader.Loop.ID, request, testTimeout, func(reply wire.Message, _ error) {
				replies = append(replies, reply.(*wire.WriteReply))
			})
		})
	}
	c.waitUntil("all writes are answered", func() bool { return len(replies) == writeCount })
	busyCount := 0
	for _, reply := range replies {
		require.False(t, reply.Succeeded)
		if reply.Status == wire.StatusBusy {
			busyCount++
		} else {
			require.Len(t, reply.Previous.Value, valueSize)
		}
	}
	require.Greater(t, busyCount, writeCount/2)
	require.Less(t, busyCount, writeCount)
	for _, recorded := range c.leader.service.findReplica(testShard).leader.sessions[1].attempts {
		require.Empty(t, recorded.reply.Previous.Value)
	}
}
