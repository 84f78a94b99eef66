package frontend

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

func assertProtoEqual(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	assert.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
}

func TestPutGetDelete(t *testing.T) {
	f := startFixture(t, Options{})
	value := strings.Repeat("compressible", 100_000)
	revision := f.putKey(t, podKey, value)
	expected := &mvccpb.KeyValue{Key: []byte(podKey), Value: []byte(value), CreateRevision: revision, ModRevision: revision, Version: 1}
	response, err := f.client.Get(f.ctx, podKey)
	require.NoError(t, err)
	header := &pb.ResponseHeader{ClusterId: 99, MemberId: 7, Revision: revision}
	assertProtoEqual(t, &pb.RangeResponse{Header: header, Kvs: []*mvccpb.KeyValue{expected}, Count: 1}, (*pb.RangeResponse)(response))
	f.runOnLoop(func() { assert.Less(t, len(f.store.lastWrite.Value), len(value)/10) })

	response, err = f.client.Get(f.ctx, podKey, clientv3.WithCountOnly())
	require.NoError(t, err)
	assertProtoEqual(t, &pb.RangeResponse{Header: header, Count: 1}, (*pb.RangeResponse)(response))
	response, err = f.client.Get(f.ctx, podKey, clientv3.WithKeysOnly())
	require.NoError(t, err)
	assert.Empty(t, response.Kvs[0].Value)

	put, err := f.client.Put(f.ctx, podKey, "", clientv3.WithPrevKV())
	require.NoError(t, err)
	assertProtoEqual(t, expected, put.PrevKv)
	for _, expectedCount := range []int{1, 0} {
		deletion, err := f.client.Delete(f.ctx, podKey, clientv3.WithPrevKV())
		require.NoError(t, err)
		assert.EqualValues(t, expectedCount, deletion.Deleted)
		assert.Len(t, deletion.PrevKvs, expectedCount)
	}
	response, err = f.client.Get(f.ctx, podKey, clientv3.WithRev(revision))
	require.NoError(t, err)
	assertProtoEqual(t, expected, response.Kvs[0])
}

func TestTxnCompares(t *testing.T) {
	f := startFixture(t, Options{})
	createRevision, modRevision := f.putKey(t, podKey, "old"), f.putKey(t, podKey, "new")
	for _, target := range []struct {
		compare clientv3.Cmp
		value   int64
	}{{clientv3.CreateRevision(podKey), createRevision}, {clientv3.ModRevision(podKey), modRevision}, {clientv3.Version(podKey), 2}, {clientv3.LeaseValue(podKey), 0}} {
		for offset := int64(-1); offset <= 1; offset++ {
			for operator, expected := range map[string]bool{"=": offset == 0, "!=": offset != 0, "<": offset > 0, ">": offset < 0} {
				compare := clientv3.Compare(target.compare, operator, target.value+offset)
				response, err := f.client.Txn(f.ctx).If(compare).Else(clientv3.OpGet(podKey)).Commit()
				require.NoError(t, err)
				require.Equal(t, expected, response.Succeeded, "%v", compare)
				if !expected {
					assert.Equal(t, "new", string(response.Responses[0].GetResponseRange().Kvs[0].Value))
				}
			}
		}
	}
}

func TestTxnReadsSeeEarlierOperations(t *testing.T) {
	f := startFixture(t, Options{})
	read := clientv3.OpGet(podKey)
	var stored *mvccpb.KeyValue
	for _, mutation := range []clientv3.Op{clientv3.OpPut(podKey, "created"), clientv3.OpPut(podKey, "updated"), clientv3.OpDelete(podKey)} {
		getKeyValue := func(kvs []*mvccpb.KeyValue) *mvccpb.KeyValue { return append(kvs, nil)[0] }
		response, err := f.client.Txn(f.ctx).Then(read, mutation, read).Commit()
		require.NoError(t, err)
		assertProtoEqual(t, stored, getKeyValue(response.Responses[0].GetResponseRange().Kvs))
		after, err := f.client.Get(f.ctx, podKey)
		require.NoError(t, err)
		stored = getKeyValue(after.Kvs)
		assertProtoEqual(t, stored, getKeyValue(response.Responses[2].GetResponseRange().Kvs))
	}
	response, err := f.client.Txn(f.ctx).Commit()
	require.NoError(t, err)
	assert.True(t, response.Succeeded)
}

