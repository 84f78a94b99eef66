package admin

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// fakeGateway serves the admin call with handler, and answers each etcd call with only a header.
type fakeGateway struct {
	address   string
	server    *grpc.Server
	clusterID uint64
	handler   func(Request) (any, error)
	// silentCallCount counts the calls that arrived while isSilent was set.
	isSilent                  atomic.Bool
	silentCallCount, putCount atomic.Int64
}

func startFakeGateway(t *testing.T, address string, clusterID uint64, handler func(Request) (any, error)) *fakeGateway {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	g := &fakeGateway{address: listener.Addr().String(), clusterID: clusterID, handler: handler}
	g.server = grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(g.serveCall))
	go func() { _ = g.server.Serve(listener) }()
	t.Cleanup(g.server.Stop)
	return g
}

func (g *fakeGateway) serveCall(_ any, stream grpc.ServerStream) error {
	var payload []byte
	if err := stream.RecvMsg(&payload); err != nil {
		return err
	}
	if g.isSilent.Load() {
		g.silentCallCount.Add(1)
		<-stream.Context().Done()
		return stream.Context().Err()
	}
	if method, _ := grpc.MethodFromServerStream(stream); method != FullMethod {
		if method == pb.KV_Put_FullMethodName {
			g.putCount.Add(1)
		}
		response, err := proto.Marshal(&pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: g.clusterID}})
		return errors.Join(err, stream.SendMsg(&response))
	}
	request, err := DecodeRequest(payload)
	if err != nil {
		return err
	}
	return stream.SendMsg(new(EncodeResponse(g.handler(request))))
}

const anyAddress = "127.0.0.1:0"

func acceptRequest(Request) (any, error) { return struct{}{}, nil }

// startGateway serves the admin call with handler and returns its address.
func startGateway(t *testing.T, handler func(Request) (any, error)) string {
	return startFakeGateway(t, anyAddress, 1, handler).address
}

