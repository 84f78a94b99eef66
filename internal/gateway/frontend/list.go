package frontend

import (
	"cmp"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// progressReportInterval is how often a list whose client is reading tells the gateway so.
const progressReportInterval = 200 * time.Millisecond

// maxListLimit is above any number of keys, and leaves room for arithmetic.
const maxListLimit = 1 << 40

// routeOverheadBytes is what a list holds for each further route of its span.
const routeOverheadBytes = 128

// listCall is a Range of a span or at a past revision, or a RangeStream. It stays admitted until
// its stream has closed, since its response occupies memory until then.
type listCall struct {
	call
	handler *handler
	request gateway.ListRequest
	// list is nil if the call was refused.
	list *gateway.List
	// status is reported at release.
	status error
	// followingBytes is the unsent rest of a response that is sent in parts.
	followingBytes int
	// lateHeader is set, except for its revision, if the response ends with its header.
	lateHeader *etcdwire.Header
}

func (h *handler) startList(stream *grpcserver.Stream, request *etcdwire.RangeRequest, isStream bool, message []byte) {
	span, method := convertSpan(request.Key, request.RangeEnd), "List"
	if request.IsCountOnly {
		method = "Count"
	}
	c := &listCall{
		call: h.newCall(stream, kindList, method, span.Start, message), handler: h, status: rpctypes.ErrGRPCCanceled,
		request: gateway.ListRequest{
			Client: gateway.ClientID(stream.GetConnectionID()), Span: span, Revision: max(request.Revision, 0), Limit: min(max(request.Limit, 0), maxListLimit),
			IsKeysOnly: request.IsKeysOnly, IsCountOnly: request.IsCountOnly, IsStream: isStream, ShouldDecompress: !request.IsKeysOnly,
			AllowsLateHeader: true, Hint: selector.FindInRequest(message),
		},
	}
	c.cost += c.request.Hint.GetMemorySize() + int64(max(len(h.frontend.getState().Routing.Partition(span))-1, 0))*routeOverheadBytes
	scope := h.frontend.getState().GetLayout().FindSpanScope(span)
	c.trace.listSpan, c.trace.counts.Lists = &c.request.Span, 1
	if !span.IsSingleKey() {
		c.trace.key = cmp.Or(scope.Namespace, scope.Type, span.Start)
	}
	stream.HasOwnLimits, stream.NewPadding = true, c.newPadding
	if request.Revision > 0 && request.Limit > wire.MaxSmallLimit {
		stream.ExpectPages()
	}
	stream.OnClose = func() { h.runOnLoop(c.close) }
	h.runOnLoop(c.start)
}

func (c *listCall) start() {
	if c.tryAdmit() {
		c.list = c.frontend.dependencies.Gateway.StartList(c.request, c.handleChunk)
	}
}

func (c *listCall) close() {
	if c.list != nil {
		c.list.Close()
		c.release(c.status)
	}
}

func (c *listCall) handleChunk(chunk *gateway.Chunk, err error) {
	defer c.frontend.scheduleFlush()
	if err != nil {
		c.fail(err)
		return
	}
	c.recordChunk(chunk.KeyValues)
	if chunk.IsLast && c.lateHeader != nil {
		c.status, c.lateHeader.Revision = nil, chunk.HeaderRevision
		c.stream.Finish(grpcserver.RawMessage(c.lateHeader.AppendFixedSize(nil)), nil)
		return
	}
	response := &etcdwire.RangeStreamResponse{Chunk: etcdwire.RangeResponse{KeyValues: chunk.KeyValues}}
	message := &listMessage{ChunkedMessage: response, call: c}
	// A stream has the summary in its last message. A single message has it in its first part, so that the
	// following parts hold only keys.
	hasSummary := chunk.IsLast
	if !c.request.IsStream {
		message.ChunkedMessage, hasSummary = &response.Chunk, c.followingBytes == 0
	}
	if hasSummary {
		response.Chunk.Header, response.Chunk.HasMore, response.Chunk.Count = c.frontend.newHeader(chunk.HeaderRevision), chunk.HasMore, chunk.Count
		if chunk.HeaderRevision == 0 {
			c.lateHeader, response.Chunk.Header = new(response.Chunk.Header), etcdwire.Header{}
		}
	}
	if c.followingBytes = int(chunk.FollowingBytes); c.lateHeader != nil {
		c.followingBytes += len(c.lateHeader.AppendFixedSize(nil))
	}
	if chunk.IsLast {
		c.status = nil
		c.stream.Finish(message, nil)
		return
	}
	c.stream.SendPart(message, c.followingBytes)
	c.stream.AfterSent(func() { c.handler.runOnLoop(c.list.Acknowledge) })
}

func (c *listCall) fail(err error) {
	c.status = convertError(err)
	if errors.Is(err, gateway.ErrClientStalled) {
		c.stream.Abort(c.status)
	} else {
		c.stream.Finish(nil, c.status)
	}
}

func (c *listCall) newPadding(size int) grpcserver.Message {
	return &listMessage{ChunkedMessage: &etcdwire.Padding{Size: size}, call: c}
}

// listMessage reports that its client is reading, so that the gateway does not take a long
// transfer for a stalled one. It belongs to the worker.
type listMessage struct {
	grpcserver.ChunkedMessage
	call       *listCall
	reportTime time.Time
}

// AppendChunk implements grpcserver.ChunkedMessage.
func (m *listMessage) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	if now := time.Now(); m.reportTime.IsZero() {
		m.reportTime = now
	} else if now.Sub(m.reportTime) >= progressReportInterval {
		m.reportTime = now
		m.call.handler.runOnLoop(m.call.list.RecordProgress)
	}
	return m.ChunkedMessage.AppendChunk(buffer, minSize)
}
