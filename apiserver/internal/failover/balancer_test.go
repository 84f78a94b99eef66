package failover

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"k8s.io/apiserver/pkg/storage/storagebackend"

	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

// pausableGateway answers with its index as the revision. It pauses when it gets a call for its pauseKey.
type pausableGateway struct {
	pb.UnimplementedKVServer
	net.Listener
	index    int64
	isPaused atomic.Bool
	paused   chan struct{}
}

type pausableConnection struct {
	net.Conn
	gateway *pausableGateway
}

func (g *pausableGateway) Accept() (net.Conn, error) {
	accepted, err := g.Listener.Accept()
	return pausableConnection{accepted, g}, err
}

func (c pausableConnection) Write(content []byte) (int, error) {
	for c.gateway.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(content)
}

func (g *pausableGateway) answerCall(key []byte) *pb.ResponseHeader {
	if g.index == 0 && string(key) == "pause" && !g.isPaused.Swap(true) {
		g.paused <- struct{}{}
	}
	return &pb.ResponseHeader{Revision: g.index}
}

func (g *pausableGateway) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: g.answerCall(request.Key)}, nil
}

func (g *pausableGateway) Put(_ context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{Header: g.answerCall(request.Key)}, nil
}

func TestPauseMovesReadsAndNewCallsButFailsNoWrite(t *testing.T) {
	var config storagebackend.TransportConfig
	var gateways []*pausableGateway
	for index := range int64(2) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		g, server := &pausableGateway{Listener: listener, index: index, paused: make(chan struct{}, 1)}, grpc.NewServer()
		pb.RegisterKVServer(server, g)
		go func() { _ = server.Serve(g) }()
		defer server.Stop()
		defer g.isPaused.Store(false)
		gateways, config.ServerList = append(gateways, g), append(config.ServerList, "http://"+listener.Addr().String())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lookups, err := Start(ctx, config)
	require.NoError(t, err)
	config.EgressLookup = lookups.General
	client, err := storeclient.Connect(config, storeclient.SmallReadBytes)
	require.NoError(t, err)
	defer func() { _ = client.Close() }()

	// The read that causes the pause is answered by the other gateway.
	for len(gateways[0].paused) == 0 {
		require.NoError(t, RepeatRead(ctx, func(ctx context.Context) error {
			_, err := client.Get(ctx, "pause")
			return err
		}))
	}
	<-gateways[0].paused
	for range 10 {
		response, err := client.Put(ctx, "other", "")
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Header.Revision)
	}
	gateways[0].isPaused.Store(false)

	result := make(chan error, 1)
	go func() {
		for {
			if response, err := client.Put(ctx, "pause", ""); err != nil || response.Header.Revision == 0 {
				result <- err
				return
			}
		}
	}()
	select {
	case <-gateways[0].paused:
	case err := <-result:
		require.Fail(t, "the returned gateway got no write", err)
	}
	time.Sleep(2 * maxSilentRounds * roundInterval)
	gateways[0].isPaused.Store(false)
	require.NoError(t, <-result)
}
