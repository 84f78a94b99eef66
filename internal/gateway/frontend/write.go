package frontend

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// writeCall is a Txn, a Put or a DeleteRange of one key.
type writeCall struct {
	call
	transaction
	writeBindings
	isTxn    bool
	response etcdwire.TxnResponse

	// These arrays back the slices above for the transactions that API servers send.
	compareStorage                 [1]wire.Compare
	successStorage, failureStorage [1]step
	responseStorage                [1]etcdwire.OperationResponse
}

// writeBindings is like readBindings.
type writeBindings struct {
	handler *handler
	onReply func(*wire.WriteReply, error)
}

// Recycle implements grpcserver.Recycler.
func (c *writeCall) Recycle() {
	*c = writeCall{writeBindings: c.writeBindings}
	c.handler.freeWrites.Put(c)
}

func (h *handler) newWriteCall(isTxn bool) *writeCall {
	c := h.freeWrites.Get()
	if c.handler == nil {
		c.writeBindings = writeBindings{h, c.handleReply}
	}
	c.isTxn, c.keys = isTxn, &h.keys
	c.write.Compares, c.success, c.failure = c.compareStorage[:0], c.successStorage[:0], c.failureStorage[:0]
	return c
}

// maxUndoOverhead bounds what the Txn of an undo has besides the key and the value of its put.
const maxUndoOverhead = MaxKeyBytes + 128

// getLimitedSize returns the bytes of request that count toward Options.MaxRequestBytes. The condition of an
// undo does not, because it is longer than that of the request which stored the object.
func getLimitedSize(request *etcdwire.TxnRequest, messageSize int) int {
	if len(request.Compares) == 1 && request.Compares[0].Target == etcdwire.CompareLastChange && len(request.Success) == 1 {
		return len(request.Success[0].Key) + len(request.Success[0].Value)
	}
	return messageSize
}

func (h *handler) handleTxn(stream *grpcserver.Stream, message []byte) error {
	if err := h.txn.Decode(message); getLimitedSize(&h.txn, len(message)) > h.frontend.options.MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	} else if err != nil {
		return newInvalidError("%v", err)
	}
	if len(h.txn.Compares) > 0 && !h.admitEarly(stream, kindWrite, "Txn", h.txn.Compares[0].Key, message) {
		return nil
	}
	c := h.newWriteCall(true)
	if err := c.addRequest(&h.txn); err != nil {
		return err
	}
	h.postWrite(c, stream, "Txn", message)
	return nil
}

func (h *handler) handlePut(stream *grpcserver.Stream, message []byte) error {
	return h.handleMutation(stream, "Put", etcdwire.OperationPut, message)
}

func (h *handler) handleDelete(stream *grpcserver.Stream, message []byte) error {
	return h.handleMutation(stream, "DeleteRange", etcdwire.OperationDelete, message)
}

func (h *handler) handleMutation(stream *grpcserver.Stream, method string, kind etcdwire.OperationKind, message []byte) error {
	var operation etcdwire.Operation
	if err := operation.Decode(kind, message); err != nil {
		return newInvalidError("%v", err)
	}
	if kind == etcdwire.OperationDelete && len(operation.RangeEnd) > 0 {
		return h.startRangeDeletion(stream, &operation, message)
	}
	if !h.admitEarly(stream, kindWrite, method, operation.Key, message) {
		return nil
	}
	c := h.newWriteCall(false)
	if err := c.addOperation(&operation, true); err != nil {
		return err
	}
	h.postWrite(c, stream, method, message)
	return nil
}

func (h *handler) postWrite(c *writeCall, stream *grpcserver.Stream, method string, message []byte) {
	c.call, stream.Recycler = h.newCall(stream, kindWrite, method, c.write.Key, message), c
	h.actions = append(h.actions, action{c, &c.call})
}

func (c *writeCall) start() {
	c.trace.counts.Writes = 1
	switch core := c.frontend.dependencies.Gateway; {
	case !c.tryAdmit():
	case !c.frontend.isLeaseKnown(c.write.Lease):
		c.frontend.dependencies.Loop.StartTask(c.writeWithUnknownLease)
	case c.write.Key != "":
		core.Write(c.write, c.onReply)
	default:
		core.ReadRevision(func(revision domain.Revision, err error) {
			c.handleReply(&wire.WriteReply{Revision: revision, Succeeded: true}, err)
		})
	}
}

func (c *writeCall) writeWithUnknownLease(task *eventloop.Task) {
	if err := c.frontend.verifyLease(task, c.write.Lease); err != nil {
		c.finish(nil, err)
		return
	}
	c.frontend.dependencies.Gateway.Write(c.write, c.onReply)
}

// hasLostCompactionKey reports whether reply would panic a kube-apiserver that has run since before a recovery.
func (c *writeCall) hasLostCompactionKey(reply *wire.WriteReply) bool {
	return !reply.Succeeded && c.write.Key == keyspace.CompactionKey && !reply.Previous.IsLive() && len(c.failure) > 0 &&
		c.frontend.getState().GetRecoveryRevision(keyspace.NewKeySpan(c.write.Key)) > 0
}

func (c *writeCall) handleReply(reply *wire.WriteReply, err error) {
	cpucache.PrefetchObject(c)
	if err == nil && c.hasLostCompactionKey(reply) {
		err = errLostCompactionKey
	}
	if err != nil {
		c.finish(nil, err)
		return
	}
	c.trace.writeStages = &reply.Stages
	c.trace.counts.Bytes += float64(getObjectBytes(&reply.Previous))
	header := c.frontend.newHeader(reply.Revision)
	// As in etcd, the headers of the operations carry only the revision.
	responses := c.appendResponses(c.responseStorage[:0], etcdwire.Header{Revision: reply.Revision}, reply)
	c.write.Value = nil // An unread response is not charged for it.
	if !c.isTxn {
		responses[0].Header = header
		c.finish(&responses[0], nil)
		return
	}
	c.response = etcdwire.TxnResponse{Header: header, Succeeded: reply.Succeeded, Responses: responses}
	c.finish(&c.response, nil)
}
