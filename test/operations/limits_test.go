package operations

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	memoryLimitMiB = 256
	gatewayID      = 3
)

// limitsFixture is a cluster with a new gateway process for one test.
type limitsFixture struct {
	*deployment
	t       *testing.T
	ctx     context.Context
	storage *harness.Process
}

func (f *limitsFixture) dialGateway() *grpc.ClientConn {
	return harness.DialWithStaticWindows(f.t, f.getClientAddress(gatewayID))
}

// startCall opens a call and sends request, unless that is nil. It receives nothing.
func (f *limitsFixture) startCall(connection *grpc.ClientConn, method string, request any) grpc.ClientStream {
	stream, err := connection.NewStream(f.ctx, &grpc.StreamDesc{}, method)
	require.NoError(f.t, err)
	if request != nil {
		require.NoError(f.t, stream.SendMsg(request))
	}
	return stream
}

func (f *limitsFixture) getMetric(series string) float64 {
	return scrapeMetrics(f.t, http.DefaultClient, "http://"+f.getMetricsAddress(gatewayID))[series]
}

func newRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func TestLimitsHoldUnderTheSmallestMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads the peak resident size from /proc")
	}
	for name, exceedLimit := range map[string]func(*limitsFixture){
		"sizes":                    exceedSizeLimits,
		"connections":              exceedConnectionLimit,
		"open calls":               exceedOpenCallLimit,
		"unanswered small reads":   func(f *limitsFixture) { exceedPendingLimit(f, 40_000, 0) },
		"unanswered large writes":  func(f *limitsFixture) { exceedPendingLimit(f, 400, 1<<20) },
		"unread large responses":   func(f *limitsFixture) { exceedUnreadLimit(f, 1, 600) },
		"many stalled connections": func(f *limitsFixture) { exceedUnreadLimit(f, 300, 2) },
		"watches of short keys":    func(f *limitsFixture) { exceedWatchLimit(f, 20) },
		"watches of long keys":     func(f *limitsFixture) { exceedWatchLimit(f, 4000) },
		"unread watch responses":   exceedWatchBacklogLimit,
	} {
		t.Run(name, func(t *testing.T) {
			d := createDeployment(t, 1, harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway)
			limitFlag := fmt.Sprintf("--memory-limit=%dMiB", memoryLimitMiB)
			d.startNode(t, 1, limitFlag)
			storage, gateway := d.startNode(t, 2, limitFlag), d.startNode(t, gatewayID, limitFlag)
			client := connectTo(t, d.getClientAddress(gatewayID))
			waitForPut(t, client, "before")
			// The subtest's connections close when it ends.
			t.Run("exceed", func(t *testing.T) {
				exceedLimit(&limitsFixture{deployment: d, t: t, ctx: harness.NewContext(t), storage: storage})
			})
			waitForPut(t, client, "after")
			for role, process := range map[string]*harness.Process{harness.RoleGateway: gateway, harness.RoleStorage: storage} {
				residentMiB := harness.GetPeakResidentMiB(t, process.GetPID())
				t.Logf("the %s node peaked at %d MiB", role, residentMiB)
				require.Less(t, residentMiB, memoryLimitMiB)
			}
		})
	}
}

func exceedSizeLimits(f *limitsFixture) {
	connection := f.dialGateway()
	client, key := pb.NewKVClient(connection), []byte(testKey+strings.Repeat("k", 4096-len(testKey)))
	_, err := client.Put(f.ctx, &pb.PutRequest{Key: key, Value: newRandomValue(3<<19 - 5000)})
	require.NoError(f.t, err)
	_, err = client.Put(f.ctx, &pb.PutRequest{Key: key, Value: make([]byte, 3<<19)})
	require.ErrorContains(f.t, err, "request is too large")
	_, err = client.Put(f.ctx, &pb.PutRequest{Key: append(key, 'k')})
	require.ErrorContains(f.t, err, "InvalidArgument")
	_, err = pb.NewLeaseClient(connection).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 9_000_000_000})
	require.NoError(f.t, err)
	_, err = pb.NewLeaseClient(connection).LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 9_000_000_001})
	require.ErrorContains(f.t, err, "too large lease TTL")
	// Request headers have no limit.
	_, err = client.Range(metadata.AppendToOutgoingContext(f.ctx, "padding", strings.Repeat("x", 17<<10)), &pb.RangeRequest{Key: key})
	require.NoError(f.t, err)
}

