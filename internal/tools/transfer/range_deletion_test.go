package transfer

import (
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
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

// connectToFakeGateway describes state at revision 100, and passes all other calls to handleCall.
func connectToFakeGateway(t *testing.T, state cluster.State, handleCall func(*ingest.Request) (ingest.Reply, error)) *Cluster {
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
	c, err := Connect(t.Context(), gateways, time.Minute)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// writePartialBackup saves revision of a cluster at revision 100, whose shard 2 starts at the key "m".
func writePartialBackup(t *testing.T, state cluster.State, revision domain.Revision, handleCall func(*ingest.Request) (ingest.Reply, error)) backup.Manifest {
	state.ClusterID, state.Sequencer.Ceiling = 1, 200
	state.Shards, state.Routing = []cluster.Shard{{ID: 1}, {ID: 2}}, keyspace.Table{{Shard: 1}}.Assign(keyspace.Span{Start: "m"}, 2)
	c := connectToFakeGateway(t, state, handleCall)
	path := filepath.Join(t.TempDir(), "partial.backup")
	_, err := c.WriteBackup(t.Context(), newFileTarget(t, path), BackupOptions{Revision: revision, SkipsUnreachableShards: true}, silentReporter{})
	require.NoError(t, err)
	file, err := backup.OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()
	return file.Manifest
}

func TestPartialBackupOmitsNoShardThatIsDeleting(t *testing.T) {
	deleted := keyspace.Span{Start: "m", End: "n"}
	deletion := cluster.Deletion{Span: keyspace.BinarySpan{Span: deleted}, Phase: cluster.DeletionCommitted, Revision: 50, PendingShards: []domain.ShardID{2}}
	manifest := writePartialBackup(t, cluster.State{Deletions: []cluster.Deletion{deletion}}, 100, func(request *ingest.Request) (reply ingest.Reply, err error) {
		if request.Operation == ingest.ReadPage && request.Span == selectProbeSpan(deleted) {
			err = status.Error(codes.Unavailable, "the deletion outlasts the probe")
		}
		return reply, err
	})
	require.Empty(t, manifest.MissingSpans)
}

func TestPartialBackupInsideARangeDeletionReadsNoMissingSpan(t *testing.T) {
	replaced := []keyspace.Span{{Start: "m"}}
	state := cluster.State{Recoveries: []cluster.Recovery{{Spans: replaced, Revision: 80}}}
	manifest := writePartialBackup(t, state, 60, func(request *ingest.Request) (reply ingest.Reply, err error) {
		switch {
		case request.Span.Overlaps(replaced[0]):
			err = status.Error(codes.FailedPrecondition, "the revision has been compacted")
		case request.Operation == ingest.FindReadable:
			reply.Revision = 50
		case request.Revision > 50:
			err = status.Error(codes.Aborted, "the revision is inside a range deletion")
		}
		return reply, err
	})
	require.EqualValues(t, 50, manifest.Revision)
	require.Equal(t, replaced, manifest.MissingSpans)
}
