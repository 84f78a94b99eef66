package lists

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/test/harness"
)

// memoryLimitMiB is each node's budget. The lists of the test total 5 GiB.
const memoryLimitMiB = 256

func newPrefixRequest(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

// sendUnreadRange sends a Range request and never receives its response.
func sendUnreadRange(ctx context.Context, connection *grpc.ClientConn, request *pb.RangeRequest) error {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
	if err != nil {
		return err
	}
	return stream.SendMsg(request)
}

// countByPaging lists with the request's limit, which may be zero, and returns the number of keys.
func countByPaging(ctx context.Context, client pb.KVClient, request *pb.RangeRequest) (keyCount int, err error) {
	for {
		response, err := client.Range(ctx, request)
		if err != nil {
			return keyCount, err
		}
		if keyCount += len(response.Kvs); !response.More {
			return keyCount, nil
		}
		request.Key = append(response.Kvs[len(response.Kvs)-1].Key, 0)
		if request.Revision == 0 {
			request.Revision = response.Header.Revision
		}
	}
}

func countByStreaming(ctx context.Context, client pb.KVClient, request *pb.RangeRequest) (keyCount int, err error) {
	stream, err := client.RangeStream(ctx, request)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = stream.Recv()
		keyCount += len(chunk.GetRangeResponse().GetKvs())
	}
	if errors.Is(err, io.EOF) {
		return keyCount, nil
	}
	return keyCount, err
}

func TestConcurrentListsStayUnderTheMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads the peak resident size from /proc")
	}
	// One namespace takes 1.8 MB, and the type 72 MB.
	const namespaceCount, keysPerNamespace = 40, 200
	cluster := startSplitCluster(t, namespaceCount, "--memory-limit", fmt.Sprint(memoryLimitMiB, "MiB"))
	ctx, endpoint := harness.NewContext(t), cluster.Endpoints[0]
	putKeys(t, harness.NewClient(t, cluster.Endpoints), namespaceCount*keysPerNamespace,
		func(index int) string { return fmt.Sprint(getNamespacePrefix(index%namespaceCount), index) }, strings.Repeat(rand.Text(), 350))

	connections := make([]*grpc.ClientConn, 50)
	for index := range connections {
		connections[index] = harness.DialWithStaticWindows(t, endpoint)
	}
	// Two clients never read anything.
	stalledConnections := []*grpc.ClientConn{harness.DialWithStaticWindows(t, endpoint), harness.DialWithStaticWindows(t, endpoint)}
	var group errgroup.Group
	for index := range watchCount {
		request, connection := newPrefixRequest(getNamespacePrefix(index%namespaceCount)), connections[index%len(connections)]
		countKeys := countByPaging
		switch {
		case index%5 == 0:
			require.NoError(t, sendUnreadRange(ctx, stalledConnections[index%2], request))
			continue
		case index%299 == 0:
			require.NoError(t, sendUnreadRange(ctx, connection, request))
			continue
		case index%3 == 0:
			countKeys = countByStreaming
		case index%3 == 1:
			request.Limit = keysPerNamespace / 2
		}
		group.Go(func() error {
			keyCount, err := countKeys(ctx, pb.NewKVClient(connection), request)
			if err == nil && keyCount != keysPerNamespace {
				err = fmt.Errorf("list %d returned %d keys, expected %d", index, keyCount, keysPerNamespace)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	client := pb.NewKVClient(harness.DialWithStaticWindows(t, endpoint))
	keyCount, err := countByPaging(ctx, client, newPrefixRequest(podsPrefix))
	require.NoError(t, err)
	require.Equal(t, namespaceCount*keysPerNamespace, keyCount)
	keyCount, err = countByStreaming(ctx, client, newPrefixRequest(podsPrefix))
	require.NoError(t, err)
	require.Equal(t, namespaceCount*keysPerNamespace, keyCount)

	for _, node := range cluster.GetStatus(t).GetNodesWithRole(harness.RoleGateway) {
		residentMiB := harness.GetPeakResidentMiB(t, node.PID)
		t.Logf("gateway %d peaked at %d MiB", node.ID, residentMiB)
		require.Less(t, residentMiB, memoryLimitMiB)
	}
}
