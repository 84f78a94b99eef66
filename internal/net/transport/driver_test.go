package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	const messageCount = 400
	for name, mode := range getSecurityModes(t) {
		t.Run(name, func(t *testing.T) {
			client := startNode(t, 1, startNode(t, 2, "", mode).address, mode)
			random, data := rand.New(rand.NewPCG(1, 0)), make([]byte, 2<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			var pending sync.WaitGroup
			pending.Add(messageCount)
			replyCount := uint64(0)
			for number := range uint64(messageCount) {
				request := &echoMessage{Number: number, Data: data[number:][:random.IntN(1<<random.IntN(21))]}
				client.runOnLoop(func() {
					client.Loop.Call(2, request, testTimeout, func(reply wire.Message, err error) {
						defer pending.Done()
						if assert.NoError(t, err) {
							assert.Equal(t, replyCount, reply.(*echoMessage).Number)
							assert.True(t, bytes.Equal(request.Data, reply.(*echoMessage).Data))
						}
						replyCount++
					})
				})
			}
			pending.Wait()
		})
	}
}

func TestBatchIsOneWrite(t *testing.T) {
	client := startNode(t, 1, startNode(t, 2, "").address)
	client.runOnLoop(func() {
		for range 100 {
			client.Loop.Notify(2, &echoMessage{})
		}
	})
	client.requireEcho(t, 2)
	require.Equal(t, uint64(101), client.Statistics.SentMessageCount.Load())
	require.LessOrEqual(t, client.Statistics.WriteCount.Load(), uint64(2))
}

func TestInboundConnectionAndSelfNeedNoAddress(t *testing.T) {
	server := startNode(t, 2, "")
	client := startNode(t, 1, server.address)
	server.requireDisconnect(t, 1)
	client.requireEcho(t, 2)
	server.requireEcho(t, 1)
	server.requireEcho(t, 2)
}

func TestFullBulkQueueDropsOnlyBulkMessages(t *testing.T) {
	silentPeer := listenOnLoopback(t)
	t.Cleanup(func() { _ = silentPeer.Close() })
	client := startNode(t, 1, silentPeer.Addr().String())
	client.runOnLoop(func() {
		for range 70 {
			client.Loop.Notify(2, &bulkMessage{echoMessage{Data: make([]byte, 1<<20)}})
		}
		assert.Equal(t, uint64(6), client.Statistics.DroppedMessageCount.Load())
		client.Loop.Notify(2, &echoMessage{})
		assert.Equal(t, uint64(6), client.Statistics.DroppedMessageCount.Load())
	})
}

func TestMismatchedPeersAreRefused(t *testing.T) {
	directory := t.TempDir()
	nodeTLS, noChange := createTLSModifier(t, directory, pki.NodeUnit), func(*Options) {}
	for name, modifiers := range map[string][2]func(*Options){
		"cluster name":       {noChange, func(o *Options) { o.ClusterName = "other" }},
		"node ID":            {noChange, func(o *Options) { o.ID = 3 }},
		"plaintext dialler":  {noChange, nodeTLS},
		"plaintext listener": {nodeTLS, noChange},
		"other CA":           {createTLSModifier(t, t.TempDir(), pki.NodeUnit), nodeTLS},
		"client certificate": {createTLSModifier(t, directory, pki.ClientUnit), nodeTLS},
		"admin as listener":  {nodeTLS, createTLSModifier(t, directory, pki.AdminUnit)},
	} {
		t.Run(name, func(t *testing.T) {
			server := startNode(t, 2, "", modifiers[1])
			startNode(t, 1, server.address, modifiers[0]).requireDisconnect(t, 2)
			require.Zero(t, server.Statistics.SentMessageCount.Load())
		})
	}
}

func TestOnlyMembersOfTheClusterAreAnswered(t *testing.T) {
	server := startNode(t, 2, "")
	server.runOnLoop(func() { server.Loop.JoinCluster(7) })
	foreign, joining := startNode(t, 1, server.address), startNode(t, 3, server.address)
	foreign.runOnLoop(func() { foreign.Loop.JoinCluster(8) })
	foreign.requireDisconnect(t, 2)
	joining.requireDisconnect(t, 2)
	require.Zero(t, server.Statistics.SentMessageCount.Load())

	joining.runOnLoop(func() { joining.Loop.JoinCluster(7) })
	joining.requireEcho(t, 2)
}

func TestInvalidInputClosesTheConnection(t *testing.T) {
	server, valid := startNode(t, 2, ""), &hello{minVersion: codec.MinVersion, clusterName: "test", from: 1, to: 2}
	for name, input := range map[string][]byte{
		"version":      (&hello{minVersion: codec.MaxVersion + 1, clusterName: "test", from: 1, to: 2}).encode(),
		"frame size":   append(valid.encode(), 0xff, 0xff, 0xff, 0xff),
		"message kind": append(valid.encode(), 3, 0, 0, 0, 0, 0, 0),
	} {
		connection, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		_, err = connection.Write(input)
		require.NoError(t, err)
		_, err = io.ReadAll(connection)
		require.NoError(t, errors.Join(err, connection.Close()), name)
	}
	startNode(t, 1, server.address).requireEcho(t, 2)
}

