package storeclient

import (
	"context"
	"iter"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/apiserver/pkg/storage/storagebackend"
)

const (
	testTimeout          = time.Minute
	testProgressInterval = 10 * time.Millisecond
)

// fakeStore passes each Watch call to serveWatch.
type fakeStore struct {
	pb.UnimplementedWatchServer
	pb.UnimplementedMaintenanceServer
	version     string
	serveWatch  func(call pb.Watch_WatchServer) error
	streamCount atomic.Int32
}

func (s *fakeStore) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Version: s.version}, nil
}

func (s *fakeStore) Watch(call pb.Watch_WatchServer) error {
	s.streamCount.Add(1)
	return s.serveWatch(call)
}

func startStore(t *testing.T, store *fakeStore) (context.Context, *Reader) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterWatchServer(server, store)
	pb.RegisterMaintenanceServer(server, store)
	go func() { _ = server.Serve(listener) }()
	clients, err := ConnectClients(storagebackend.TransportConfig{ServerList: []string{"http://" + listener.Addr().String()}})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(func() {
		cancel()
		_, _, _, _ = clients.Bulk.Close(), clients.smallPages.Close(), clients.replays.Close(), clients.feeds.Close()
		server.Stop()
	})
	return ctx, NewReader(clients, testProgressInterval)
}

func newProgress(watchID, revision int64) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: watchID, Header: &pb.ResponseHeader{Revision: revision}}
}

func newCreation(watchID, revision int64) *pb.WatchResponse {
	response := newProgress(watchID, revision)
	response.Created = true
	return response
}

func newEvent(watchID, revision int64, value []byte) *pb.WatchResponse {
	response := newProgress(watchID, revision)
	response.Events = []*mvccpb.Event{{Kv: &mvccpb.KeyValue{CreateRevision: revision, ModRevision: revision, Value: value}}}
	return response
}

// answerRequests returns a serveWatch that sends the results of answer. watchID is that of a new watch.
func answerRequests(answer func(request *pb.WatchRequest, watchID int64) []*pb.WatchResponse) func(pb.Watch_WatchServer) error {
	return func(call pb.Watch_WatchServer) error {
		for watchID := int64(0); ; {
			request, err := call.Recv()
			if err != nil {
				return err
			}
			for _, response := range answer(request, watchID) {
				if err := call.Send(response); err != nil {
					return err
				}
			}
			if request.GetCreateRequest() != nil {
				watchID++
			}
		}
	}
}

// openSequence returns the function that reads the next element.
func openSequence(t *testing.T, changes iter.Seq2[Batch, error]) func() (Batch, error) {
	next, stop := iter.Pull2(changes)
	t.Cleanup(stop)
	return func() (Batch, error) {
		batch, err, _ := next()
		return batch, err
	}
}

func TestProgressOfAnOldEtcdIsNotTrusted(t *testing.T) {
	for version, expectedRevision := range map[string]int64{"3.4.23": 2, "3.5.12": 2, "3.5.13": 9} {
		// The store has progress at once, and an earlier event only later.
		ctx, reader := startStore(t, &fakeStore{version: version, serveWatch: answerRequests(func(request *pb.WatchRequest, watchID int64) []*pb.WatchResponse {
			switch {
			case request.GetProgressRequest() != nil:
				return []*pb.WatchResponse{newProgress(allWatchesID, 9)}
			case expectedRevision == 9:
				return []*pb.WatchResponse{newCreation(watchID, 9)}
			default:
				return []*pb.WatchResponse{newCreation(watchID, 9), newProgress(allWatchesID, 9), newEvent(watchID, 2, nil)}
			}
		})})
		for _, changes := range []iter.Seq2[Batch, error]{reader.FollowChanges(ctx, Range{}, 1), reader.ReplayChanges(ctx, Range{}, 1, testProgressInterval, false)} {
			batch, err := openSequence(t, changes)()
			require.NoError(t, err)
			require.Equal(t, expectedRevision, batch.Revision, version)
		}
	}
}

