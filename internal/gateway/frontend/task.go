package frontend

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// startTask runs an infrequent call as a task on the loop. body returns the encoded response.
func (h *handler) startTask(c call, body func(*eventloop.Task) ([]byte, error)) {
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
		h.startTask(h.newCall(stream, kindRead, method, "", message), func(task *eventloop.Task) ([]byte, error) {
			response, err := serve(task, request)
			if err != nil {
				return nil, err
			}
			return proto.Marshal(response)
		})
		return nil
	}
}

func (f *Frontend) newProtoHeader(revision domain.Revision) *pb.ResponseHeader {
	header := f.newHeader(revision)
	return &pb.ResponseHeader{ClusterId: header.ClusterID, MemberId: header.MemberID, Revision: int64(revision)}
}

// awaitHeader runs an operation of the gateway and returns a header with the revision it reports.
// The operation may report more than once; the first report counts.
func (f *Frontend) awaitHeader(task *eventloop.Task, start func(done func(domain.Revision, error))) (*pb.ResponseHeader, error) {
	type outcome struct {
		revision domain.Revision
		err      error
	}
	result := eventloop.Await(task, func(resolve func(outcome)) {
		start(func(revision domain.Revision, err error) { resolve(outcome{revision, err}) })
	})
	return f.newProtoHeader(result.revision), result.err
}
