package frontend

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestCancelsOfUnknownWatchesHoldNoMemory(t *testing.T) {
	f := startFixture(t, Options{})
	stream, err := pb.NewWatchClient(f.client.ActiveConnection()).Watch(f.ctx)
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 5}}}))
	}
	f.waitUntil(t, func() bool { return f.dependencies.Gateway.GetStatistics().Watch.Streams == 1 })
	f.runOnLoop(func() { assert.Zero(t, f.watchBacklog.GetUsed()) })
}
