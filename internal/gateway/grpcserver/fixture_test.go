package grpcserver

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

const (
	testTimeout     = 30 * time.Second
	testMessageSize = 8 << 20
)

// testHandler serves the methods of the tests. Calls to /test/Hold go to heldStreams unanswered.
type testHandler struct {
	heldStreams   chan *Stream
	closedStreams chan *Stream
}

func newTestHandler() *testHandler {
	return &testHandler{heldStreams: make(chan *Stream, 1<<16), closedStreams: make(chan *Stream, 1<<16)}
}

func (h *testHandler) FinishBatch(bool) {}

func (h *testHandler) FindMethod(path string) (*Method, error) {
	method := &Method{MaxMessageSize: testMessageSize, HasSideEffects: strings.HasSuffix(path, "Write")}
	switch path {
	case "/test/AdmitAndEcho", "/test/AdmitAndWrite":
		method.AdmitMessage = func(stream *Stream, _ []byte, _ int) { h.heldStreams <- stream }
		fallthrough
	case "/test/Echo":
		method.HandleMessage = func(stream *Stream, message []byte) { stream.Finish(RawMessage(bytes.Clone(message)), nil) }
	case "/test/EchoStream":
		method.IsBidirectional = true
		method.HandleMessage = func(stream *Stream, message []byte) {
			stream.HasOwnLimits = true
			stream.Send(RawMessage(bytes.Clone(message)))
		}
	case "/test/Fail":
		method.HandleMessage = func(stream *Stream, message []byte) {
			stream.Finish(nil, status.Error(codes.OutOfRange, string(message)))
		}
	case "/test/RefuseWrite":
		method.HandleMessage = func(stream *Stream, _ []byte) { stream.Refuse(NewRefusal(errTooManyStreams)) }
	case "/test/Hold", "/test/Write":
		method.HandleMessage = func(stream *Stream, _ []byte) {
			stream.OnClose = func() { h.closedStreams <- stream }
			h.heldStreams <- stream
		}
	default:
		return nil, status.Error(codes.Unimplemented, "no method "+path)
	}
	return method, nil
}

// patternMessage is a ChunkedMessage of size bytes, each the low byte of its offset. Encoding
// fails at failureOffset if that is positive.
type patternMessage struct{ size, offset, failureOffset int }

func (m *patternMessage) GetSize() int { return m.size }

func (m *patternMessage) AppendTo(buffer []byte) ([]byte, error) {
	return m.AppendChunk(buffer, m.size)
}

func (m *patternMessage) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	for end := min(m.size, m.offset+minSize); m.offset < end; m.offset++ {
		if m.offset > 0 && m.offset == m.failureOffset {
			return buffer, errors.New("injected failure")
		}
		buffer = append(buffer, byte(m.offset))
	}
	return buffer, nil
}

func newPattern(size int) []byte {
	data, _ := (&patternMessage{size: size}).AppendTo([]byte{})
	return data
}

type fixture struct {
	*testHandler
	server      *Server
	address     string
	credentials credentials.TransportCredentials
	ctx         context.Context
}

func startFixture(t *testing.T, options Options) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{testHandler: newTestHandler(), address: listener.Addr().String(), credentials: insecure.NewCredentials(), ctx: ctx}
	if options.TLSConfig != nil {
		f.credentials = credentials.NewTLS(options.TLSConfig)
	}
	options.NewHandler = func() Handler { return f.testHandler }
	if options.WorkerCount == 0 {
		options.WorkerCount = 2
	}
	f.server, err = Start(listener, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		f.server.Close()
		for _, w := range f.server.workers {
			for kind, budget := range w.budgets {
				require.Zero(t, budget.GetUsed(), "memory of kind %d", kind)
			}
		}
		require.Zero(t, f.server.GetConnectionCount())
	})
	return f
}

// newTLSConfig returns a mutual-TLS configuration that suits both ends.
func newTLSConfig(t *testing.T) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("Plain", func(t *testing.T) { test(t, startFixture(t, Options{})) })
	t.Run("TLS", func(t *testing.T) { test(t, startFixture(t, Options{TLSConfig: newTLSConfig(t)})) })
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		panic(t.Name() + ": timeout while receiving from a channel")
	}
}

type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }
func (rawCodec) Name() string                        { return "proto" }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = append([]byte{}, data...)
	return nil
}

func (f *fixture) newClient(t *testing.T, options ...grpc.DialOption) *grpc.ClientConn {
	client, err := grpc.NewClient("passthrough:///"+f.address, append(options, grpc.WithTransportCredentials(f.credentials),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}), grpc.MaxCallRecvMsgSize(1<<30)))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) invokeMethod(client *grpc.ClientConn, name string, request []byte) (response []byte, err error) {
	err = client.Invoke(f.ctx, "/test/"+name, request, &response)
	return response, err
}

func (f *fixture) openStream(ctx context.Context, t *testing.T, client *grpc.ClientConn, name string) grpc.ClientStream {
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/test/"+name)
	require.NoError(t, err)
	return stream
}

// holdCall returns both ends of a call that the handler has not answered.
func (f *fixture) holdCall(ctx context.Context, t *testing.T, client *grpc.ClientConn) (grpc.ClientStream, *Stream) {
	stream := f.openStream(ctx, t, client, "Hold")
	require.NoError(t, stream.SendMsg([]byte{}))
	require.NoError(t, stream.CloseSend())
	return stream, receiveValue(t, f.heldStreams)
}

// frameClient sends and receives single frames.
type frameClient struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
}

func (f *fixture) newFrameClient(t *testing.T, settings ...http2.Setting) *frameClient {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := &frameClient{Framer: http2.NewFramer(socket, socket), t: t, socket: socket}
	client.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	_, err = socket.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	require.NoError(t, client.WriteSettings(settings...))
	return client
}

func encodeRequestHeaders(name string) []byte {
	return encodeFields(hpack.HeaderField{Name: ":method", Value: "POST"}, hpack.HeaderField{Name: ":path", Value: "/test/" + name},
		hpack.HeaderField{Name: "content-type", Value: contentType})
}

func encodeMessage(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func (c *frameClient) openStream(streamID uint32, name string) {
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: encodeRequestHeaders(name), EndHeaders: true}))
}

func (c *frameClient) startCall(streamID uint32, name string, message []byte) {
	c.openStream(streamID, name)
	require.NoError(c.t, c.WriteData(streamID, true, encodeMessage(message)))
}

// readUntil skips frames until one has the type Frame.
func readUntil[Frame http2.Frame](c *frameClient) Frame {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

// readStatus returns the stream ID and the grpc-status of the next trailers.
func (c *frameClient) readStatus() (uint32, codes.Code) {
	for {
		frame := readUntil[*http2.MetaHeadersFrame](c)
		for _, field := range frame.Fields {
			if field.Name == "grpc-status" {
				var code codes.Code
				require.NoError(c.t, code.UnmarshalJSON([]byte(field.Value)))
				return frame.StreamID, code
			}
		}
	}
}

// countDataUntilPing returns the DATA bytes that the server sends before it has answered two
// successive PINGs, which is all that it can send at present.
func (c *frameClient) countDataUntilPing() (byteCount int) {
	for range 2 {
		require.NoError(c.t, c.WritePing(false, [8]byte{}))
		for isAnswered := false; !isAnswered; {
			switch frame := readUntil[http2.Frame](c).(type) {
			case *http2.DataFrame:
				byteCount += len(frame.Data())
			case *http2.PingFrame:
				isAnswered = frame.IsAck()
			}
		}
	}
	return byteCount
}
