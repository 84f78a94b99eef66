package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFailedComparesHoldABoundedSizeOfValues(t *testing.T) {
	const writeCount, valueSize = 100, 1 << 20
	c := startCluster(t)
	put := c.newPutRequest()
	put.Value = payload.AddChecksum(testKey, make([]byte, valueSize))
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
			require.Len(t, reply.Previous.Value, len(put.Value))
		}
	}
	require.Greater(t, busyCount, writeCount/2)
	require.Less(t, busyCount, writeCount)
	for _, recorded := range c.leader.service.findReplica(testShard).leader.sessions[1].attempts {
		require.Empty(t, recorded.reply.Previous.Value)
	}
}

func TestDistantClientGetsATurnForALargeValue(t *testing.T) {
	const nearWriterCount, distantSession = 40, 2
	c := startCluster(t)
	c.leader.Loop.Tuning.LargeValues = tuning.LargeValues{MinBytes: 100, BacklogBytes: 1000}
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		switch typed := message.(type) {
		case *wire.WriteRequest:
			if typed.Request.Session == distantSession {
				return c.DrawDuration(400*time.Millisecond, 500*time.Millisecond)
			}
			return 0
		case *wire.WriteReply:
			return 0
		}
		return 20 * time.Millisecond
	}
	successCounts := map[uint64]int{}
	var repeatPut func(session uint64)
	repeatPut = func(session uint64) {
		request := c.newPutRequest()
		request.Request.Session, request.OldestAttempt, request.Value = session, 0, payload.AddChecksum(testKey, make([]byte, 500))
		c.client.Loop.Call(c.leader.Loop.ID, request, testTimeout, func(message wire.Message, _ error) {
			if message.(*wire.WriteReply).Succeeded {
				successCounts[session]++
			}
			c.client.Loop.RunAfter(10*time.Millisecond, func() { repeatPut(session) })
		})
	}
	c.client.Run(func() {
		for index := range nearWriterCount {
			c.client.Loop.RunAfter(time.Duration(index)*time.Millisecond/4, func() { repeatPut(1) })
		}
		repeatPut(distantSession)
	})
	c.RunFor(5 * time.Second)
	require.GreaterOrEqual(t, successCounts[distantSession], 4)
}

func TestOneRoundSendsABoundedSizeOfValues(t *testing.T) {
	const readCount, valueSize = 3000, 4000
	c := startCluster(t)
	c.leader.Loop.Tuning.LargeValues.MinBytes = 1000
	put := c.newPutRequest()
	put.Value = payload.AddChecksum(testKey, make([]byte, valueSize))
	revision := c.callNode(c.leader, put).(*wire.WriteReply).Revision
	reads := slices.Repeat([]pendingRead{{caller: eventloop.Caller{Node: clientNode, CallID: 1}, key: testKey}}, readCount)
	for range 2 {
		statusCounts := map[wire.Status]int{}
		c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
			if reply, isReply := message.(wire.ShardReply); isReply && to == clientNode {
				statusCounts[reply.GetHeader().Status]++
			}
			return true
		}
		c.leader.Run(func() { c.leader.service.findReplica(testShard).leader.serveReads(reads, revision) })
		c.RunFor(time.Second)
		expectedCount := maxBatchValueBytes/len(put.Value) + 1
		require.Equal(t, map[wire.Status]int{wire.StatusOK: expectedCount, wire.StatusBusy: readCount - expectedCount}, statusCounts)
	}
}
