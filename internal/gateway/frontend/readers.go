package frontend

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

var errReader = status.Error(codes.PermissionDenied, "kshard: a reader certificate allows no change")

// A reader certificate allows only the listed calls, so a future one is refused. Package ingest lists the data operations.
var (
	readerPaths = []string{
		pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Maintenance_Status_FullMethodName,
		pb.Maintenance_Alarm_FullMethodName, pb.Cluster_MemberList_FullMethodName, healthpb.Health_Check_FullMethodName, admin.FullMethod, admin.DataMethod,
	}
	readerMethods = []string{
		admin.MethodStatus, admin.MethodProgress, admin.MethodListRules, admin.MethodListIndexes, admin.MethodTop,
		admin.MethodFindRevision, admin.MethodFindAge, admin.MethodRecordBackup,
	}
)

// isReader runs on the worker of stream.
func (f *Frontend) isReader(stream *grpcserver.Stream) bool {
	certificate, _ := stream.GetClientCertificate()
	return certificate != nil && f.options.IsReader != nil && f.options.IsReader(certificate)
}

// restrictReaders returns the handler of path, which refuses a reader certificate unless readerPaths has path.
func (f *Frontend) restrictReaders(path string, handle func(*grpcserver.Stream, []byte) error) func(*grpcserver.Stream, []byte) error {
	if slices.Contains(readerPaths, path) {
		return handle
	}
	return func(stream *grpcserver.Stream, message []byte) error {
		if f.isReader(stream) {
			return errReader
		}
		return handle(stream, message)
	}
}
