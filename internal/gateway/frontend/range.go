package frontend

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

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

// convertKey truncates a key or a bound to one byte more than any stored key. The result has the same
// order relative to every stored key, and likewise names none.
func convertKey(key []byte) string { return string(key[:min(len(key), MaxKeyBytes+1)]) }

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
	key := convertKey(request.Key)
	read := &readCall{call: h.newCall(stream, kindRead, "Range", key, message), key: key, shape: getReadShape(&request)}
	read.trace.counts.Reads = 1
	h.runOnLoop(read.start)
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
	key      string
	shape    readShape
	response etcdwire.OperationResponse
}

func (c *readCall) start() {
	if c.tryAdmit() {
		c.frontend.dependencies.Gateway.Read(c.key, c.handleReply)
	}
}

func (c *readCall) handleReply(reply *wire.ReadReply, err error) {
	if err != nil {
		c.finish(nil, err)
		return
	}
	c.response = c.shape.newResponse(c.frontend.newHeader(reply.Revision), &reply.KeyValue)
	c.response.KeyValue.Key = c.key
	c.trace.counts.Bytes += float64(getObjectBytes(&c.response.KeyValue))
	c.finish(&c.response, nil)
}
