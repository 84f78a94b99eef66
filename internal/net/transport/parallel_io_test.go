package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// startServerWithClients returns node 1, and clients that are connected to it.
func startServerWithClients(t testing.TB, clientCount int, usesParallelIO bool) (server *testNode, clients []*testNode) {
	server = startNode(t, 1, "", func(options *Options) { options.UsesParallelIO = usesParallelIO })
	for id := range domain.NodeID(clientCount) {
		clients = append(clients, startNode(t, id+2, server.address))
		clients[id].requireEcho(t, 1)
	}
	return server, clients
}

func TestParallelWritesKeepTheOrderOfMessages(t *testing.T) {
	const messageCount = 300
	server, clients := startServerWithClients(t, 2*MinParallelPacketCount, true)
	var pending sync.WaitGroup
	pending.Add(len(clients) * messageCount)
	for _, client := range clients {
		var expected uint64
		client.runOnLoop(func() {
			eventloop.Handle(client.Loop, func(_ eventloop.Caller, m *echoMessage) {
				assert.Equal(t, expected, m.Number)
				expected++
				pending.Done()
			})
		})
	}
	for number := range uint64(messageCount) {
		// Every third message is too large to be postponed.
		message := &echoMessage{Number: number, Data: make([]byte, number%3*maxSmallMessageSize/2)}
		server.runOnLoop(func() {
			for _, client := range clients {
				server.Loop.Notify(client.Loop.ID, message)
			}
		})
	}
	pending.Wait()
}

// BenchmarkManyClients measures one loop that answers 300 nodes, each with one open call. The clients need about 16 cores.
func BenchmarkManyClients(b *testing.B) {
	const coordinatorWork = 8 * time.Microsecond
	for _, test := range []struct {
		usesParallelIO bool
		work           time.Duration
	}{{false, 0}, {true, 0}, {false, coordinatorWork}, {true, coordinatorWork}} {
		b.Run(fmt.Sprint("parallel=", test.usesParallelIO, "/work=", test.work), func(b *testing.B) {
			server, clients := startServerWithClients(b, 300, test.usesParallelIO)
			server.runOnLoop(func() {
				eventloop.Handle(server.Loop, func(caller eventloop.Caller, m *echoMessage) {
					for startTime := time.Now(); time.Since(startTime) < test.work; {
						continue
					}
					server.Loop.Reply(caller, m)
				})
			})
			var startedCount atomic.Int64
			var pending sync.WaitGroup
			pending.Add(len(clients))
			b.ResetTimer()
			startTime := measure.ReadCPUTime()
			for _, client := range clients {
				var sendNext func(wire.Message, error)
				sendNext = func(_ wire.Message, err error) {
					if !assert.NoError(b, err) || startedCount.Add(1) > int64(b.N) {
						pending.Done()
					} else {
						client.Loop.Call(1, &echoMessage{}, testTimeout, sendNext)
					}
				}
				client.Post(func() { sendNext(nil, nil) })
			}
			pending.Wait()
			b.ReportMetric(float64(measure.ReadCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
