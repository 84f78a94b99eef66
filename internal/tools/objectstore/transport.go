package objectstore

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// transport gives the completion of a multipart upload its own connections, with completionTimeout.
type transport struct{ ordinary, completion *http.Transport }

func newTransport(isSecure bool, timeout time.Duration) (t transport, err error) {
	if t.ordinary, err = newStallLimitedTransport(isSecure, timeout); err == nil {
		t.completion, err = newStallLimitedTransport(isSecure, completionTimeout)
	}
	return t, err
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
		return t.completion.RoundTrip(request)
	}
	return t.ordinary.RoundTrip(request)
}

func newStallLimitedTransport(isSecure bool, timeout time.Duration) (*http.Transport, error) {
	limited, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	limited.ResponseHeaderTimeout = 0
	limited.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return stallLimitedConnection{connection, timeout}, nil
	}
	return limited, nil
}

// stallLimitedConnection extends both deadlines at each call, because a read is pending throughout an upload.
type stallLimitedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c stallLimitedConnection) Read(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only if the connection is closed.
	return c.Conn.Read(data)
}

func (c stallLimitedConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(data)
}
