package migration

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// stallingMember is at revision 2. The member that gets the first watch sends no event.
type stallingMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	index   int
	stalled *atomic.Pointer[stallingMember]
}

func (*stallingMember) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 2}}, nil
}

func (m *stallingMember) Watch(stream pb.Watch_WatchServer) error {
	m.stalled.CompareAndSwap(nil, m)
	request, err := stream.Recv()
	if err == nil {
		err = stream.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 1}, Created: true})
	}
	if err == nil && m.stalled.Load() != m && request.GetCreateRequest().StartRevision == 2 {
		event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte("key"), ModRevision: 2, Version: 1}}
		err = stream.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 2}, Events: []*mvccpb.Event{event}})
	}
	<-stream.Context().Done()
	return err
}

type testLogReporter struct {
	paging.Reporter
	t *testing.T
}

func (r testLogReporter) ReportMessage(format string, arguments ...any) {
	r.t.Logf(format, arguments...)
}

func TestStalledWatchMovesToAWorkingMember(t *testing.T) {
	var stalled atomic.Pointer[stallingMember]
	var endpoints []string
	for index := range 2 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, member := grpc.NewServer(), &stallingMember{index: index, stalled: &stalled}
		pb.RegisterKVServer(server, member)
		pb.RegisterWatchServer(server, member)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		endpoints = append(endpoints, listener.Addr().String())
	}
	source, err := ConnectEtcd(t.Context(), endpoints, nil, time.Minute)
	require.NoError(t, err)
	defer source.Close()
	monitor := newUnprobedMonitor(endpoints, source.client.SetEndpoints)
	i := &importer{source: source, monitor: monitor, reporter: testLogReporter{t: t}, revision: 2}
	receiveAfterSilence := func() int {
		i.watch.checkTime = time.Time{}
		versions, err := i.receiveChanges(t.Context())
		require.NoError(t, err)
		return len(versions)
	}
	i.openWatch(t.Context())
	monitor.recordProbe(stalled.Load().index, nil, probeResult{}, time.Now().Add(-exclusionDelay), context.DeadlineExceeded)
	generation := source.watchGeneration.Load()
	for range 3 {
		require.Zero(t, receiveAfterSilence())
	}
	require.Equal(t, generation, source.watchGeneration.Load(), "a watch that is not behind was replaced")
	i.revision = 1
	for deadline := time.Now().Add(30 * time.Second); receiveAfterSilence() == 0; {
		require.True(t, time.Now().Before(deadline), "the watch has no event")
	}
	require.Greater(t, source.watchGeneration.Load(), generation, "the copy would not be verified again")
}
