package storeclient

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/base/selector"
)

type (
	hintKey            struct{}
	responseHandlerKey struct{}
)

// WithHint returns a context whose lists and watches carry hint, if they use a client from Connect. The store may then
// omit what hint does not match. A context carries it because upstream's code builds the requests of a list.
func WithHint(ctx context.Context, hint *selector.Hint) context.Context {
	if hint == nil {
		return ctx
	}
	return context.WithValue(ctx, hintKey{}, hint.AppendRequestField(nil))
}

// WithResponseHandler returns a context whose lists first pass each response to handle, which may modify it.
func WithResponseHandler(ctx context.Context, handle func(*pb.RangeResponse)) context.Context {
	return context.WithValue(ctx, responseHandlerKey{}, handle)
}

// NeedsInterceptors reports whether ctx has a hint or a response handler, which only a client from Connect applies.
func NeedsInterceptors(ctx context.Context) bool {
	return ctx.Value(hintKey{}) != nil || ctx.Value(responseHandlerKey{}) != nil
}

func handleResponse(ctx context.Context, response any, err error) error {
	if streamed, isStreamed := response.(*pb.RangeStreamResponse); isStreamed {
		response = streamed.RangeResponse
	}
	if page, _ := response.(*pb.RangeResponse); page != nil && err == nil {
		if handle, exists := ctx.Value(responseHandlerKey{}).(func(*pb.RangeResponse)); exists {
			handle(page)
		}
	}
	return err
}

func attachHint(ctx context.Context, request any) {
	field, hasHint := ctx.Value(hintKey{}).([]byte)
	if !hasHint {
		return
	}
	switch request := request.(type) {
	case *pb.RangeRequest:
		request.ProtoReflect().SetUnknown(field)
	case *pb.WatchRequest:
		if creation := request.GetCreateRequest(); creation != nil {
			creation.ProtoReflect().SetUnknown(field)
		}
	}
}

func interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	attachHint(ctx, request)
	return handleResponse(ctx, response, invoke(ctx, method, request, response, connection, options...))
}

func interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return hintedStream{stream, ctx}, nil
}

type hintedStream struct {
	grpc.ClientStream
	ctx context.Context
}

func (s hintedStream) SendMsg(request any) error {
	attachHint(s.ctx, request)
	return s.ClientStream.SendMsg(request)
}

func (s hintedStream) RecvMsg(response any) error {
	return handleResponse(s.ctx, response, s.ClientStream.RecvMsg(response))
}
