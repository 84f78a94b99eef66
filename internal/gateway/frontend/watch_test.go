package frontend

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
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

// clientv3 sends each create of a stream only after the response to the previous one.
func TestSuccessiveCreatesWaitForNoTick(t *testing.T) {
	f := startFixture(t, Options{})
	for range 5 {
		require.True(t, (<-f.client.Watch(f.ctx, podKey, clientv3.WithRev(1), clientv3.WithCreatedNotify())).Created)
		f.server.SetPaced(true)
		tickEnd := make(chan struct{})
		f.runOnLoop(func() { tickSource{f.Frontend}.CollectRequests(func() { close(tickEnd) }) })
		<-tickEnd
	}
}
