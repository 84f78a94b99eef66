package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// startPageServer returns a client of node 2, which answers each ScanRequest with the result of getPage.
func startPageServer(t testing.TB, getPage func() wire.Page) (client, server *testNode) {
	server = startNode(t, 2, "")
	server.runOnLoop(func() {
		eventloop.Handle(server.Loop, func(caller eventloop.Caller, _ *wire.ScanRequest) { server.Loop.Reply(caller, getPage()) })
	})
	client = startNode(t, 1, server.address)
	_, err := client.callPeer(2, &bulkMessage{}) // The server cannot dial the bulk link.
	require.NoError(t, err)
	return client, server
}

func newTestPage(keyCount int) *wire.ScanReply {
	page := &wire.ScanReply{}
	for range keyCount {
		page.KeyValues = append(page.KeyValues, domain.KeyValue{Key: "key", Value: payload.AddChecksum("key", make([]byte, 1<<10))})
	}
	return page
}

func TestReaderMarksOnlyIntactPagesAsVerified(t *testing.T) {
	for _, keyCount := range []int{1, 100, 1000} {
		for _, isIntact := range []bool{true, false} {
			page := newTestPage(keyCount)
			if page.IsVerified = !isIntact; !isIntact {
				page.KeyValues[keyCount-1].Value = append(bytes.Clone(page.KeyValues[0].Value), 1)
			}
			client, _ := startPageServer(t, func() wire.Page { return page })
			reply, err := client.callPeer(2, &wire.ScanRequest{})
			require.NoError(t, err)
			require.Equal(t, page.KeyValues, reply.(*wire.ScanReply).KeyValues)
			require.Equal(t, isIntact, reply.(*wire.ScanReply).IsVerified)
		}
	}
}

func TestLargePageBypassesTheBufferOfTheLoopAndIsCharged(t *testing.T) {
	_, server := startPageServer(t, nil)
	server.runOnLoop(func() {
		l, page := server.getLink(linkID{peer: 1, isBulk: true}), newTestPage(100)
		c := l.connections[0]
		c.mutex.Lock() // The encoded page waits for it.
		defer c.mutex.Unlock()
		server.Loop.Notify(1, page)
		assert.Empty(t, l.frames)
		assert.Equal(t, wire.GetPageBytes(page), l.getUnsentBytes())
	})
	require.Eventually(t, func() bool { return server.backlogSize.Load() == 0 }, testTimeout, time.Millisecond)
}

// BenchmarkListPage measures the transfer and the verification of pages whose values are scattered over a large cache,
// both ends together, and the parts of them that run on the loops.
func BenchmarkListPage(b *testing.B) {
	const keyCount, valueCount, key = 500, 400_000, "/registry/pods/namespace-1234/workload-0123456789"
	value := payload.AddChecksum(key, make([]byte, 1200))
	cache, random := bytes.Repeat(value, valueCount), rand.New(rand.NewPCG(1, 1))
	client, server := startPageServer(b, nil)
	var sendTime, receiveTime time.Duration
	page := &wire.ScanReply{KeyValues: make([]domain.KeyValue, keyCount)}
	server.runOnLoop(func() {
		eventloop.Handle(server.Loop, func(caller eventloop.Caller, _ *wire.ReadRequest) {
			for index := range page.KeyValues {
				page.KeyValues[index] = domain.KeyValue{Key: key, Value: cache[random.IntN(valueCount)*len(value):][:len(value)], ModRevision: 1 << 30}
			}
			startTime := time.Now()
			server.Loop.Reply(caller, page)
			sendTime += time.Since(startTime)
		})
	})
	startCPUTime := measure.ReadCPUTime()
	for b.Loop() {
		reply, err := client.callPeer(2, &wire.ReadRequest{})
		require.NoError(b, err)
		startTime := time.Now()
		require.True(b, reply.(*wire.ScanReply).IsVerified || wire.VerifyVersions(reply, client.Loop.ValueVerifier.IsVersionIntact))
		receiveTime += time.Since(startTime)
	}
	b.ReportMetric(float64(measure.ReadCPUTime()-startCPUTime)/float64(b.N*keyCount), "cpu-ns/key")
	server.runOnLoop(func() { b.ReportMetric(float64(sendTime)/float64(b.N*keyCount), "send-loop-ns/key") })
	b.ReportMetric(float64(receiveTime)/float64(b.N*keyCount), "receive-loop-ns/key")
}
