package frontend

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// startIncompletePuts sends the first frame of putCount large requests, each in its own namespace, on a new connection that never reads.
func (f *fixture) startIncompletePuts(t *testing.T, putCount uint32) {
	writeIncompletePuts(t, f.openFramer(t), putCount)
}

func (f *fixture) openFramer(t *testing.T, settings ...http2.Setting) *http2.Framer {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = socket.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(socket, socket)
	require.NoError(t, framer.WriteSettings(settings...))
	return framer
}

func writeIncompletePuts(t *testing.T, framer *http2.Framer, putCount uint32) {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for name, value := range map[string]string{":method": "POST", ":path": pb.KV_Put_FullMethodName, "content-type": "application/grpc"} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	for index := range putCount {
		request, err := proto.Marshal(&pb.PutRequest{Key: fmt.Appendf(nil, "/registry/pods/%d/pod", index), Value: make([]byte, 1<<20)})
		require.NoError(t, err)
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
		require.NoError(t, framer.WriteData(2*index+1, false, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request[:10_000]...)))
	}
}

func answerPings(framer *http2.Framer) {
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		if ping, isPing := frame.(*http2.PingFrame); isPing {
			_ = framer.WritePing(true, ping.Data)
		}
	}
}

func TestPausedUploadsLeaveMemoryForOtherConnections(t *testing.T) {
	const putCount = 20
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(256 << 20)})
	f.startIncompletePuts(t, putCount)
	f.waitUntil(t, func() bool { return f.pending.waiting.GetLength() >= putCount/2 })
	require.Less(t, f.options.Memory.GetUsed(), int64(putCount/2<<20))
	f.putKey(t, podKey, strings.Repeat("v", 1<<20))
}

func TestPausedUploadsOfManyConnectionsYieldTheirMemory(t *testing.T) {
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(64 << 20)})
	for range 9 {
		f.startIncompletePuts(t, 1)
	}
	f.waitUntil(t, func() bool { return f.pending.waiting.GetLength() >= 2 })
	f.putKey(t, podKey, strings.Repeat("v", 1<<20))
}

// startLimitedUploads returns a fixture with the memory of the smallest gateway, on which requests of one
// connection wait for its upload limit.
func startLimitedUploads(t *testing.T) *fixture {
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(44 << 20)})
	f.startIncompletePuts(t, 6)
	f.waitUntil(t, func() bool {
		f.admitLargeRequests()
		return f.pending.waiting.GetLength() == 4
	})
	return f
}

func TestRequestsDoNotEndTheUploadsOfTheirOwnClient(t *testing.T) {
	require.False(t, startLimitedUploads(t).pending.hasStarvedFlow.Load())
}

func TestAdmissionTimeoutRestartsWhileMemoryIsFree(t *testing.T) {
	f := startLimitedUploads(t)
	timeoutCount := 0
	f.waitUntil(t, func() bool {
		var request *largeRequest
		f.pending.waiting.FindFirst(func(r *largeRequest) bool { request = r; return true })
		for ; f.rejectedCount.Load() == 0; timeoutCount++ {
			request.timer.Stop()
			request.handleTimeout()
		}
		return true
	})
	require.Equal(t, 5, timeoutCount)
}

func TestSmallestGatewayAdmitsSeveralUploadsOfOneFlow(t *testing.T) {
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(44 << 20)})
	require.GreaterOrEqual(t, f.pending.getMaxUploadBytes(false), 2*getRequestCost(800_000))
}

func TestProxyHasNoUploadLimit(t *testing.T) {
	const putCount = 4
	requireAdmittedPuts := func(t *testing.T, f *fixture) {
		f.waitUntil(t, func() bool { return f.pending.root.GetUsed() > putCount<<20 })
		require.False(t, f.pending.hasStarvedFlow.Load())
	}
	t.Run("nginx that never reads", func(t *testing.T) {
		f := startFixture(t, Options{Memory: flowcontrol.NewBudget(44 << 20)})
		framer := f.openFramer(t)
		require.NoError(t, framer.WriteWindowUpdate(0, math.MaxInt32-math.MaxUint16))
		writeIncompletePuts(t, framer, putCount)
		requireAdmittedPuts(t, f)
	})
	t.Run("HAProxy that holds no memory until it reads", func(t *testing.T) {
		f := startFixture(t, Options{Memory: flowcontrol.NewBudget(44 << 20)})
		framer := f.openFramer(t, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100})
		writeIncompletePuts(t, framer, putCount)
		f.putKey(t, podKey, strings.Repeat("v", 1<<20))
		f.waitUntil(t, func() bool { return f.pending.root.GetUsed() == 0 })
		require.False(t, f.pending.hasStarvedFlow.Load())

		go answerPings(framer)
		requireAdmittedPuts(t, f)
	})
}
