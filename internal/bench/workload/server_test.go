package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// fault is a behavior that the test server shows on a share of its requests.
type fault int

const (
	faultNone fault = iota
	// faultUnknownOutcomes is legal: writes fail with Unavailable, and watch streams break.
	faultUnknownOutcomes
	faultLoseWrite
	faultIgnoreCompare
	faultStaleRead
	faultWrongCount
	faultUnpinnedPage
	faultDropEvent
	faultRepeatEvent
	faultEarlyExpiry
	faultCorruptValue
	faultFalseExpiry
)

// testServer is an in-memory etcd with sparse revisions.
type testServer struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	address string

	mutex                     sync.Mutex
	random                    *rand.Rand
	fault                     fault
	revision, compactRevision int64
	maxHistoryAge             time.Duration
	keys                      []string
	versions                  map[string][]*mvccpb.Event
	log                       []*mvccpb.Event
	// lossyKeys have lost a write, and lose all later ones, which would otherwise hide the loss from the read-back.
	lossyKeys []string
	// faultyTxnCount is the number of transactions since fault was set.
	faultyTxnCount int
	// injectionCount is the number of times that fault has occurred.
	injectionCount int
	// expiresResumedWatches delays new watch streams until a compaction has passed disconnectRevision,
	// the revision at which the first stream ended.
	expiresResumedWatches bool
	disconnectRevision    int64
	// resumesUnchangedRanges expires a watch only if it needs a compacted event.
	resumesUnchangedRanges bool
}

func startTestServer(t *testing.T) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{address: listener.Addr().String(), random: rand.New(rand.NewPCG(1, 2)), revision: 1, versions: map[string][]*mvccpb.Event{}}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, s)
	pb.RegisterWatchServer(server, s)
	pb.RegisterLeaseServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return s
}

func (s *testServer) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *testServer) evaluateLocked(condition func() bool) (result bool) {
	s.runLocked(func() { result = condition() })
	return result
}

func (s *testServer) injectsFault(kind fault) bool {
	if s.fault != kind || s.random.IntN(8) != 0 {
		return false
	}
	s.injectionCount++
	return true
}

func (s *testServer) getPair(key string, revision int64) *mvccpb.KeyValue {
	for _, event := range slices.Backward(s.versions[key]) {
		if event.Kv.ModRevision <= revision {
			if event.Type == mvccpb.Event_DELETE {
				return nil
			}
			return event.Kv
		}
	}
	return nil
}

func containsKey(start, end, key []byte) bool {
	return string(key) == string(start) || (string(key) > string(start) && string(key) < string(end))
}

func (s *testServer) readRange(request *pb.RangeRequest, revision int64) *pb.RangeResponse {
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: s.revision}}
	for _, key := range s.keys[sort.SearchStrings(s.keys, string(request.Key)):] {
		if !containsKey(request.Key, request.RangeEnd, []byte(key)) {
			break
		}
		if pair := s.getPair(key, revision); pair != nil {
			if response.Count++; request.Limit > 0 && response.Count > request.Limit {
				response.More = true
			} else if request.KeysOnly {
				response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: pair.Key, ModRevision: pair.ModRevision})
			} else if !request.CountOnly {
				response.Kvs = append(response.Kvs, pair)
			}
		}
	}
	return response
}

func (s *testServer) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := request.Revision
	if revision == 0 || s.fault == faultUnpinnedPage {
		revision = s.revision
	}
	if revision < s.compactRevision {
		return nil, rpctypes.ErrGRPCCompacted
	}
	if request.Limit == 1 && s.injectsFault(faultStaleRead) {
		revision -= 1000
	}
	response := s.readRange(request, revision)
	if s.fault == faultUnpinnedPage && request.Revision != 0 && len(response.Kvs) > 0 {
		// On a slow machine, no write of the run may fall between two pages.
		pair := response.Kvs[0]
		response.Kvs[0] = &mvccpb.KeyValue{Key: pair.Key, ModRevision: max(pair.ModRevision, request.Revision+1), Value: pair.Value}
	}
	if request.CountOnly && s.injectsFault(faultWrongCount) {
		response.Count++
	}
	if request.Limit == 1 && len(response.Kvs) == 1 && s.injectsFault(faultCorruptValue) {
		pair := response.Kvs[0]
		response.Kvs[0] = &mvccpb.KeyValue{Key: pair.Key, ModRevision: pair.ModRevision, Value: pair.Value[:len(pair.Value)-1]}
	}
	return response, nil
}

func (s *testServer) RangeStream(request *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	response, err := s.Range(stream.Context(), request)
	if err != nil {
		return err
	}
	half := len(response.Kvs) / 2
	if err := stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: response.Kvs[:half]}}); err != nil {
		return err
	}
	response.Kvs = response.Kvs[half:]
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: response})
}

// applyChange stores put, or a deletion if put is nil.
func (s *testServer) applyChange(key []byte, put *pb.PutRequest) {
	previous := s.getPair(string(key), s.revision)
	s.revision += 1 + s.random.Int64N(9)
	if revision := s.revision; s.maxHistoryAge > 0 {
		s.runLater(s.maxHistoryAge, func() { s.compactRevision = max(s.compactRevision, revision) })
	}
	event := &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: s.revision}, PrevKv: previous}
	if put != nil {
		event.Type, event.Kv.Value, event.Kv.Version, event.Kv.CreateRevision = mvccpb.Event_PUT, put.Value, previous.GetVersion()+1, s.revision
		if previous != nil {
			event.Kv.CreateRevision = previous.CreateRevision
		}
	}
	if slices.Contains(s.lossyKeys, string(key)) || s.injectsFault(faultLoseWrite) {
		s.lossyKeys = append(s.lossyKeys, string(key))
		return
	}
	if index, exists := slices.BinarySearch(s.keys, string(key)); !exists {
		s.keys = slices.Insert(s.keys, index, string(key))
	}
	s.versions[string(key)], s.log = append(s.versions[string(key)], event), append(s.log, event)
	if ttl := time.Duration(put.GetLease()) * time.Second; ttl > 0 {
		if s.injectsFault(faultEarlyExpiry) {
			ttl = 0
		}
		s.runLater(ttl, func() {
			if s.getPair(string(key), s.revision) == event.Kv {
				s.applyChange(key, nil)
			}
		})
	}
}

