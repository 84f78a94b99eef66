package etcdwire

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func convertOperation(operation *pb.RequestOp) Operation {
	switch operation := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		r := operation.RequestRange
		return Operation{Kind: OperationRange, RangeRequest: RangeRequest{
			Key: r.Key, RangeEnd: r.RangeEnd, Limit: r.Limit, Revision: domain.Revision(r.Revision), SortOrder: r.SortOrder, SortTarget: r.SortTarget,
			IsKeysOnly: r.KeysOnly, IsCountOnly: r.CountOnly,
			HasRevisionFilter: r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0,
		}}
	case *pb.RequestOp_RequestPut:
		r := operation.RequestPut
		return Operation{
			Kind: OperationPut, RangeRequest: RangeRequest{Key: r.Key}, Value: r.Value, Lease: r.Lease,
			WithPrevious: r.PrevKv, HasIgnoreFlag: r.IgnoreValue || r.IgnoreLease,
		}
	case *pb.RequestOp_RequestDeleteRange:
		r := operation.RequestDeleteRange
		return Operation{Kind: OperationDelete, RangeRequest: RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd}, WithPrevious: r.PrevKv}
	case *pb.RequestOp_RequestTxn:
		return Operation{Kind: OperationTxn}
	}
	return Operation{}
}

func convertTxn(request *pb.TxnRequest) (converted TxnRequest) {
	for _, c := range request.Compare {
		operands := map[pb.Compare_CompareTarget]int64{
			pb.Compare_VERSION: c.GetVersion(), pb.Compare_CREATE: c.GetCreateRevision(), pb.Compare_MOD: c.GetModRevision(), pb.Compare_LEASE: c.GetLease(),
		}
		operands[CompareLastChange] = c.GetModRevision()
		converted.Compares = append(converted.Compares, Compare{Key: c.Key, RangeEnd: c.RangeEnd, Result: c.Result, Target: c.Target, Operand: operands[c.Target]})
	}
	for _, operation := range request.Success {
		converted.Success = append(converted.Success, convertOperation(operation))
	}
	for _, operation := range request.Failure {
		converted.Failure = append(converted.Failure, convertOperation(operation))
	}
	return converted
}

// FuzzDecodeTxn compares the decoder with the generated one. A Txn contains every other request.
func FuzzDecodeTxn(f *testing.F) {
	key := []byte("/registry/pods/a/b")
	operations := []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte("value"), Lease: -9, PrevKv: true, IgnoreLease: true}}},
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}, PrevKv: true}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
			Key: key, RangeEnd: []byte("z"), Limit: 500, Revision: 1 << 50, SortOrder: 2, SortTarget: 3, Serializable: true, KeysOnly: true,
		}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{CountOnly: true, MaxCreateRevision: 1}}},
		{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{}}},
	}
	for index, compare := range []*pb.Compare{
		{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 7}},
		{Key: key, Target: pb.Compare_LEASE, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Lease{Lease: 7}},
		{Key: key, Target: pb.Compare_CREATE, RangeEnd: key, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: 7}},
		{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_Version{Version: 7}},
		{Key: key, TargetUnion: &pb.Compare_Version{Version: 7}},
	} {
		data, err := proto.Marshal(&pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: operations[index : index+1], Failure: operations[:index]})
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual TxnRequest
		var expected pb.TxnRequest
		err := actual.Decode(data)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &expected) != nil || actual.IsTooLong {
			return
		}
		require.NoError(t, err)
		// A field may be repeated on the wire. The summary flags then stay set, so such input is
		// compared in its canonical form.
		if len(data) != proto.Size(&expected) {
			canonical, err := proto.Marshal(&expected)
			require.NoError(t, err)
			require.NoError(t, actual.Decode(canonical))
		}
		require.Equal(t, fmt.Sprintf("%+v", convertTxn(&expected)), fmt.Sprintf("%+v", actual))
	})
}

func TestDecodeRefusesTruncatedInput(t *testing.T) {
	assert.ErrorContains(t, new(RangeRequest).Decode([]byte{1<<3 | bytesType, 5, 'a'}), "malformed")
	assert.ErrorContains(t, new(TxnRequest).Decode([]byte{2<<3 | bytesType, 3, 2<<3 | bytesType, 1, 3 << 3}), "malformed")
}

func TestDecodeStopsAtElementLimit(t *testing.T) {
	var request TxnRequest
	emptyCompare := []byte{1<<3 | bytesType, 0}
	require.NoError(t, request.Decode(bytes.Repeat(emptyCompare, 100_000)))
	assert.True(t, request.IsTooLong)
	assert.Len(t, request.Compares, MaxTxnElements+1)
	require.NoError(t, request.Decode(bytes.Repeat(emptyCompare, MaxTxnElements)))
	assert.False(t, request.IsTooLong)
}
