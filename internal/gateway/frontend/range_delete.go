package frontend

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// deletionStackBytes covers the tasks of a range deletion and of its list.
const deletionStackBytes = 32 << 10

var errRangePrevious = newUnsupportedError("prev_kv in a DeleteRange with range_end", "read the range before deleting it")

// rangeDeletion serves one DeleteRange, on the loop.
type rangeDeletion struct {
	frontend   *Frontend
	stream     *grpcserver.Stream
	span       keyspace.Span
	isCanceled bool
}

func (h *handler) startRangeDeletion(stream *grpcserver.Stream, operation *etcdwire.Operation, message []byte) error {
	switch err := checkRange(&operation.RangeRequest); {
	case err != nil:
		return err
	case operation.WithPrevious:
		return errRangePrevious
	}
	d := &rangeDeletion{frontend: h.frontend, stream: stream, span: convertSpan(operation.Key, operation.RangeEnd)}
	c := h.newCall(stream, kindLarge, "DeleteMany", d.span.Start, message)
	c.cost += deletionStackBytes
	c.trace.key = "" // Its duration is no fault, and each of its deletes is sampled.
	stream.OnClose = func() { h.runOnLoop(func() { d.isCanceled = true }) }
	h.startTask(c, d.serveCall)
	return nil
}

func (d *rangeDeletion) serveCall(task *eventloop.Task) ([]byte, error) {
	// This waits for the first state of a starting gateway.
	if _, err := d.frontend.awaitHeader(task, d.frontend.dependencies.Gateway.ReadRevision); err != nil {
		return nil, err
	}
	logger := d.frontend.diagnostics.newClientLogger(d.stream).With("start", d.span.Start, "end", d.span.End)
	logger.Info("range deletion started")
	result, err := d.frontend.dependencies.Deleter.DeleteRange(task, gateway.ClientID(d.stream.GetConnectionID()), d.span, func() bool { return d.isCanceled })
	logger.Info("range deletion ended", "deleted_keys", result.DeletedCount, "previous_revision", result.PreviousRevision, "error", err)
	d.recordTraffic(d.span.Start, result.DeletedCount)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&pb.DeleteRangeResponse{Header: d.frontend.newProtoHeader(result.Revision), Deleted: result.DeletedCount})
}

func (d *rangeDeletion) recordTraffic(key string, writeCount int64) {
	f := d.frontend
	f.diagnostics.traffic.RecordTraffic(f.dependencies.Loop.GetTime(), d.stream.GetClient().Name, key, traffic.Counts{Writes: float64(writeCount)})
}
