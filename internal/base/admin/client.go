package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

const (
	attemptTimeout   = 10 * time.Second
	retryDelay       = 100 * time.Millisecond
	maxResponseBytes = 64 << 20
)

// Client calls the admin API through a list of gateways. It is not safe for concurrent use.
type Client struct {
	connections []*grpc.ClientConn
	// current is the index of the connection that the next attempt uses.
	current int
}

// NewClient returns a client for the HOST:PORT endpoints. A nil tlsConfig means plaintext.
func NewClient(endpoints []string, tlsConfig *tls.Config) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoint: pass a gateway's HOST:PORT with --endpoints")
	}
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	client := &Client{}
	for _, endpoint := range endpoints {
		connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(transportCredentials),
			grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}), grpc.MaxCallRecvMsgSize(maxResponseBytes)))
		if err != nil {
			client.Close()
			return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
		}
		client.connections = append(client.connections, connection)
	}
	return client, nil
}

// Close releases the connections.
func (c *Client) Close() {
	for _, connection := range c.connections {
		_ = connection.Close() // It fails only when called twice.
	}
}

// Call invokes method and stores the reply in result, unless that is nil. While the cluster is
// unavailable it retries on each endpoint in turn, until ctx ends.
func (c *Client) Call(ctx context.Context, method string, body, result any) error {
	payload, err := EncodeRequest(method, body)
	if err != nil {
		return err
	}
	return c.Invoke(ctx, FullMethod, payload, func(reply []byte) error { return DecodeResponse(reply, result) })
}

// Invoke sends payload to the gRPC method fullMethod and passes the reply to decode. It retries
// like Call.
func (c *Client) Invoke(ctx context.Context, fullMethod string, payload []byte, decode func([]byte) error) error {
	var firstErr error
	for {
		err := c.attemptCall(ctx, fullMethod, payload, decode)
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		if firstErr == nil {
			firstErr = err
		}
		c.current = (c.current + 1) % len(c.connections)
		select {
		case <-ctx.Done():
			return firstErr
		case <-time.After(retryDelay):
		}
	}
}

func (c *Client) attemptCall(ctx context.Context, fullMethod string, payload []byte, decode func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	connection := c.connections[c.current]
	endpoint := connection.Target()[len("passthrough:///"):]
	var reply []byte
	err := connection.Invoke(ctx, fullMethod, &payload, &reply)
	switch status.Code(err) {
	case codes.OK:
		return decode(reply)
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return fmt.Errorf("%w through %s (check --endpoints, the TLS flags, and that a majority of coordinators runs): %s", ErrUnavailable, endpoint, status.Convert(err).Message())
	case codes.Unimplemented:
		return fmt.Errorf("%s has no kshard admin API: pass a kshard gateway with --endpoints", endpoint)
	default:
		return fmt.Errorf("%s refused the call: %s", endpoint, status.Convert(err).Message())
	}
}

// rawCodec passes *[]byte messages through unchanged.
type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = append([]byte(nil), data...)
	return nil
}

func (rawCodec) Name() string { return "proto" }
