package frontend

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

var (
	errSortOrder      = newUnsupportedError("sorting other than by ascending key", "sort in the client")
	errRevisionFilter = newUnsupportedError("filtering by minimum or maximum revision", "filter in the client")
)

// checkRange validates the keys and the read options of any operation.
func checkRange(request *etcdwire.RangeRequest) error {
	switch {
	case len(request.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.SortTarget != pb.RangeRequest_KEY,
		request.SortOrder != pb.RangeRequest_NONE && request.SortOrder != pb.RangeRequest_ASCEND:
		return errSortOrder
	case request.HasRevisionFilter:
		return errRevisionFilter
	}
	return nil
}

// convertSpan returns a span with the stored keys of etcd's key and range_end. It is empty only if
// that range is.
func convertSpan(key, rangeEnd []byte) keyspace.Span {
	switch start, end := convertKey(key), convertKey(rangeEnd); {
	case end == "", start == end && bytes.Compare(key, rangeEnd) < 0:
		return keyspace.NewKeySpan(start)
	case end == "\x00":
		return keyspace.Span{Start: start}
	default:
		return keyspace.Span{Start: start, End: end}
	}
}

func decodeRange(request *etcdwire.RangeRequest, message []byte) error {
	if err := request.Decode(message); err != nil {
		return newInvalidError("%v", err)
	}
	return checkRange(request)
}

func (h *handler) handleRange(stream *grpcserver.Stream, message []byte) error {
	var request etcdwire.RangeRequest
	if err := decodeRange(&request, message); err != nil {
		return err
	}
	if len(request.RangeEnd) > 0 || request.Revision > 0 {
		h.startList(stream, &request, false, message)
		return nil
	}
	if !h.admitEarly(stream, kindRead, "Range", request.Key, message) {
		return nil
	}
	c := h.freeReads.Get()
	if c.handler == nil {
		c.readBindings = readBindings{h, c.handleReply}
	}
	c.call, c.shape = h.newCall(stream, kindRead, "Range", h.keys.copyKey(request.Key), message), getReadShape(&request)
	c.trace.counts.Reads, stream.Recycler = 1, c
	h.actions = append(h.actions, action{c, &c.call})
	return nil
}

func (h *handler) handleRangeStream(stream *grpcserver.Stream, message []byte) error {
	var request etcdwire.RangeRequest
	if err := decodeRange(&request, message); err != nil {
		return err
	}
	h.startList(stream, &request, true, message)
	return nil
}

// readShape selects the parts of a key that a response to a single-key read includes.
type readShape struct {
	isKeysOnly, isCountOnly bool
}

func getReadShape(request *etcdwire.RangeRequest) readShape {
	return readShape{isKeysOnly: request.IsKeysOnly, isCountOnly: request.IsCountOnly}
}

func (s readShape) newResponse(header etcdwire.Header, kv *domain.KeyValue) etcdwire.OperationResponse {
	response := etcdwire.OperationResponse{Kind: etcdwire.OperationRange, Header: header}
	if kv.IsLive() {
		response.Count = 1
	}
	if !s.isCountOnly {
		response.KeyValue = *kv
	}
	if s.isKeysOnly {
		response.KeyValue.Value = nil
	}
	return response
}

// readCall is a read of one key at the latest revision.
type readCall struct {
	call
	shape readShape
	readBindings
	response etcdwire.OperationResponse
}

// readBindings is the part of a readCall that its next use keeps, because a method value is an allocation.
type readBindings struct {
	handler *handler
	onReply func(*wire.ReadReply, error)
}

// Recycle implements grpcserver.Recycler.
func (c *readCall) Recycle() {
	*c = readCall{readBindings: c.readBindings}
	c.handler.freeReads.Put(c)
}

func (c *readCall) start() {
	if c.tryAdmit() {
		c.frontend.dependencies.Gateway.Read(c.origin.key, c.onReply)
	}
}

func (c *readCall) handleReply(reply *wire.ReadReply, err error) {
	cpucache.PrefetchObject(c)
	if err != nil {
		c.finish(nil, err)
		return
	}
	c.response = c.shape.newResponse(c.frontend.newHeader(reply.Revision), &reply.KeyValue)
	c.response.KeyValue.Key = c.origin.key
	objectBytes := getObjectBytes(&c.response.KeyValue)
	c.trace.counts.Bytes += float64(objectBytes)
	if objectBytes-len(c.origin.key) > grpcserver.MaxSmallMessageSize {
		c.finish(c.frontend.largeValues.shareResponse(&c.response), nil)
	} else {
		c.finish(&c.response, nil)
	}
}
