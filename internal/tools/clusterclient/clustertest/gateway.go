// Package clustertest has a fake gateway for the tests of the tools.
package clustertest

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// ingestCodec is the gRPC codec of the ingest protocol, and of etcd's responses.
type ingestCodec struct{}

func (ingestCodec) Name() string { return "proto" }

func (ingestCodec) Marshal(reply any) ([]byte, error) {
	if response, isProto := reply.(proto.Message); isProto {
		return proto.Marshal(response)
	}
	return codec.Append(nil, reply.(*ingest.Reply)), nil
}

func (ingestCodec) Unmarshal(data []byte, request any) error {
	return codec.Decode(slices.Clone(data), request.(*ingest.Request))
}

// ConnectToFakeGateway describes state at revision 100, and passes all other calls to handleCall.
func ConnectToFakeGateway(t *testing.T, state cluster.State, handleCall func(*ingest.Request) (ingest.Reply, error)) *clusterclient.Cluster {
	state.FormatVersion = codec.Version5
	server := grpc.NewServer(grpc.ForceServerCodec(ingestCodec{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(stream); method == pb.Cluster_MemberList_FullMethodName {
			return stream.SendMsg(&pb.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: state.ClusterID}})
		}
		request, reply := &ingest.Request{}, ingest.Reply{State: &state, Revision: 100}
		err := stream.RecvMsg(request)
		if err == nil && request.Operation != ingest.Describe {
			reply, err = handleCall(request)
		}
		if err != nil {
			return err
		}
		return stream.SendMsg(&reply)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	gateways, err := admin.NewClient([]string{listener.Addr().String()}, nil)
	require.NoError(t, err)
	c, err := clusterclient.Connect(t.Context(), gateways, time.Minute)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// SilentReporter discards all reports.
type SilentReporter struct{}

// ReportProgress implements paging.Reporter.
func (SilentReporter) ReportProgress(string, paging.Totals) {}

// ReportMessage implements paging.Reporter.
func (SilentReporter) ReportMessage(string, ...any) {}

// ListPages returns objects in pages of pageSize, with empty pages between them.
func ListPages(pageSize int, objects ...domain.KeyValue) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page := range slices.Chunk(objects, pageSize) {
			if !yield(nil, nil) || !yield(page, nil) {
				return
			}
		}
	}
}
