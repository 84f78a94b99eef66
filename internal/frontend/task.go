package frontend

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/grpcserver"
	"github.com/rovana-cloud/kshard/internal/wire"
)

var errNotAdmin = status.Error(codes.PermissionDenied, "kshard: the admin API requires an admin client certificate")

// startTask runs an infrequent call as a task on the loop. body returns the encoded response.
func (h *handler) startTask(stream *grpcserver.Stream, method string, message []byte, body func(*eventloop.Task) ([]byte, error)) {
	c := h.newCall(stream, kindRead, method, "", message)
	h.runOnLoop(func() {
		if !c.tryAdmit() {
			return
		}
		h.frontend.dependencies.Loop.StartTask(func(task *eventloop.Task) {
			if response, err := body(task); err != nil {
				c.finish(nil, err)
			} else {
				c.finish(grpcserver.RawMessage(response), nil)
			}
		})
	})
}

// newTaskMethod adapts a function on the generated protobuf types.
func newTaskMethod[Request any, RequestPointer interface {
	*Request
	proto.Message
}, Response proto.Message](
	h *handler, method string, serve func(*eventloop.Task, RequestPointer) (Response, error),
) func(*grpcserver.Stream, []byte) error {
	return func(stream *grpcserver.Stream, message []byte) error {
		request := RequestPointer(new(Request))
		if err := proto.Unmarshal(message, request); err != nil {
			return newInvalidError("malformed %s request: %v", method, err)
		}
		h.startTask(stream, method, message, func(task *eventloop.Task) ([]byte, error) {
			response, err := serve(task, request)
			if err != nil {
				return nil, err
			}
			return proto.Marshal(response)
		})
		return nil
	}
}

// newAdminMethod returns the handler of a call that, with TLS, needs an admin certificate.
func (h *handler) newAdminMethod(method string, serve func(*eventloop.Task, []byte) ([]byte, error)) func(*grpcserver.Stream, []byte) error {
	isAdmin := h.frontend.options.IsAdmin
	return func(stream *grpcserver.Stream, message []byte) error {
		if state := stream.GetTLSState(); state != nil && (isAdmin == nil || len(state.VerifiedChains) == 0 || !isAdmin(state.VerifiedChains[0][0])) {
			return errNotAdmin
		}
		request := bytes.Clone(message)
		h.startTask(stream, method, message, func(task *eventloop.Task) ([]byte, error) { return serve(task, request) })
		return nil
	}
}

func (f *Frontend) newProtoHeader(revision wire.Revision) *pb.ResponseHeader {
	header := f.newHeader(revision)
	return &pb.ResponseHeader{ClusterId: header.ClusterID, MemberId: header.MemberID, Revision: int64(revision)}
}

// awaitHeader runs an operation of the gateway and returns a header with the revision it reports.
// The operation may report more than once; the first report counts.
func (f *Frontend) awaitHeader(task *eventloop.Task, start func(done func(wire.Revision, error))) (*pb.ResponseHeader, error) {
	type outcome struct {
		revision wire.Revision
		err      error
	}
	result := eventloop.Await(task, func(resolve func(outcome)) {
		start(func(revision wire.Revision, err error) { resolve(outcome{revision, err}) })
	})
	return f.newProtoHeader(result.revision), result.err
}
