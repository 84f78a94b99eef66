package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// connection leads to one process: it never reconnects, since another cluster may then answer at its endpoint.
type connection struct {
	*grpc.ClientConn
	endpoint string
}

func newConnection(endpoint string, transportCredentials credentials.TransportCredentials, byteCount *atomic.Int64) (*connection, error) {
	opened, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithTransportCredentials(&singleUseCredentials{TransportCredentials: transportCredentials, byteCount: byteCount}))
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
	}
	return &connection{ClientConn: opened, endpoint: endpoint}, nil
}

// singleUseCredentials refuses every handshake after the first.
type singleUseCredentials struct {
	credentials.TransportCredentials
	isUsed    atomic.Bool
	byteCount *atomic.Int64
}

func (c *singleUseCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if c.isUsed.Swap(true) {
		return nil, nil, errors.New("the connection was closed")
	}
	limitUnsentBytes(socket)
	return c.TransportCredentials.ClientHandshake(ctx, authority, countingSocket{socket, c.byteCount})
}

// reloadingCredentials implements Client.ReloadTLSConfig.
type reloadingCredentials struct {
	credentials.TransportCredentials
	load func() (*tls.Config, error)
}

func (c reloadingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if config, err := c.load(); err == nil {
		c.TransportCredentials = credentials.NewTLS(config)
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, socket)
}

// ErrNoCatalog is the status of MemberList on a gateway that is starting.
var ErrNoCatalog = status.Error(codes.Unavailable, "the gateway has not received the catalog; a new cluster needs all coordinators and storage nodes of its cluster file")

// fetchClusterID uses a call that a gateway answers without another node.
func (c *connection) fetchClusterID(ctx context.Context) (uint64, error) {
	response, err := pb.NewClusterClient(c).MemberList(ctx, &pb.MemberListRequest{})
	return response.GetHeader().GetClusterId(), c.convertError(err)
}

// pingController returns nil if the controller answers, even with a refusal.
func (c *connection) pingController(ctx context.Context) error {
	payload, err := EncodeRequest(MethodProgress, Goal{})
	if err == nil {
		err = c.sendPayload(ctx, FullMethod, payload, decodePingResponse)
	}
	return err
}

func decodePingResponse(payload []byte) error {
	if err := DecodeResponse(payload, nil); errors.Is(err, ErrUnavailable) {
		return err
	}
	return nil
}

func (c *connection) sendPayload(ctx context.Context, fullMethod string, payload []byte, decode func([]byte) error) error {
	var reply []byte
	if err := c.Invoke(ctx, fullMethod, &payload, &reply, grpc.ForceCodec(rawCodec{})); err != nil {
		return c.convertError(err)
	}
	return decode(reply)
}

// ErrRevisionRefused means that a read may succeed at a later revision.
var ErrRevisionRefused = errors.New("refused the revision")

// convertError turns a gRPC status into an error for the operator, which matches ErrUnavailable if a retry may succeed.
func (c *connection) convertError(err error) error {
	switch status.Code(err) {
	case codes.OK:
		return nil
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return fmt.Errorf("%w through %s (check --endpoints, the TLS flags, and that a majority of coordinators runs): %s", ErrUnavailable, c.endpoint, status.Convert(err).Message())
	case codes.Aborted:
		return fmt.Errorf("%s %w: %s", c.endpoint, ErrRevisionRefused, status.Convert(err).Message())
	case codes.Unimplemented:
		return fmt.Errorf("%s has no kshard admin API: pass a kshard gateway with --endpoints", c.endpoint)
	default:
		return fmt.Errorf("%s refused the call: %s", c.endpoint, status.Convert(err).Message())
	}
}

// rawCodec passes *[]byte messages through unchanged.
type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data // gRPC has copied it.
	return nil
}

func (rawCodec) Name() string { return "proto" }
