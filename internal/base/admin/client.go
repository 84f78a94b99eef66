package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

const (
	attemptTimeout   = 10 * time.Second
	retryDelay       = 100 * time.Millisecond
	noRetryTimeout   = time.Duration(math.MaxInt64)
	pingInterval     = 500 * time.Millisecond
	maxResponseBytes = 64 << 20
)

// Client calls one cluster through a list of its gateways. It is safe for concurrent use.
type Client struct {
	selector *gatewaySelector
}

// NewClient returns a client for the HOST:PORT endpoints. A nil tlsConfig means plaintext.
func NewClient(endpoints []string, tlsConfig *tls.Config) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoint: pass a gateway's HOST:PORT with --endpoints")
	}
	selector := &gatewaySelector{
		endpoints: endpoints, credentials: insecure.NewCredentials(), selectionLock: semaphore.NewWeighted(1), connections: make([]*connection, len(endpoints)),
	}
	if tlsConfig != nil {
		selector.credentials = credentials.NewTLS(tlsConfig)
	}
	return &Client{selector: selector}, nil
}

// ReloadTLSConfig makes each handshake use a new result of load. If that fails, as during a replacement of its files,
// the handshake uses the first configuration. It precedes the first call of a client with TLS.
func (c *Client) ReloadTLSConfig(load func() (*tls.Config, error)) {
	c.selector.credentials = reloadingCredentials{c.selector.credentials, load}
}

// Close releases the connections.
func (c *Client) Close() { c.selector.closeConnections() }

// Call invokes method and stores the reply in result, unless that is nil. While the cluster is
// unavailable it retries on each working endpoint in turn, until ctx ends. It repeats a call that a later
// command has superseded, which shows the catalog that the client still runs.
func (c *Client) Call(ctx context.Context, method string, body, result any) error {
	id, err := c.createCallID(ctx, method, body)
	if err != nil {
		return err
	}
	for {
		payload, err := EncodeCall(id, method, body)
		if err != nil {
			return err
		}
		err = c.Invoke(ctx, FullMethod, payload, func(reply []byte) error { return DecodeResponse(reply, result) })
		if id.Token, id.CatalogVersion = createToken(), GetRefusalVersion(err); id.CatalogVersion == 0 {
			return err
		}
	}
}

func createToken() uint64 { return rand.Uint64() | 1 }

// createCallID returns the zero ID for a read-only method, or if the controller is of a release without IDs.
func (c *Client) createCallID(ctx context.Context, method string, body any) (CallID, error) {
	if !NeedsCallID(method) {
		return CallID{}, nil
	}
	var progress Progress
	if err := c.Call(ctx, MethodProgress, Goal{NeedsStartVersion: NeedsStartVersion(method, body)}, &progress); err != nil || progress.CatalogVersion == 0 {
		return CallID{}, err
	}
	return CallID{Token: createToken(), CatalogVersion: progress.CatalogVersion, StartVersion: progress.StartVersion}, nil
}

// Invoke sends payload to the gRPC method fullMethod and passes the reply to decode. It retries
// like Call.
func (c *Client) Invoke(ctx context.Context, fullMethod string, payload []byte, decode func([]byte) error) error {
	return c.InvokeWithRetryTimeout(ctx, noRetryTimeout, fullMethod, payload, decode)
}

// InvokeWithRetryTimeout is Invoke, but starts no attempt after retryTimeout. Unlike a deadline of ctx, that does not
// end an attempt whose data is still crossing a slow link.
func (c *Client) InvokeWithRetryTimeout(ctx context.Context, retryTimeout time.Duration, fullMethod string, payload []byte, decode func([]byte) error) error {
	return c.retryCall(ctx, retryTimeout, func(ctx context.Context, selected *connection) error {
		return selected.sendPayload(ctx, fullMethod, payload, decode)
	})
}

func (c *Client) retryCall(ctx context.Context, retryTimeout time.Duration, call func(context.Context, *connection) error) error {
	var firstErr error
	for startTime := time.Now(); ; {
		err := c.selector.attemptCall(ctx, call)
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		if firstErr = cmp.Or(firstErr, err); !sleepUnlessDone(ctx, retryDelay) || time.Since(startTime) >= retryTimeout {
			return firstErr
		}
	}
}

// sleepUnlessDone returns false if ctx ends within duration.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// WithConnectedTimeout is context.WithTimeoutCause, but counts only the time in which the selected gateway
// answers, reaches the controller and transfers no data. So cause is evidence about the shard for which a call has waited.
func (c *Client) WithConnectedTimeout(ctx context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		var err error
		for ; timeout > 0 && err == nil && c.selector.waitForIdleTime(ctx, pingInterval); timeout -= pingInterval {
			err = c.retryCall(ctx, noRetryTimeout, func(ctx context.Context, selected *connection) error { return selected.pingController(ctx) })
		}
		cancel(cmp.Or(err, cause))
	}()
	return ctx, func() { cancel(nil) }
}

// GetEtcdConnection returns a connection to the etcd API of the selected gateway, for unary calls. Each call is one
// attempt. If its outcome is unknown, it fails with codes.Unavailable, and the next call selects a gateway again.
func (c *Client) GetEtcdConnection() grpc.ClientConnInterface { return etcdConnection{c.selector} }

type etcdConnection struct{ selector *gatewaySelector }

func (c etcdConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	var statusErr error
	err := c.selector.attemptCall(ctx, func(ctx context.Context, selected *connection) error {
		statusErr = selected.Invoke(ctx, method, request, response)
		return selected.convertError(statusErr)
	})
	if errors.Is(err, ErrUnavailable) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return cmp.Or(statusErr, err)
}

func (etcdConnection) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "method %s is a stream, but the admin client has only unary calls", method)
}
