package etcdwire

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestPaddingOfAnySizeIsSkipped(t *testing.T) {
	for _, base := range []int{paddingHeaderSize, 125, 16380, paddingFieldSize - 2, 3*paddingFieldSize - 2} {
		for size := base; size < base+10; size++ {
			encoded, err := (&Padding{Size: size}).AppendTo(nil)
			require.NoError(t, err)
			require.Len(t, encoded, size)
			var response pb.RangeResponse
			require.NoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &response))
			require.Zero(t, proto.Size(&response))
		}
	}
}