func (s *testServer) runLater(delay time.Duration, action func()) {
	time.AfterFunc(delay, func() { s.runLocked(action) })
}

func (s *testServer) applyTxn(request *pb.TxnRequest) *pb.TxnResponse {
	compare := request.Compare[0]
	pair := s.getPair(string(compare.Key), s.revision)
	response := &pb.TxnResponse{Succeeded: pair.GetModRevision() == compare.GetModRevision()}
	if compare.Target == pb.Compare_VERSION {
		response.Succeeded = pair.GetVersion() == compare.GetVersion()
	}
	if response.Succeeded = response.Succeeded || s.fault == faultIgnoreCompare; response.Succeeded {
		s.applyChange(compare.Key, request.Success[0].GetRequestPut())
	} else if len(request.Failure) > 0 {
		result := s.readRange(request.Failure[0].GetRequestRange(), s.revision)
		response.Responses = []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: result}}}
	}
	response.Header = &pb.ResponseHeader{Revision: s.revision}
	return response
}

func (s *testServer) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fault != faultNone {
		s.faultyTxnCount++
	}
	if !s.injectsFault(faultUnknownOutcomes) {
		return s.applyTxn(request), nil
	}
	switch s.random.IntN(3) {
	case 0:
		s.applyTxn(request)
	case 1:
		s.runLater(time.Duration(s.random.IntN(1500))*time.Millisecond, func() { s.applyTxn(request) })
	}
	return nil, status.Error(codes.Unavailable, "outcome unknown")
}

func (s *testServer) Compact(_ context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	s.runLocked(func() { s.compactRevision = max(s.compactRevision, request.Revision) })
	return &pb.CompactionResponse{}, nil
}

func (s *testServer) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: request.TTL}, nil
}

// serverWatches maps each watch of a stream to its request, whose StartRevision advances.
type serverWatches map[int64]*pb.WatchCreateRequest

func (s *testServer) collectEvents(watches serverWatches) (responses []*pb.WatchResponse) {
	for id, watch := range watches {
		response := &pb.WatchResponse{WatchId: id}
		first := sort.Search(len(s.log), func(index int) bool { return s.log[index].Kv.ModRevision >= watch.StartRevision })
		for _, event := range s.log[first:] {
			if containsKey(watch.Key, watch.RangeEnd, event.Kv.Key) && !s.injectsFault(faultDropEvent) {
				if response.Events = append(response.Events, event); s.injectsFault(faultRepeatEvent) {
					response.Events = append(response.Events, event)
				}
			}
		}
		if watch.StartRevision = s.revision + 1; len(response.Events) > 0 {
			responses = append(responses, response)
		}
	}
	return responses
}

func (s *testServer) handleWatchRequest(watches serverWatches, request *pb.WatchRequest) []*pb.WatchResponse {
	responses := s.collectEvents(watches)
	if request.GetProgressRequest() != nil {
		return append(responses, &pb.WatchResponse{WatchId: -1, Header: &pb.ResponseHeader{Revision: s.revision}})
	}
	create := request.GetCreateRequest()
	if create == nil {
		return responses
	}
	id := s.random.Int64()
	responses = append(responses, &pb.WatchResponse{WatchId: id, Created: true})
	isCompactedEvent := func(event *mvccpb.Event) bool {
		return event.Kv.ModRevision >= create.StartRevision && event.Kv.ModRevision < s.compactRevision && containsKey(create.Key, create.RangeEnd, event.Kv.Key)
	}
	isExpired := create.StartRevision < s.compactRevision && (!s.resumesUnchangedRanges || slices.ContainsFunc(s.log, isCompactedEvent))
	if isExpired || s.injectsFault(faultFalseExpiry) {
		return append(responses, &pb.WatchResponse{WatchId: id, Canceled: true, CompactRevision: s.revision})
	}
	watches[id] = create
	return responses
}

func (s *testServer) Watch(stream grpc.BidiStreamingServer[pb.WatchRequest, pb.WatchResponse]) error {
	defer s.runLocked(func() { s.disconnectRevision = cmp.Or(s.disconnectRevision, s.revision) })
	awaitsCompaction := func() bool {
		return s.expiresResumedWatches && s.disconnectRevision != 0 && s.compactRevision <= s.disconnectRevision+1
	}
	for stream.Context().Err() == nil && s.evaluateLocked(awaitsCompaction) {
		time.Sleep(10 * time.Millisecond)
	}
	requests := make(chan *pb.WatchRequest)
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			select {
			case requests <- request:
			case <-stream.Context().Done():
			}
		}
	}()
	for watches := (serverWatches{}); ; {
		var request *pb.WatchRequest
		select {
		case request = <-requests:
		case <-time.After(10 * time.Millisecond):
		case <-stream.Context().Done():
			return nil
		}
		var responses []*pb.WatchResponse
		var breaksStream bool
		s.runLocked(func() {
			responses = s.handleWatchRequest(watches, request)
			breaksStream = request == nil && s.injectsFault(faultUnknownOutcomes) && s.random.IntN(4) == 0
		})
		if breaksStream {
			return status.Error(codes.Unavailable, "stream broken")
		}
		for _, response := range responses {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}
