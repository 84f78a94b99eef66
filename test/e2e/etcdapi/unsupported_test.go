package etcdapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/test/harness"
)

// TestUnsupportedCalls asserts that each call outside the supported API is refused with a code
// that clients do not retry and with an explanation, and that no key changes.
func TestUnsupportedCalls(t *testing.T) {
	harness.SkipOnEtcd(t)
	const (
		prefix   = "/registry/pods/"
		firstKey = prefix + "default/first"
		otherKey = prefix + "default/other"
	)
	client := harness.NewClient(t, harness.StartCluster(t, harness.ClusterOptions{}).Endpoints)
	ctx := harness.NewContext(t)
	lease, err := client.Grant(ctx, 3600)
	require.NoError(t, err)
	for _, key := range []string{firstKey, otherKey} {
		_, err := client.Put(ctx, key, "original", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
	}
	expected := listAllKeys(ctx, t, client)
	require.Len(t, expected, 2)

	commit := func(compares []clientv3.Cmp, operations ...clientv3.Op) func() error {
		return func() error { return getError(client.Txn(ctx).If(compares...).Then(operations...).Commit()) }
	}
	execute := func(operation clientv3.Op) func() error {
		return func() error { return getError(client.Do(ctx, operation)) }
	}
	otherKeyExists := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(otherKey), ">", 0)}
	connection := client.ActiveConnection()

	for name, call := range map[string]func() error{
		"TxnWritingTwoKeys":     commit(nil, clientv3.OpPut(firstKey, "changed"), clientv3.OpPut(otherKey, "changed")),
		"TxnComparingOtherKey":  commit(otherKeyExists, clientv3.OpPut(firstKey, "changed")),
		"TxnWithPutAndDelete":   commit(nil, clientv3.OpPut(firstKey, "changed"), clientv3.OpDelete(otherKey)),
		"TxnWithRangeDelete":    commit(nil, clientv3.OpDelete(prefix, clientv3.WithPrefix())),
		"NestedTxnOnOtherKey":   commit(nil, clientv3.OpPut(firstKey, "changed"), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(otherKey)}, nil)),
		"RangeDeleteWithPrevKV": execute(clientv3.OpDelete(prefix, clientv3.WithPrefix(), clientv3.WithPrevKV())),
		"PutOfRevisionProbeKey": execute(clientv3.OpPut("/registry/pods", "changed")),
		"PutOfHealthKey":        execute(clientv3.OpPut("/registry/health", "changed")),
		"SortByKeyDescending":   execute(clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))),
		"SortByModRevision":     execute(clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend))),
		"LeaseRevoke":           func() error { return getError(client.Revoke(ctx, lease.ID)) },
		"LeaseKeepAlive":        func() error { return getError(client.KeepAliveOnce(ctx, lease.ID)) },
		"AuthEnable":            func() error { return getError(client.AuthEnable(ctx)) },
		"UserAdd":               func() error { return getError(client.UserAdd(ctx, "user", "password")) },
		"RoleAdd":               func() error { return getError(client.RoleAdd(ctx, "role")) },
		"MemberRemove":          func() error { return getError(client.MemberRemove(ctx, 1)) },
		"MoveLeader":            func() error { return getError(client.MoveLeader(ctx, 1)) },
		"Snapshot": func() error {
			stream, err := pb.NewMaintenanceClient(connection).Snapshot(ctx, &pb.SnapshotRequest{})
			if err != nil {
				return err
			}
			return getError(stream.Recv())
		},
	} {
		t.Run(name, func(t *testing.T) {
			err := call()
			require.Error(t, err)
			assert.Contains(t, []codes.Code{codes.Unimplemented, codes.InvalidArgument}, status.Code(err), "%v", err)
			assert.NotEmpty(t, status.Convert(err).Message())
			assert.Equal(t, expected, listAllKeys(ctx, t, client))
		})
	}
}

func getError[Response any](_ Response, err error) error {
	return err
}

type keyState struct {
	Value       string
	ModRevision int64
}

func listAllKeys(ctx context.Context, t *testing.T, client *clientv3.Client) map[string]keyState {
	response, err := client.Get(ctx, "", clientv3.WithPrefix())
	require.NoError(t, err)
	states := map[string]keyState{}
	for _, keyValue := range response.Kvs {
		states[string(keyValue.Key)] = keyState{Value: string(keyValue.Value), ModRevision: keyValue.ModRevision}
	}
	return states
}
