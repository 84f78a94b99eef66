package etcdwire

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func FuzzFindTxnKeyInPrefix(f *testing.F) {
	f.Add([]byte("/registry/pods/a/b"), true)
	f.Add([]byte("\x0a\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x1a"), false)
	f.Fuzz(func(t *testing.T, key []byte, hasCompare bool) {
		require.Contains(t, string(key), string(FindTxnKeyInPrefix(key)), "the result for arbitrary input")
		put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: make([]byte, 1000)}}
		request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: put}}}
		if hasCompare {
			request.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD}}
		}
		message, err := proto.Marshal(request)
		require.NoError(t, err)
		require.Equal(t, string(key), string(FindTxnKeyInPrefix(message[:len(message)-900])))
	})
}
