package frontend

import (
	"errors"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/gateway"
)

func newUnsupportedError(feature, remedy string) error {
	return status.Errorf(codes.Unimplemented, "kshard: %s is not supported: %s", feature, remedy)
}

func newInvalidError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, "kshard: "+format, arguments...)
}

// remedyByPathPrefix explains the etcd calls that have no implementation. The first match applies.
var remedyByPathPrefix = []struct{ prefix, remedy string }{
	{"/etcdserverpb.Lease/", "a lease is only a TTL; write the key again to extend its life, or delete it"},
	{"/etcdserverpb.Auth/", "authenticate clients with TLS certificates"},
	{"/etcdserverpb.Cluster/", "change the membership with `kshard node` and `kshard shard`"},
	{"/etcdserverpb.Maintenance/Snapshot", "use `kshard backup`"},
	{"", "docs/etcd-api.md lists the supported calls"},
}

func newUnknownMethodError(path string) error {
	index := 0
	for !strings.HasPrefix(path, remedyByPathPrefix[index].prefix) {
		index++
	}
	return newUnsupportedError("the call "+path, remedyByPathPrefix[index].remedy)
}

// convertError returns the gRPC status for an error of the gateway. Any error without a definite
// meaning becomes Unavailable: after DeadlineExceeded or Canceled, clientv3 would resend a write.
func convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, gateway.ErrOverloaded):
		return &overloadRefusal
	case errors.Is(err, gateway.ErrCompacted):
		return rpctypes.ErrGRPCCompacted
	case errors.Is(err, gateway.ErrFutureRevision):
		return rpctypes.ErrGRPCFutureRev
	case errors.Is(err, gateway.ErrNoSpace):
		return rpctypes.ErrGRPCNoSpace
	case errors.Is(err, gateway.ErrReservedKey):
		return status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, gateway.ErrResponseTooLarge), errors.Is(err, gateway.ErrShardDown):
		// After Unavailable, clientv3 would repeat a read 100 times.
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	if code := status.Code(err); code != codes.Unknown && code != codes.DeadlineExceeded && code != codes.Canceled {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}