func TestProgressThatACreationHasOvertakenIsIgnored(t *testing.T) {
	ctx, reader := startStore(t, &fakeStore{version: "3.6.0", serveWatch: answerRequests(func(request *pb.WatchRequest, watchID int64) []*pb.WatchResponse {
		switch {
		case request.GetCreateRequest() != nil:
			return []*pb.WatchResponse{newCreation(watchID, 9), newProgress(allWatchesID, 9), newEvent(1, 2, nil)}
		case watchID == 1:
			return []*pb.WatchResponse{newProgress(allWatchesID, 9)}
		default:
			return nil
		}
	})})
	for _, expectedRevision := range []int64{9, 2} {
		batch, err := openSequence(t, reader.FollowChanges(ctx, Range{}, 1))()
		require.NoError(t, err)
		require.Equal(t, expectedRevision, batch.Revision)
	}
}

func TestWatchesShareStreams(t *testing.T) {
	store := &fakeStore{version: "3.7.0", serveWatch: answerRequests(func(request *pb.WatchRequest, watchID int64) []*pb.WatchResponse {
		if creation := request.GetCreateRequest(); creation != nil {
			return []*pb.WatchResponse{newCreation(watchID, 1), newEvent(watchID, 2, creation.Key)}
		}
		return nil
	})}
	ctx, reader := startStore(t, store)
	for index := range 2*maxStreamWatchCount + 1 {
		batch, err := openSequence(t, reader.FollowChanges(ctx, Range{Start: strconv.Itoa(index)}, 1))()
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(index), string(batch.Events[0].Kv.Value))
	}
	require.EqualValues(t, 3, store.streamCount.Load())
}

func TestRefusedWatchEndsWithAnError(t *testing.T) {
	for name, serveWatch := range map[string]func(pb.Watch_WatchServer) error{
		"Unavailable":     func(pb.Watch_WatchServer) error { return status.Error(codes.Unavailable, "refused") },
		"TooManyRequests": func(pb.Watch_WatchServer) error { return rpctypes.ErrGRPCRequestTooManyRequests },
		"WatchLimit": answerRequests(func(*pb.WatchRequest, int64) []*pb.WatchResponse {
			return []*pb.WatchResponse{{WatchId: allWatchesID, Created: true, Canceled: true}}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, reader := startStore(t, &fakeStore{version: "3.7.0", serveWatch: serveWatch})
			_, err := openSequence(t, reader.FollowChanges(ctx, Range{}, 1))()
			require.ErrorIs(t, err, ErrRefused)
		})
	}
}

func TestWatchResumesAfterItsStreamFails(t *testing.T) {
	ctx, reader := startStore(t, &fakeStore{version: "3.7.0", serveWatch: func(call pb.Watch_WatchServer) error {
		request, err := call.Recv()
		if err == nil && call.Send(newCreation(0, 1)) == nil {
			_ = call.Send(newEvent(0, request.GetCreateRequest().StartRevision, nil))
		}
		return status.Error(codes.Unavailable, "shutting down")
	}})
	readBatch := openSequence(t, reader.FollowChanges(ctx, Range{}, 1))
	for revision := range int64(2 * maxRefusalCount) {
		batch, err := readBatch()
		require.NoError(t, err)
		require.Equal(t, revision+2, batch.Revision)
	}
}

// A feed's window must hold what the store sends in a round trip, and a replay without a reservation must stay small.
func TestResponseSizesThatAReaderAccepts(t *testing.T) {
	const responseCount = 8
	sent := make(chan struct{}, 2)
	ctx, reader := startStore(t, &fakeStore{version: "3.4.23", serveWatch: func(call pb.Watch_WatchServer) error {
		_, _ = call.Recv()
		err := call.Send(newCreation(0, 1))
		for index := int64(0); index < responseCount && err == nil; index++ {
			err = call.Send(newEvent(0, index+2, make([]byte, BulkReadBytes)))
		}
		sent <- struct{}{}
		<-call.Context().Done()
		return nil
	}})
	_, err := openSequence(t, reader.FollowChanges(ctx, Range{}, 1))()
	require.NoError(t, err)
	select {
	case <-sent:
	case <-ctx.Done():
		require.Fail(t, "the store waits for the reader's window")
	}
	_, err = openSequence(t, reader.ReplayChanges(ctx, Range{}, 1, time.Hour, false))()
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = openSequence(t, reader.ReplayChanges(ctx, Range{}, 1, time.Hour, true))()
	require.NoError(t, err)
}
