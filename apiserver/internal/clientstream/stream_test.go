package clientstream

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/endpoints/request"
)

// freezingConnection stops reading once isFrozen is set, as the socket of a paused process does.
type freezingConnection struct {
	net.Conn
	isFrozen *atomic.Bool
	resumed  <-chan struct{}
}

func (c freezingConnection) Read(buffer []byte) (int, error) {
	if c.isFrozen.Load() {
		<-c.resumed
	}
	return c.Conn.Read(buffer)
}

func TestAbortEndsABlockedWrite(t *testing.T) {
	for name, testCase := range map[string]struct{ usesHTTP2, freezesConnection bool }{"HTTP1": {}, "HTTP2": {true, false}, "FrozenHTTP2": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, streams := httptest.NewUnstartedServer(nil), make(chan *Stream, 1)
			listener := &Listener{Listener: server.Listener}
			handler := listener.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
				streams <- FindStream(httpRequest.Context())
				for err := error(nil); err == nil; writer.(http.Flusher).Flush() {
					_, err = writer.Write(make([]byte, 1<<20))
				}
			}))
			server.Listener, server.EnableHTTP2 = listener, testCase.usesHTTP2
			server.Config.Handler = markAsWatch(handler)
			server.StartTLS()
			t.Cleanup(server.Close)
			var isFrozen atomic.Bool
			transport := server.Client().Transport.(*http.Transport)
			transport.DialTLS = func(network, address string) (net.Conn, error) { //nolint:staticcheck // The test needs no context.
				opened, err := net.Dial(network, address)
				if err != nil {
					return nil, err
				}
				config := transport.TLSClientConfig.Clone()
				config.ServerName = "127.0.0.1"
				return tls.Client(freezingConnection{opened, &isFrozen, t.Context().Done()}, config), nil
			}
			if testCase.freezesConnection {
				transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 30}
			}
			response, err := server.Client().Get(server.URL)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			require.Equal(t, testCase.usesHTTP2, response.ProtoMajor == 2)
			isFrozen.Store(testCase.freezesConnection)

			stream := <-streams
			require.Eventually(t, func() bool { return stream.GetBlockedTime() > 300*time.Millisecond }, time.Minute, 10*time.Millisecond)
			stream.Abort()
			select {
			case <-stream.GetFinished():
			case <-time.After(time.Minute):
				require.Fail(t, "the handler has not returned")
			}
			stream.Abort()
		})
	}
}

func TestHijackedConnectionReportsItsWrites(t *testing.T) {
	listener, flushed := &Listener{}, make(chan struct{}, 1)
	handler := listener.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		FindStream(httpRequest.Context()).SetFlushHandler(func() { flushed <- struct{}{} })
		if hijacked, buffers, err := writer.(http.Hijacker).Hijack(); err == nil {
			_, _ = buffers.WriteString("HTTP/1.1 204 No Content\r\n\r\n")
			_, _ = buffers.Flush(), hijacked.Close()
		}
	}))
	server := httptest.NewServer(markAsWatch(handler))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNoContent, response.StatusCode)
	<-flushed
}

func markAsWatch(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		handler.ServeHTTP(writer, httpRequest.WithContext(request.WithRequestInfo(httpRequest.Context(), &request.RequestInfo{Verb: "watch"})))
	})
}
