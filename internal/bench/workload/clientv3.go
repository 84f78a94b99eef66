package workload

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

// connectClientv3 gives each cluster a client of etcd's own library, which ends with ctx.
func (r *runner) connectClientv3(ctx context.Context) error {
	if r.config.Clientv3Fraction == 0 {
		return nil
	}
	for _, cluster := range r.clusters {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: cluster.endpoints, TLS: r.config.TLS, Logger: zap.NewNop(),
			DialKeepAliveTime: r.config.KeepaliveInterval, DialKeepAliveTimeout: r.config.KeepaliveInterval / 3,
		})
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = client.Close() })
		cluster.clientv3 = clientv3.RetryKVClient(client)
	}
	return nil
}

// startPointCall sends a Range or a Txn through the generator's client or through clientv3.
func (s *store) startPointCall(call etcdconn.Call, usesClientv3 bool) {
	switch {
	case !usesClientv3:
		s.client.Start(call)
	case call.Method == etcdconn.MethodRange:
		go invokeClientv3(call, new(pb.RangeRequest), s.cluster.clientv3.Range)
	default:
		go invokeClientv3(call, new(pb.TxnRequest), s.cluster.clientv3.Txn)
	}
}

// invokeClientv3 converts from and to encoded messages, so that both clients share the checks.
func invokeClientv3[Request, Response proto.Message](
	call etcdconn.Call, request Request, invoke func(context.Context, Request, ...grpc.CallOption) (Response, error),
) {
	if err := proto.Unmarshal(call.Request, request); err != nil {
		call.OnDone(nil, err)
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), call.Deadline)
	defer cancel()
	response, err := invoke(ctx, request, grpc.WaitForReady(true))
	if err != nil {
		call.OnDone(nil, &etcdconn.Error{Code: status.Code(err), Message: status.Convert(err).Message()})
		return
	}
	call.OnDone(proto.Marshal(response))
}