func TestRefusedRequestsReachNoShard(t *testing.T) {
	f := startFixture(t, Options{})
	put, longKey := clientv3.OpPut(podKey, "value"), strings.Repeat("k", MaxKeyBytes+1)
	newTxn := func(compares []clientv3.Cmp, success ...clientv3.Op) clientv3.Op {
		return clientv3.OpTxn(compares, success, nil)
	}
	for name, test := range map[string]struct {
		operation clientv3.Op
		expected  error
	}{
		"EmptyKey":       {clientv3.OpPut("", "value"), rpctypes.ErrEmptyKey},
		"LongKey":        {clientv3.OpPut(longKey, "value"), newInvalidError("the key has 4097 bytes, the limit is 4096")},
		"LargeValue":     {clientv3.OpPut(podKey, strings.Repeat("v", 3<<19)), rpctypes.ErrRequestTooLarge},
		"UnknownLease":   {clientv3.OpPut(podKey, "value", clientv3.WithLease(0x694d71ddacfda227)), rpctypes.ErrLeaseNotFound},
		"IgnoreValue":    {clientv3.OpPut(podKey, "", clientv3.WithIgnoreValue()), errIgnoreFlag},
		"RangeDelete":    {clientv3.OpDelete(podPrefix, clientv3.WithPrefix(), clientv3.WithPrevKV()), errRangePrevious},
		"Sort":           {clientv3.OpGet(podPrefix, clientv3.WithLastKey()...), errSortOrder},
		"RevisionFilter": {clientv3.OpGet(podKey, clientv3.WithMinModRev(5)), errRevisionFilter},
		"TwoKeys":        {newTxn(nil, put, clientv3.OpGet("other")), errSeveralKeys},
		"TwoWrites":      {newTxn(nil, put, clientv3.OpDelete(podKey)), rpctypes.ErrDuplicateKey},
		"Nested":         {newTxn(nil, newTxn(nil, put)), errNestedTxn},
		"PinnedRead":     {newTxn(nil, put, clientv3.OpGet(podKey, clientv3.WithRev(1))), errTxnRevision},
		"FailureWrite":   {clientv3.OpTxn(nil, nil, []clientv3.Op{put}), errFailureWrite},
		"ValueCompare":   {newTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(podKey), "=", "")}, put), errValueCompare},
		"OtherCompare":   {newTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("other"), "=", 0)}, put), errSeveralKeys},
		"RangeCompare":   {newTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(podKey), "=", 0).WithPrefix()}, put), errKeyRange},
	} {
		assert.EqualError(t, getError(f.client.Do(f.ctx, test.operation)), test.expected.Error(), name)
	}
	assert.Equal(t, codes.InvalidArgument, status.Code(getError(f.client.Put(f.ctx, "/registry/health", "value"))))
	assert.ErrorContains(t, getError(f.client.AuthEnable(f.ctx)), "TLS certificates")
	assert.Equal(t, codes.Unimplemented, status.Code(getError(f.client.Revoke(f.ctx, 1))))
	f.runOnLoop(func() { assert.Empty(t, f.store.lastWrite.Key) })
}

// FuzzTranslateTxn checks that an accepted transaction has one key and a response for each step.
func FuzzTranslateTxn(f *testing.F) {
	seed, err := proto.Marshal(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("key"), Target: pb.Compare_MOD, Result: pb.Compare_LESS}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key")}}}},
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request etcdwire.TxnRequest
		translated := transaction{keys: &keyAllocator{}}
		if request.Decode(data) != nil || translated.addRequest(&request) != nil {
			return
		}
		for _, operation := range append(request.Success, request.Failure...) {
			require.Equal(t, translated.write.Key, string(operation.Key))
		}
		require.Len(t, translated.appendResponses(nil, etcdwire.Header{}, &wire.WriteReply{Succeeded: true}), len(request.Success))
		require.Len(t, translated.appendResponses(nil, etcdwire.Header{}, &wire.WriteReply{}), len(request.Failure))
	})
}

