package frontend

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

const (
	// maxWatchRequestBytes is what clientv3 can send. A larger request ends the stream with all its watches.
	maxWatchRequestBytes = 2 << 20
	// maxPostedBytes is the cost of the uncharged requests that wait for the loop at which the workers stop reading.
	maxPostedBytes = 8 << 20
)

// clockOrigin is the zero of the times that workers and the loop compare. time.Since reads one clock, time.Now two.
var clockOrigin = time.Now()

// handler is the front end's state on one gRPC worker, and belongs to that worker.
type handler struct {
	frontend *Frontend
	methods  map[string]*grpcserver.Method
	// actions is the next post to the loop, and actionBytes the cost of the uncharged requests in it.
	actions     []action
	actionBytes int64
	// isUrgent is false while all actions may wait for the next tick.
	isUrgent bool
	// batchTime is zero until a request of the next post needs it. unattributedHeadroom is read at that time.
	batchTime            time.Duration
	unattributedHeadroom int64
	// earlyCharge passes from admitEarly to newCall.
	earlyCharge   charge
	refusalCounts map[callLabels]int
	// txn is reused for decoding.
	txn        etcdwire.TxnRequest
	keys       keyAllocator
	freeReads  flowcontrol.FreeList[readCall]
	freeWrites flowcontrol.FreeList[writeCall]
}

func newHandler(f *Frontend) *handler {
	h := &handler{frontend: f, methods: map[string]*grpcserver.Method{}, refusalCounts: map[callLabels]int{}}
	for path, handle := range map[string]func(*grpcserver.Stream, []byte) error{
		pb.KV_Range_FullMethodName:               h.handleRange,
		pb.KV_RangeStream_FullMethodName:         h.handleRangeStream,
		pb.KV_Put_FullMethodName:                 h.handlePut,
		pb.KV_DeleteRange_FullMethodName:         h.handleDelete,
		pb.KV_Txn_FullMethodName:                 h.handleTxn,
		pb.KV_Compact_FullMethodName:             newTaskMethod(h, "Compact", f.compactHistory),
		pb.Watch_Watch_FullMethodName:            h.handleWatchRequest,
		pb.Lease_LeaseGrant_FullMethodName:       newTaskMethod(h, "LeaseGrant", f.grantLease),
		pb.Maintenance_Status_FullMethodName:     newTaskMethod(h, "Status", f.getStatus),
		pb.Maintenance_Alarm_FullMethodName:      newTaskMethod(h, "Alarm", f.listAlarms),
		pb.Maintenance_Defragment_FullMethodName: h.restrictToAdmins("defragment", newTaskMethod(h, "Defragment", f.eraseCompactedValues)),
		pb.Cluster_MemberList_FullMethodName:     newTaskMethod(h, "MemberList", f.listMembers),
		healthpb.Health_Check_FullMethodName:     newTaskMethod(h, "HealthCheck", f.checkHealth),
		admin.FullMethod:                         h.newAdminMethod("Admin", f.serveAdminCall),
		admin.DataMethod:                         h.newAdminMethod("AdminData", f.serveDataCall),
	} {
		handle = f.restrictReaders(path, handle)
		findKey := etcdwire.FindKeyInPrefix
		if path == pb.KV_Txn_FullMethodName {
			findKey = etcdwire.FindTxnKeyInPrefix
		}
		h.methods[path] = &grpcserver.Method{
			MaxMessageSize: f.options.MaxRequestBytes, TooLargeError: rpctypes.ErrGRPCRequestTooLarge,
			AdmitMessage: h.newAdmitFunction(path, findKey),
			HandleMessage: func(stream *grpcserver.Stream, message []byte) {
				h.actionBytes += getRequestCost(len(message))
				err := handle(stream, message)
				if err != nil {
					h.rejectCall(stream, err)
				}
			},
		}
	}
	for _, path := range []string{
		pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, admin.FullMethod, admin.DataMethod,
	} {
		h.methods[path].HasSideEffects = true
	}
	h.methods[admin.DataMethod].MaxMessageSize = MaxRequestLimit + admin.MaxBatchBytes + keyspace.MaxKeyBytes
	h.methods[pb.KV_Txn_FullMethodName].MaxMessageSize += maxUndoOverhead
	watchMethod := h.methods[pb.Watch_Watch_FullMethodName]
	watchMethod.IsBidirectional, watchMethod.MaxMessageSize, watchMethod.AdmitMessage = true, maxWatchRequestBytes, nil
	return h
}

// rejectCall answers a request that is invalid or unsupported.
func (h *handler) rejectCall(stream *grpcserver.Stream, err error) {
	h.frontend.rejectedCount.Add(1)
	h.frontend.pending.addUsage(h.earlyCharge, -h.earlyCharge.cost)
	h.earlyCharge = charge{}
	stream.Finish(nil, err)
}

// FindMethod implements grpcserver.Handler.
func (h *handler) FindMethod(path string) (*grpcserver.Method, error) {
	if method := h.methods[path]; method != nil {
		return method, nil
	}
	return nil, newUnknownMethodError(path)
}

// getBatchTime reads the clock once for all requests of a batch.
func (h *handler) getBatchTime() time.Duration {
	if h.batchTime == 0 {
		h.batchTime = time.Since(clockOrigin)
		h.unattributedHeadroom = h.frontend.pending.getUnattributedHeadroom() - h.frontend.postedBytes.Load()
	}
	return h.batchTime
}

// runOnLoop adds run to the next post.
func (h *handler) runOnLoop(run func()) {
	h.deferToLoop(run)
	h.isUrgent = true
}

// deferToLoop is runOnLoop for work that is not worth a wake-up of the loop before its next tick.
func (h *handler) deferToLoop(run func()) {
	h.actions = append(h.actions, action{starter: startFunction(run)})
}

// FinishBatch implements grpcserver.Handler.
func (h *handler) FinishBatch(canDefer bool) {
	h.reportRefusals()
	f, actions, cost := h.frontend, h.actions, h.actionBytes
	h.actionBytes, h.batchTime = 0, 0
	if len(actions) == 0 {
		return
	}
	h.actions = make([]action, 0, len(actions))
	f.postedBytes.Add(cost)
	runActions := func() {
		f.postedBytes.Add(-cost)
		f.diagnostics.batchRunTime = time.Since(clockOrigin)
		executeActions(actions)
	}
	if canDefer && !h.isUrgent {
		f.dependencies.Driver.PostDeferrable(runActions)
	} else {
		f.dependencies.Driver.Post(runActions)
	}
	h.isUrgent = false
}
