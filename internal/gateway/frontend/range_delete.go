package frontend

import (
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// deletionStackBytes covers the tasks of a range deletion and of its list.
const deletionStackBytes = 32 << 10

var (
	errRangePrevious    = newUnsupportedError("prev_kv in a DeleteRange with range_end", "read the range before deleting it")
	errDeletionCanceled = status.Error(codes.Unavailable, "kshard: the client has canceled the DeleteRange")
)

// rangeDeletion serves one DeleteRange, on the loop. Before codec.Version5 it is not atomic: it deletes the keys
// that the span held at its start, in batches.
type rangeDeletion struct {
	frontend *Frontend
	stream   *grpcserver.Stream
	// remaining is the part of the span that has not been listed yet.
	remaining                   keyspace.Span
	startRevision, lastRevision domain.Revision
	deletedCount                int64
	isCanceled, hasSentDelete   bool
}

func (h *handler) startRangeDeletion(stream *grpcserver.Stream, operation *etcdwire.Operation, message []byte) error {
	switch err := checkRange(&operation.RangeRequest); {
	case err != nil:
		return err
	case operation.WithPrevious:
		return errRangePrevious
	}
	d := &rangeDeletion{frontend: h.frontend, stream: stream, remaining: convertSpan(operation.Key, operation.RangeEnd)}
	c := h.newCall(stream, kindLarge, "DeleteMany", d.remaining.Start, message)
	if c.cost += deletionStackBytes; !d.isAtomic() {
		c.cost += flowcontrol.DeleteBatchKeyCount * getRequestCost(MaxKeyBytes)
	}
	c.trace.key = "" // Its duration is no fault, and each of its deletes is sampled.
	stream.OnClose = func() { h.runOnLoop(func() { d.isCanceled = true }) }
	h.startTask(c, d.serveCall)
	return nil
}

// isAtomic is safe on any goroutine, and never changes back to false.
func (d *rangeDeletion) isAtomic() bool {
	return d.frontend.dependencies.View.GetState().GetFormatVersion() >= codec.Version5
}

func (d *rangeDeletion) serveCall(task *eventloop.Task) ([]byte, error) {
	// A gateway that has just started does not know the format version yet.
	if _, err := d.frontend.awaitHeader(task, d.frontend.dependencies.Gateway.ReadRevision); err != nil {
		return nil, err
	}
	logger := d.frontend.diagnostics.newClientLogger(d.stream).With("start", d.remaining.Start, "end", d.remaining.End)
	logger.Info("range deletion started")
	if d.isAtomic() {
		result, err := d.frontend.dependencies.Deleter.DeleteRange(task, gateway.ClientID(d.stream.GetConnectionID()), d.remaining, func() bool { return d.isCanceled })
		logger.Info("range deletion ended", "deleted_keys", result.DeletedCount, "previous_revision", result.PreviousRevision, "error", err)
		d.recordTraffic(d.remaining.Start, result.DeletedCount)
		if err != nil {
			return nil, err
		}
		return d.encodeResponse(result.Revision, result.DeletedCount)
	}
	err := d.frontend.dependencies.Gateway.RunSpanWrite(task, d.remaining, func() error { return d.deleteKeys(task) })
	logger.Info("range deletion ended", "deleted_keys", d.deletedCount, "error", err)
	if errors.Is(err, gateway.ErrShardDown) && d.hasSentDelete {
		return nil, status.Error(codes.Unavailable, "kshard: a shard went down during the DeleteRange, which may have deleted some keys")
	} else if err != nil {
		return nil, err
	}
	return d.encodeResponse(d.lastRevision, d.deletedCount)
}

func (d *rangeDeletion) encodeResponse(revision domain.Revision, deletedCount int64) ([]byte, error) {
	return proto.Marshal(&pb.DeleteRangeResponse{Header: d.frontend.newProtoHeader(revision), Deleted: deletedCount})
}

func (d *rangeDeletion) recordTraffic(key string, writeCount int64) {
	f := d.frontend
	f.diagnostics.traffic.RecordTraffic(f.dependencies.Loop.GetTime(), d.stream.GetClient().Name, key, traffic.Counts{Writes: float64(writeCount)})
}

func (d *rangeDeletion) deleteKeys(task *eventloop.Task) error {
	loop := d.frontend.dependencies.Loop
	for {
		startTime := loop.GetTime()
		keys, err := d.listNextKeys(task)
		if err != nil {
			return err
		}
		if d.isCanceled {
			return errDeletionCanceled
		}
		err = d.deleteBatch(task, keys)
		if err != nil || len(keys) < flowcontrol.DeleteBatchKeyCount {
			return err
		}
		task.Sleep(flowcontrol.GetDeleteBatchDelay(loop.GetTime() - startTime))
	}
}

// listNextKeys reads at the latest revision, so that no compaction ends a long deletion.
func (d *rangeDeletion) listNextKeys(task *eventloop.Task) (keys []string, err error) {
	var list *gateway.List
	defer func() { list.Close() }()
	request := gateway.ListRequest{
		Client: gateway.ClientID(d.stream.GetConnectionID()), Span: d.remaining, Limit: flowcontrol.DeleteBatchKeyCount,
		IsKeysOnly: true, IsStream: true, IsSequential: true,
	}
	err = eventloop.Await(task, func(resolve func(error)) {
		list = d.frontend.dependencies.Gateway.StartList(request, func(chunk *gateway.Chunk, err error) {
			if err != nil {
				resolve(err)
				return
			}
			d.startRevision, d.lastRevision = cmp.Or(d.startRevision, chunk.HeaderRevision), max(d.lastRevision, chunk.HeaderRevision)
			for index := range chunk.KeyValues {
				keys = append(keys, chunk.KeyValues[index].Key)
			}
			list.Acknowledge()
			if chunk.IsLast {
				resolve(nil)
			}
		})
	})
	if len(keys) > 0 {
		d.remaining.Start = keyspace.NewKeySpan(keys[len(keys)-1]).End
	}
	return keys, err
}

// deleteBatch returns once every delete has an answer.
func (d *rangeDeletion) deleteBatch(task *eventloop.Task, keys []string) (firstErr error) {
	if len(keys) == 0 {
		return nil
	}
	d.hasSentDelete = true
	f, openCount := d.frontend, len(keys)
	existedAtStart := []wire.Compare{{Field: wire.CompareCreateRevision, Operator: wire.OperatorLess, Operand: int64(d.startRevision) + 1}}
	task.Wait(func(resolve func()) {
		handleReply := func(reply *wire.WriteReply, err error) {
			firstErr = cmp.Or(firstErr, err)
			if err == nil {
				d.lastRevision = max(d.lastRevision, reply.Revision)
				if reply.Succeeded && reply.Previous.IsLive() {
					d.deletedCount++
				}
			}
			openCount--
			if openCount == 0 {
				resolve()
			}
		}
		for _, key := range keys {
			d.recordTraffic(key, 1)
			f.dependencies.Gateway.Write(wire.Write{Key: key, Compares: existedAtStart, Mutation: wire.MutationDelete}, handleReply)
		}
	})
	return firstErr
}