// openConnections returns connections that send nothing, and stay open until the end of the test.
func openConnections(t *testing.T, address string, count int) (connections []net.Conn) {
	for range count {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	return connections
}

// tryHandshake opens an HTTP/2 connection, and reports whether the gateway has answered instead of closing it.
func tryHandshake(t *testing.T, address string) (connection net.Conn, isAccepted bool) {
	const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	connection = openConnections(t, address, 1)[0]
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err := io.WriteString(connection, prefaceAndSettings)
	if err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return connection, err == nil
}

func exceedConnectionLimit(f *limitsFixture) {
	const expectedLimit = memoryLimitMiB * 16
	address := f.getClientAddress(gatewayID)
	// The test's own client has one connection. A silent one that is not replaced would stay open for a minute.
	oldest := openConnections(f.t, address, expectedLimit)[0]
	require.NoError(f.t, oldest.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(f.t, err, io.EOF)
	for index := range expectedLimit {
		_, isAccepted := tryHandshake(f.t, address)
		require.Equal(f.t, index < expectedLimit-1, isAccepted, "connection %d", index)
	}
	require.EqualValues(f.t, expectedLimit, f.getMetric("kshard_client_connections"))
}

// exceedOpenCallLimit opens watch streams, which are the largest idle calls. For most core counts,
// the gateway's workers get unequal numbers of the connections.
func exceedOpenCallLimit(f *limitsFixture) {
	const expectedLimit, connectionCount = memoryLimitMiB * 256, 8
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	var connection *grpc.ClientConn
	for range connectionCount {
		connection = f.dialGateway()
		for range expectedLimit/connectionCount + 10 {
			f.startCall(connection, pb.Watch_Watch_FullMethodName, request)
		}
		_, _ = pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte(testKey)}) // Waits for the earlier calls.
	}
	require.InDelta(f.t, expectedLimit, f.getMetric("kshard_watch_streams"), 100)
	_, err := pb.NewKVClient(connection).Range(f.ctx, &pb.RangeRequest{Key: []byte(testKey)})
	require.ErrorContains(f.t, err, "too many open calls")
	_, err = pb.NewKVClient(f.dialGateway()).Range(f.ctx, &pb.RangeRequest{Key: []byte(testKey)})
	require.NoError(f.t, err, "a connection with few calls is served")
}

// exceedPendingLimit sends reads, or writes if valueSize is positive, to a shard that is paused.
func exceedPendingLimit(f *limitsFixture, callCount, valueSize int) {
	f.storage.PauseThreads(f.t)
	defer f.storage.SendSignal(f.t, syscall.SIGCONT)
	connection, method, request := f.dialGateway(), pb.KV_Range_FullMethodName, any(&pb.RangeRequest{Key: []byte(testKey)})
	if valueSize > 0 {
		method, request = pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte(testKey), Value: newRandomValue(valueSize)}
	}
	results := make(chan error, callCount)
	for range callCount {
		stream := f.startCall(connection, method, request)
		go func() { results <- stream.RecvMsg(&pb.PutResponse{}) }()
	}
	// The admitted calls end much later, with Unavailable.
	for range callCount * 3 / 4 {
		require.ErrorContains(f.t, <-results, "ResourceExhausted")
	}
	require.LessOrEqual(f.t, f.getMetric("kshard_pending_request_bytes"), f.getMetric("kshard_pending_request_limit_bytes")/4+2<<20)
}

// exceedUnreadLimit requests callCount large values on each connection without receiving them. Their keys differ,
// because a connection is charged once for the responses that share a value.
func exceedUnreadLimit(f *limitsFixture, connectionCount, callCount int) {
	client, value := pb.NewKVClient(f.dialGateway()), newRandomValue(1<<20)
	var keys [][]byte
	for index := range callCount {
		keys = append(keys, fmt.Appendf(nil, "%s-large-%d", testKey, index))
		_, err := client.Put(f.ctx, &pb.PutRequest{Key: keys[index], Value: value})
		require.NoError(f.t, err)
	}
	var streams []grpc.ClientStream
	for range connectionCount {
		connection := f.dialGateway()
		for _, key := range keys {
			streams = append(streams, f.startCall(connection, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}))
		}
	}
	for _, stream := range streams {
		_, _ = stream.Header() // Waits until the call is answered or refused.
	}
	refusedCount := 0
	for _, stream := range streams {
		if err := stream.RecvMsg(&pb.RangeResponse{}); err != nil {
			// A partly sent response ends with the second error if it has stalled, and with the third if another has evicted it.
			require.Regexp(f.t, "too many response bytes|Internal desc = unexpected EOF|Unavailable desc = .*REFUSED_STREAM", err)
			refusedCount++
		}
	}
	require.Greater(f.t, refusedCount, len(streams)/2)
	require.Less(f.t, refusedCount, len(streams))
}

func newCreateRequest(index, keyLength int) *pb.WatchRequest {
	key := fmt.Appendf(nil, "/registry/pods/%0*d", keyLength, index)
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}
}

// exceedWatchLimit watches distinct keys, which share nothing, until a watch is refused.
func exceedWatchLimit(f *limitsFixture, keyLength int) {
	const batchSize = 500
	stream, err := pb.NewWatchClient(f.dialGateway()).Watch(f.ctx)
	require.NoError(f.t, err)
	for first := 0; ; first += batchSize {
		for index := range batchSize {
			require.NoError(f.t, stream.Send(newCreateRequest(first+index, keyLength)))
		}
		for index := range batchSize {
			response, err := stream.Recv()
			require.NoError(f.t, err)
			if response.Canceled {
				f.t.Logf("watch %d was refused: %s", first+index, response.CancelReason)
				require.Contains(f.t, response.CancelReason, "limit")
				return
			}
		}
	}
}

// exceedWatchBacklogLimit sends refused creates on several streams and receives nothing.
func exceedWatchBacklogLimit(f *limitsFixture) {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: -1}}}
	client := pb.NewWatchClient(f.dialGateway())
	var streams []pb.Watch_WatchClient
	for range 8 {
		stream, err := client.Watch(f.ctx)
		require.NoError(f.t, err)
		streams = append(streams, stream)
	}
	for index := 0; ; index++ {
		stream := streams[index%len(streams)]
		if err := stream.Send(request); errors.Is(err, io.EOF) {
			for err = nil; err == nil; {
				_, err = stream.Recv()
			}
			// The stream may end inside a response. clientv3 resumes its watches after either code.
			require.Regexp(f.t, "Unavailable|Internal desc = unexpected EOF", err)
			return
		}
	}
}