func TestRestartedPeerIsReachable(t *testing.T) {
	server := startNode(t, 2, "")
	var mutex sync.Mutex
	client := startNode(t, 1, "", func(o *Options) {
		o.ResolveAddress = func(domain.NodeID) string {
			mutex.Lock()
			defer mutex.Unlock()
			return server.address
		}
	})
	client.requireEcho(t, 2)
	server.Stop()
	require.NoError(t, server.waitForExit())
	client.requireDisconnect(t, 2)
	client.requireDisconnect(t, 2)
	mutex.Lock()
	server = startNode(t, 2, "")
	mutex.Unlock()
	client.requireEcho(t, 2)
}

func TestSilentPeerIsDisconnected(t *testing.T) {
	t.Parallel()
	address, isPartitioned := startProxy(t, startNode(t, 2, "").address)
	client := startNode(t, 1, address)
	client.requireEcho(t, 2)
	isPartitioned.Store(true)
	client.requireDisconnect(t, 2)
	isPartitioned.Store(false)
	client.requireEcho(t, 2)
}

func TestBlockedLoopIsNotDisconnected(t *testing.T) {
	t.Parallel()
	server := startNode(t, 2, "")
	client := startNode(t, 1, server.address)
	client.requireEcho(t, 2)
	server.runOnLoop(func() {
		var c *connection
		client.runOnLoop(func() { c = client.getLink(linkID{peer: 2}).connections[0] })
		// The first message may be read before the receiver blocks. Each must be acknowledged.
		for range 2 {
			c.silentCheckCount.Store(1)
			client.Post(func() { client.Loop.Notify(2, &echoMessage{}) })
			assert.Eventually(t, func() bool { return c.silentCheckCount.Load() == 0 }, testTimeout, time.Millisecond)
		}
	})
	client.requireEcho(t, 2)
	require.Zero(t, client.Statistics.DisconnectCount.Load()+server.Statistics.DisconnectCount.Load())
}

func TestNoMessageLeavesAfterHalt(t *testing.T) {
	server := startNode(t, 2, "")
	client := startNode(t, 1, server.address)
	client.requireEcho(t, 2)
	cause := errors.New("disk is full")
	server.runOnLoop(func() {
		eventloop.Handle(server.Loop, func(caller eventloop.Caller, m *echoMessage) {
			server.Halt(cause)
			server.Loop.Reply(caller, m)
		})
	})
	client.requireDisconnect(t, 2)
	require.Equal(t, cause, server.waitForExit())
}

// The race detector verifies that callbacks from all sources run exclusively.
func TestCallbacksRunExclusively(t *testing.T) {
	const posterCount, postCount = 4, 500
	node, callbackCount := startNode(t, 1, ""), 0
	var pending sync.WaitGroup
	pending.Add(posterCount * postCount)
	for range posterCount {
		go func() {
			for index := range postCount {
				node.Post(func() {
					node.Loop.StartTask(func(task *eventloop.Task) {
						task.RunInBackground(func() {})
						task.Sleep(time.Duration(index) * time.Microsecond)
						callbackCount++
						pending.Done()
					})
				})
			}
		}()
	}
	pending.Wait()
	require.Equal(t, posterCount*postCount, callbackCount)
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 6, 0, 0, 0, 240, 1, 1, 0, 0, 0, 2, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var received []byte
		for reader := (frameReader{source: iotest.HalfReader(bytes.NewReader(stream))}); ; {
			frames, err := reader.readFrames(make([]byte, 16))
			if err != nil {
				break
			}
			received = append(received, frames...)
			_, _ = decodeFrames(nil, nil, frames, false) // It may fail, but must not panic.
		}
		require.True(t, bytes.HasPrefix(stream, received))
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add((&hello{minVersion: codec.MinVersion, clusterName: "test", from: 1, to: 2}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readHello(bytes.NewReader(data)); err == nil {
			again, err := readHello(bytes.NewReader(decoded.encode()))
			require.NoError(t, err)
			again.maxVersion = decoded.maxVersion // codec.Version2 omits it.
			require.Equal(t, decoded, again)
		}
	})
}

// BenchmarkCall measures a request and its reply, both ends together, at a fixed concurrency.
func BenchmarkCall(b *testing.B) {
	modes := getSecurityModes(b)
	for _, name := range []string{"tcp", "tls"} {
		for _, shape := range [][2]int{{1, 64}, {16, 64}, {256, 64}, {256, 1500}} {
			b.Run(fmt.Sprintf("%s/concurrency=%d/size=%d", name, shape[0], shape[1]), func(b *testing.B) {
				client := startNode(b, 1, startNode(b, 2, "", modes[name]).address, modes[name])
				client.requireEcho(b, 2)
				request, remaining := &echoMessage{Data: make([]byte, shape[1])}, b.N
				var pending sync.WaitGroup
				var sendNext func(wire.Message, error)
				sendNext = func(_ wire.Message, err error) {
					if remaining--; remaining < 0 || !assert.NoError(b, err) {
						pending.Done()
						return
					}
					client.Loop.Call(2, request, testTimeout, sendNext)
				}
				b.ReportAllocs()
				b.ResetTimer()
				startTime := measure.ReadCPUTime()
				pending.Add(shape[0])
				for range shape[0] {
					client.Post(func() { sendNext(nil, nil) })
				}
				pending.Wait()
				b.ReportMetric(float64(measure.ReadCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
