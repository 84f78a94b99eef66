package frontend

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

// watchRequestOverheadBytes approximates the memory of a request and its response, without keys.
const watchRequestOverheadBytes = 1 << 10

// errWatchBacklog is Unavailable, so that clients resume their watches instead of relisting.
var errWatchBacklog = status.Error(codes.Unavailable, "kshard: the watch stream has too many unanswered requests or unread responses")

// watchCall is one Watch call. Its methods belong to the loop.
type watchCall struct {
	handler    *handler
	stream     *grpcserver.Stream
	clientName string
	watches    *watch.Stream
	// backlog is charged for each create and cancel request until the client has read its response, if it has one.
	// The stream's window bounds events, but not a client that keeps sending and never reads.
	backlog *flowcontrol.Budget
	// requestCosts holds the charges of the requests that watches has not finished, oldest first.
	requestCosts []int64
	// unansweredBytes is the charge of the requests that the next call of sendResponses answers.
	unansweredBytes int64
	// unreadSends describes the calls of sendResponses whose responses the client has not read, oldest first.
	unreadSends []watchSend
	// onSent runs on the worker for each of them.
	onSent   func()
	isClosed bool
}

type watchSend struct {
	responseBytes, answeredBytes int64
}

func (h *handler) handleWatchRequest(stream *grpcserver.Stream, message []byte) error {
	var request pb.WatchRequest
	if err := proto.Unmarshal(message, &request); err != nil {
		return newInvalidError("malformed WatchRequest: %v", err)
	}
	c, isOpen := stream.State.(*watchCall)
	if !isOpen {
		c = &watchCall{handler: h, stream: stream, clientName: stream.GetClient().Name, backlog: h.frontend.watchBacklog.NewShare(memoryShare)}
		stream.State, stream.HasOwnLimits = c, true
		stream.OnClose = func() { h.runOnLoop(c.close) }
		acknowledge, connectionID := c.acknowledgeSend, stream.GetConnectionID()
		c.onSent = func() { h.deferToLoop(acknowledge) }
		h.runOnLoop(func() {
			c.watches = h.frontend.dependencies.Gateway.OpenWatchStream(c.sendResponses)
			c.watches.OnStall, c.watches.OnRequestFinished = c.abort, c.finishRequest
			c.watches.ConnectionID, c.watches.GetTransferredBytes = connectionID, stream.GetTransferredBytes
		})
	}
	switch request := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		// clientv3 creates the watches of a stream one at a time, also when it resumes thousands.
		stream.ExpectRequest()
		converted := convertCreateRequest(request.CreateRequest)
		h.runOnLoop(func() {
			c.chargeRequest(len(converted.Span.Start) + len(converted.Span.End) + int(converted.Hint.GetMemorySize()))
			c.watches.Create(converted)
		})
	case *pb.WatchRequest_CancelRequest:
		h.runOnLoop(func() {
			c.chargeRequest(0)
			c.watches.Cancel(request.CancelRequest.WatchId)
		})
	case *pb.WatchRequest_ProgressRequest:
		h.runOnLoop(func() { c.watches.RequestProgress() })
	}
	return nil
}

// convertCreateRequest ignores fragment: a response is split between revisions in any case.
func convertCreateRequest(request *pb.WatchCreateRequest) watch.Request {
	key := request.Key
	if len(key) == 0 {
		// As in etcd, the empty key stands for the smallest key.
		key = []byte{0}
	}
	return watch.Request{
		ID: request.WatchId, Span: convertSpan(key, request.RangeEnd), StartRevision: domain.Revision(request.StartRevision),
		WithPrevious: request.PrevKv, WithProgress: request.ProgressNotify,
		SkipsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		SkipsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
		Hint:         selector.FindInRequest(request.ProtoReflect().GetUnknown()),
	}
}

// chargeRequest ends the call if its backlog is full.
func (c *watchCall) chargeRequest(keyBytes int) {
	switch cost := int64(watchRequestOverheadBytes + keyBytes); {
	case c.isClosed:
	case c.backlog.TryAdd(cost):
		c.requestCosts = append(c.requestCosts, cost)
	default:
		c.abort()
	}
}

func (c *watchCall) finishRequest(hasResponse bool) {
	cost := c.requestCosts[0]
	if c.requestCosts = c.requestCosts[1:]; hasResponse {
		c.unansweredBytes += cost
	} else {
		c.backlog.Add(-cost)
	}
}

func (c *watchCall) abort() {
	c.close()
	c.stream.Abort(errWatchBacklog)
	c.handler.frontend.scheduleFlush()
}

func (c *watchCall) close() {
	c.isClosed = true
	c.watches.Close()
	c.backlog.Add(-c.backlog.GetUsed())
}

func (c *watchCall) sendResponses(responses []etcdwire.WatchResponse, size int64) {
	f := c.handler.frontend
	c.recordEvents(responses)
	for index := range responses {
		response := &responses[index]
		response.Header = f.newHeader(response.Header.Revision)
		c.stream.Send(response)
	}
	c.unreadSends, c.unansweredBytes = append(c.unreadSends, watchSend{size, c.unansweredBytes}), 0
	c.stream.AfterSent(c.onSent)
	f.scheduleFlush()
}

func (c *watchCall) acknowledgeSend() {
	oldest := c.unreadSends[0]
	if len(c.unreadSends) == 1 {
		c.unreadSends = c.unreadSends[:0]
	} else {
		c.unreadSends = c.unreadSends[1:]
	}
	if !c.isClosed && oldest.answeredBytes > 0 {
		c.backlog.Add(-oldest.answeredBytes)
	}
	c.watches.Acknowledge(oldest.responseBytes)
}