func TestErrorsOfTheStore(t *testing.T) {
	f := startFixture(t, Options{})
	oldRevision, revision := f.putKey(t, podKey, "old"), f.putKey(t, podKey, "new")
	require.NoError(t, getError(f.client.Compact(f.ctx, revision)))
	assert.Equal(t, rpctypes.ErrCompacted, getError(f.client.Compact(f.ctx, revision)))
	assert.Equal(t, rpctypes.ErrFutureRev, getError(f.client.Compact(f.ctx, revision+1)))
	assert.Equal(t, rpctypes.ErrCompacted, getError(f.client.Get(f.ctx, podKey, clientv3.WithRev(oldRevision))))
	assert.Equal(t, rpctypes.ErrFutureRev, getError(f.client.Get(f.ctx, podKey, clientv3.WithRev(revision+1))))

	f.runOnLoop(func() { f.store.writeStatus = wire.StatusNoSpace })
	assert.Equal(t, rpctypes.ErrNoSpace, getError(f.client.Put(f.ctx, podKey, "value")))
	f.runOnLoop(func() { f.store.writeStatus = wire.StatusUnavailable })
	assert.Equal(t, codes.Unavailable, status.Code(getError(f.client.Put(f.ctx, podKey, "value"))))
	for _, err := range []error{context.Canceled, context.DeadlineExceeded, rpctypes.ErrGRPCCanceled, rpctypes.ErrGRPCDeadlineExceeded} {
		assert.Equal(t, codes.Unavailable, status.Code(convertError(err)))
	}

	f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.IsIngesting = true }) })
	assert.ErrorContains(t, getError(f.client.Get(f.ctx, podKey)), "restore or an import")
	assert.ErrorContains(t, getError(f.client.Grant(f.ctx, 60)), "restore or an import")
}

func (f *fixture) putPods(t *testing.T, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%sdefault/%04d", podPrefix, index))
		f.putKey(t, keys[index], strings.Repeat(keys[index], 300))
	}
	return keys
}

func TestRangeAndRangeStreamAgree(t *testing.T) {
	f := startFixture(t, Options{})
	keys := f.putPods(t, 300)
	for _, limit := range []int{0, 1, 250, 300} {
		request := &pb.RangeRequest{Key: []byte(podPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(podPrefix)), Limit: int64(limit)}
		client := pb.NewKVClient(f.client.ActiveConnection())
		expected, err := client.Range(f.ctx, request)
		require.NoError(t, err)
		assert.EqualValues(t, len(keys), expected.Count)
		assert.Equal(t, limit%len(keys) != 0, expected.More)
		require.Len(t, expected.Kvs, (limit+len(keys)-1)%len(keys)+1)
		for index, kv := range expected.Kvs {
			require.Equal(t, strings.Repeat(keys[index], 300), string(kv.Value))
		}

		stream, err := client.RangeStream(f.ctx, request)
		require.NoError(t, err)
		merged := &pb.RangeResponse{}
		for merged.Header == nil {
			chunk, err := stream.Recv()
			require.NoError(t, err)
			require.NotEmpty(t, chunk.RangeResponse.Kvs)
			proto.Merge(merged, chunk.RangeResponse)
		}
		assert.Equal(t, io.EOF, getError(stream.Recv()))
		assert.True(t, proto.Equal(expected, merged), "limit %d", limit)
	}
}

func TestCancelledRangeStreamReleasesMemory(t *testing.T) {
	f := startFixture(t, Options{})
	f.putPods(t, 300)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	_, err := pb.NewKVClient(f.newClient(t, nil).ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	require.NoError(t, err)
	f.waitUntil(t, func() bool { return f.dependencies.Gateway.GetStatistics().ListBytes > 0 })
	cancel()
	f.waitUntil(t, func() bool {
		return f.dependencies.Gateway.GetStatistics().ListBytes == 0 && f.GetStatistics().PendingBytes == 0
	})
}

func TestDeadShardBlocksNoOtherShard(t *testing.T) {
	const callCount = 3000
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(10 * callCount * callOverheadBytes)})
	results := make(chan error, callCount)
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { results <- getError(f.client.Get(f.ctx, deadPrefix+"default/token")) })
	}
	assert.Equal(t, rpctypes.ErrTooManyRequests, <-results)
	f.putKey(t, podKey, "value")
	assert.NoError(t, getError(f.client.Get(f.ctx, "/registry/health")))

	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(results) == callCount-1 })
	f.runOnLoop(func() {
		assert.Greater(t, len(f.store.heldReads), callCount*9/10)
		for _, done := range f.store.heldReads {
			done(&wire.ReadReply{Revision: 1})
		}
	})
	group.Wait()
}
