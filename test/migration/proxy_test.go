package migration

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/test/harness"
)

// rawCodec passes each message through as a *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = slices.Clone(data)
	return nil
}

// startProxy forwards gRPC calls to backend, and passes each request message through rewriteRequest.
func startProxy(t *testing.T, backend *grpc.ClientConn, rewriteRequest func(method string, request []byte) []byte) (endpoint string) {
	return startFilteringProxy(t, backend, rewriteRequest, func(string, []byte) error { return nil })
}

// startFilteringProxy also passes the latest request to checkResponse before each response. An error replaces the response.
func startFilteringProxy(
	t *testing.T, backend *grpc.ClientConn, rewriteRequest func(method string, request []byte) []byte, checkResponse func(method string, request []byte) error,
) (endpoint string) {
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(func(_ any, incoming grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(incoming)
		outgoing, err := backend.NewStream(incoming.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodec(rawCodec{}))
		if err != nil {
			return err
		}
		var latestRequest atomic.Value
		go func() {
			for request := []byte(nil); incoming.RecvMsg(&request) == nil; {
				latestRequest.Store(request)
				_ = outgoing.SendMsg(new(rewriteRequest(method, request))) // RecvMsg returns the error.
			}
			_ = outgoing.CloseSend()
		}()
		for response := []byte(nil); err == nil; {
			if err = outgoing.RecvMsg(&response); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				request, _ := latestRequest.Load().([]byte)
				if err = checkResponse(method, request); err == nil {
					err = incoming.SendMsg(&response)
				}
			}
		}
		return err
	}))
	listener, err := net.Listen("tcp", harness.FormatLoopbackAddress(harness.ReservePorts(t, 1)))
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}