func newTestClient(t *testing.T, endpoints ...string) *Client {
	client, err := NewClient(endpoints, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func putKey(ctx context.Context, client *Client) error {
	_, err := pb.NewKVClient(client.GetEtcdConnection()).Put(ctx, &pb.PutRequest{})
	return err
}

func TestSilentEndpointsGetOnlyOneProbe(t *testing.T) {
	var gateways []*fakeGateway
	for index := range 3 {
		gateways = append(gateways, startFakeGateway(t, anyAddress, 1, acceptRequest))
		gateways[index].isSilent.Store(index < 2)
	}
	client := newTestClient(t, gateways[0].address, gateways[1].address, gateways[2].address)
	for range 3 {
		require.NoError(t, client.Call(t.Context(), MethodStatus, nil, nil))
		require.NoError(t, putKey(t.Context(), client))
	}
	require.LessOrEqual(t, gateways[0].silentCallCount.Load()+gateways[1].silentCallCount.Load(), int64(2))
	require.EqualValues(t, 3, gateways[2].putCount.Load())
}

func TestSilentEndpointLeavesTimeForCallWithShortTimeout(t *testing.T) {
	silent := startFakeGateway(t, anyAddress, 1, acceptRequest)
	silent.isSilent.Store(true)
	// Without a controller, the longer degradedProbeTimeout applies, which leaves a margin for a busy machine.
	client := newTestClient(t, startGateway(t, func(Request) (any, error) { return nil, ErrUnavailable }), silent.address)
	ctx, cancel := context.WithTimeout(t.Context(), degradedProbeTimeout)
	defer cancel()
	require.NoError(t, putKey(ctx, client))
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	first, second := startFakeGateway(t, anyAddress, 1, acceptRequest), startFakeGateway(t, anyAddress, 2, acceptRequest)
	client := newTestClient(t, first.address, second.address)
	require.ErrorContains(t, client.Call(t.Context(), MethodStatus, nil, nil), "must name one cluster")
	require.ErrorContains(t, putKey(t.Context(), client), "must name one cluster")
	require.Zero(t, first.putCount.Load()+second.putCount.Load())
}

func TestFailoverDoesNotReachAnotherCluster(t *testing.T) {
	first, second := startFakeGateway(t, anyAddress, 1, acceptRequest), startFakeGateway(t, anyAddress, 2, acceptRequest)
	second.isSilent.Store(true)
	client := newTestClient(t, first.address, second.address)
	require.NoError(t, putKey(t.Context(), client))
	second.isSilent.Store(false)
	first.server.Stop()
	require.ErrorContains(t, client.Call(t.Context(), MethodStatus, nil, nil), "must name one cluster")
	require.Error(t, putKey(t.Context(), client))
	require.Zero(t, second.putCount.Load())
}

func TestConnectedTimeoutRunsOnlyWhileTheGatewayAnswers(t *testing.T) {
	gateway, cause := startFakeGateway(t, anyAddress, 1, acceptRequest), errors.New("the shard is unreachable")
	client := newTestClient(t, gateway.address)
	waitForCause := func(ctx context.Context) error {
		ctx, cancel := client.WithConnectedTimeout(ctx, pingInterval, cause)
		defer cancel()
		<-ctx.Done()
		return context.Cause(ctx)
	}
	require.ErrorIs(t, waitForCause(t.Context()), cause)

	gateway.isSilent.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*pingInterval)
	defer cancel()
	require.ErrorIs(t, waitForCause(ctx), context.DeadlineExceeded)
}

func TestRetriesOfACallShareOneID(t *testing.T) {
	ids := make(chan CallID, 3)
	client := newTestClient(t, startGateway(t, func(request Request) (any, error) {
		if request.Method != MethodProgress {
			if ids <- request.Call; len(ids) == 1 {
				return nil, ErrUnavailable
			}
		}
		return Progress{CatalogVersion: 7}, nil
	}))
	for range 2 {
		require.NoError(t, client.Call(t.Context(), MethodSettings, nil, nil))
	}
	first := <-ids
	require.EqualValues(t, 7, first.CatalogVersion)
	require.Equal(t, first, <-ids)
	require.NotEqual(t, first, <-ids)
}

func TestSupersededCallIsRepeatedWithItsStartVersion(t *testing.T) {
	ids := make(chan CallID, 2)
	client := newTestClient(t, startGateway(t, func(request Request) (any, error) {
		if request.Method != MethodProgress {
			if ids <- request.Call; len(ids) == 1 {
				return nil, MarkSuperseded(errors.New("superseded"), 9)
			}
		} else if string(request.Body) != `{"needs_start_version":true}` {
			return Progress{CatalogVersion: 7}, nil
		}
		return Progress{CatalogVersion: 7, StartVersion: 6}, nil
	}))
	require.NoError(t, client.Call(t.Context(), MethodSetBalancer, BalancerRequest{}, nil))
	first, second := <-ids, <-ids
	require.NotEqual(t, first.Token, second.Token)
	require.Equal(t, CallID{Token: first.Token, CatalogVersion: 7, StartVersion: 6}, first)
	require.Equal(t, CallID{Token: second.Token, CatalogVersion: 9, StartVersion: 6}, second)
}

func TestConnectedTimeoutRunsWhileCallsAreRefused(t *testing.T) {
	const endpointCount, callerCount = 16, 8
	var endpoints []string
	for range endpointCount {
		endpoints = append(endpoints, startGateway(t, func(request Request) (any, error) {
			if request.Method == MethodSettings {
				return nil, ErrUnavailable
			}
			return acceptRequest(request)
		}))
	}
	client, cause := newTestClient(t, endpoints...), errors.New("the shard is unreachable")
	parent, cancelParent := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancelParent()
	ctx, cancel := client.WithConnectedTimeout(parent, 2*pingInterval, cause)
	defer cancel()
	for range callerCount - 1 {
		go func() { _ = client.Call(ctx, MethodSettings, nil, nil) }()
	}
	require.ErrorIs(t, client.Call(ctx, MethodSettings, nil, nil), ErrUnavailable)
	require.ErrorIs(t, context.Cause(ctx), cause)
}
