package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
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

// applyWrites gives writes the next revisions, and returns the size of the values that the result holds.
func (a *testApplier) applyWrites(writes []wire.Write, input raftstore.Entry) (replies []wire.WriteReply, valueBytes int) {
	body := &writesCommand{}
	for index, write := range writes {
		body.Writes = append(body.Writes, orderedWrite{Revision: a.state.LastRevision + domain.Revision(index+1), Write: write})
	}
	input.Data = codec.Append(nil, &logEntry{command: body})
	batch := a.db.NewBatch()
	result, err := a.applyEntry(batch, input)
	require.NoError(a.t, err)
	require.NoError(a.t, batch.Close())
	for _, reply := range result.replies {
		valueBytes += len(reply.Previous.Value)
	}
	return result.replies, valueBytes
}

func TestDeletesWithPreviousValuesHoldABoundedSizeAndGetThemByRetries(t *testing.T) {
	limits := tuning.LargeValues{MinBytes: 1000, BacklogBytes: 10_000}
	for _, valueSize := range []int{limits.MinBytes, 3 * limits.MinBytes} {
		a := newTestApplier(t)
		a.largeValues = limits
		var puts, deletes []wire.Write
		for index := range 100 {
			key := fmt.Sprint(testKey, index)
			puts = append(puts, wire.Write{Key: key, Mutation: wire.MutationPut, Value: make([]byte, valueSize)})
			deletes = append(deletes, wire.Write{Key: key, Mutation: wire.MutationDelete, WithPrevious: true, Request: domain.RequestID{Session: 1, Number: uint64(index)}})
		}
		a.applyWrites(puts, raftstore.Entry{})
		firstRevision := a.state.LastRevision + 1
		for len(deletes) > 0 {
			replies, valueBytes := a.applyWrites(deletes, raftstore.Entry{})
			require.Positive(t, valueBytes)
			require.LessOrEqual(t, valueBytes, limits.BacklogBytes+valueSize)
			var retries []wire.Write
			for index, write := range deletes {
				if write.IsRetry = true; replies[index].Status == wire.StatusAlteredValue {
					retries = append(retries, write)
					continue
				}
				require.Equal(t, firstRevision+domain.Revision(write.Request.Number), replies[index].Revision)
				require.Len(t, replies[index].Previous.Value, valueSize)
			}
			deletes = retries
		}
	}
}

func TestReplayReadsNoValuesForReplies(t *testing.T) {
	a := newTestApplier(t)
	a.largeValues = tuning.NewDefault().LargeValues
	a.putKey(1, wire.Write{Value: make([]byte, 1000)})
	_, valueBytes := a.applyWrites([]wire.Write{
		{Key: testKey, Compares: []wire.Compare{{Field: wire.CompareModRevision}}},
		{Key: testKey, Mutation: wire.MutationDelete, WithPrevious: true},
	}, raftstore.Entry{IsUnawaited: true})
	require.Zero(t, valueBytes)
	require.Zero(t, a.getModRevision())
}

func TestSessionRetainsNoPreviousValue(t *testing.T) {
	c := startCluster(t)
	put := c.newPutRequest()
	put.Value = checkedValue
	c.callNode(c.leader, put)
	request := c.newPutRequest()
	request.WithPrevious = true
	first := c.callNode(c.leader, request).(*wire.WriteReply)
	require.NotEmpty(t, first.Previous.Value)
	require.Equal(t, wire.StatusAlteredValue, c.callNode(c.leader, request).GetHeader().Status)

	request.Attempt, request.IsRetry = request.Attempt+1, true
	retried := c.callNode(c.leader, request).(*wire.WriteReply)
	require.Equal(t, first.Revision, retried.Revision)
	require.Equal(t, first.Previous, retried.Previous)
}
