package frontend

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/etcdwire"
	"github.com/rovana-cloud/kshard/internal/grpcserver"
	"github.com/rovana-cloud/kshard/internal/watch"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// Flow control bounds events, but not the requests of a client or their responses. These limits
// stop a client that keeps sending and never reads.
const (
	maxUnreadWatchBytes        = 64 << 20
	maxUnansweredWatchRequests = 100_000
	// watchRequestOverheadBytes approximates the memory of a request and its response, without keys.
	watchRequestOverheadBytes = 1 << 10
	// reservedWatchBacklogBytes is the backlog that a stream may have even when all streams together
	// exceed Options.MaxPendingBytes.
	reservedWatchBacklogBytes = 16 << 10
)

// errWatchBacklog is Unavailable, so that clients resume their watches instead of relisting.
var errWatchBacklog = status.Error(codes.Unavailable, "kshard: the watch stream has too many unanswered requests or unread responses")

// watchCall is one Watch call. Its methods belong to the loop.
type watchCall struct {
	handler *handler
	stream  *grpcserver.Stream
	watches *watch.Stream
	// unansweredCount counts the create and cancel requests since the last response.
	unansweredCount int
	unreadBytes     int64
	// backlogBytes is the cost of those requests since the client last had read every response.
	backlogBytes int
}

func (h *handler) handleWatchRequest(stream *grpcserver.Stream, message []byte) error {
	var request pb.WatchRequest
	if err := proto.Unmarshal(message, &request); err != nil {
		return newInvalidError("malformed WatchRequest: %v", err)
	}
	c, isOpen := stream.State.(*watchCall)
	if !isOpen {
		c = &watchCall{handler: h, stream: stream}
		stream.State, stream.HasOwnLimits = c, true
		stream.OnClose = func() { h.runOnLoop(c.close) }
		h.runOnLoop(func() { c.watches = h.frontend.dependencies.Gateway.OpenWatchStream(c.sendResponses) })
	}
	h.runOnLoop(func() { c.handleRequest(&request) })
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
		ID: request.WatchId, Span: convertSpan(key, request.RangeEnd), StartRevision: wire.Revision(request.StartRevision),
		WithPrevious: request.PrevKv, WithProgress: request.ProgressNotify,
		SkipsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		SkipsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
	}
}

func (c *watchCall) handleRequest(request *pb.WatchRequest) {
	switch request := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		c.unansweredCount++
		c.addBacklog(watchRequestOverheadBytes + len(request.CreateRequest.Key) + len(request.CreateRequest.RangeEnd))
		c.watches.Create(convertCreateRequest(request.CreateRequest))
	case *pb.WatchRequest_CancelRequest:
		c.unansweredCount++
		c.addBacklog(watchRequestOverheadBytes)
		c.watches.Cancel(request.CancelRequest.WatchId)
	case *pb.WatchRequest_ProgressRequest:
		c.watches.RequestProgress()
	}
	f := c.handler.frontend
	if c.unansweredCount > maxUnansweredWatchRequests || c.unreadBytes > maxUnreadWatchBytes ||
		(c.backlogBytes > reservedWatchBacklogBytes && f.watchBacklogBytes > f.options.MaxPendingBytes) {
		c.close()
		c.stream.Abort(errWatchBacklog)
		f.scheduleFlush()
	}
}

func (c *watchCall) addBacklog(size int) {
	c.backlogBytes += size
	c.handler.frontend.watchBacklogBytes += size
}

// close runs again after the stream's last request, so no backlog outlives the call.
func (c *watchCall) close() {
	c.watches.Close()
	c.addBacklog(-c.backlogBytes)
}

func (c *watchCall) sendResponses(responses []etcdwire.WatchResponse, size int64) {
	f := c.handler.frontend
	for index := range responses {
		response := &responses[index]
		response.Header = f.newHeader(response.Header.Revision)
		c.stream.Send(response)
	}
	c.unansweredCount = 0
	c.unreadBytes += size
	c.stream.AfterSent(func() {
		c.handler.runOnLoop(func() {
			if c.unreadBytes -= size; c.unreadBytes == 0 {
				c.addBacklog(-c.backlogBytes)
			}
			c.watches.Acknowledge(size)
		})
	})
	f.scheduleFlush()
}
