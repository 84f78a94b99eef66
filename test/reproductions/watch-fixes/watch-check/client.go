package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

type client struct {
	pb.KVClient
	pb.WatchClient
	pb.LeaseClient
}

func connectClient(endpoint string, options ...grpc.DialOption) *client {
	connection, err := grpc.NewClient(endpoint, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
	checkSetup(err, "connect to "+endpoint)
	return &client{pb.NewKVClient(connection), pb.NewWatchClient(connection), pb.NewLeaseClient(connection)}
}

// putKey returns the revision of the write. It retries for up to 60 s.
func (c *client) putKey(key string, value []byte) int64 {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		response, err := c.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: value})
		if cancel(); err == nil {
			return response.Header.Revision
		} else if time.Now().After(deadline) {
			failSetup("put %s: %v", key, err)
		}
	}
}

func getPrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}

// newPrefixWatch returns the request that kube-apiserver sends without a watch cache.
func newPrefixWatch(prefix string, startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: getPrefixEnd(prefix), StartRevision: startRevision, PrevKv: true}
}

func wrapCreateRequest(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

// watchState is what one watch has received.
type watchState struct {
	isCreated, isCanceled                                      atomic.Bool
	eventCount, eventRevision, progressCount, progressRevision atomic.Int64
	compactRevision                                            atomic.Int64
}

// watchStream reads its responses as fast as they arrive.
type watchStream struct {
	stream   pb.Watch_WatchClient
	cancel   context.CancelFunc
	mutex    sync.Mutex
	watches  []*watchState
	endError atomic.Pointer[error]
}

func (c *client) openWatchStream() *watchStream {
	ctx, cancel := context.WithCancel(context.Background())
	stream, err := c.Watch(ctx, grpc.WaitForReady(true))
	checkSetup(err, "open a watch stream")
	s := &watchStream{stream: stream, cancel: cancel}
	go s.readResponses()
	return s
}

func (s *watchStream) readResponses() {
	for {
		response, err := s.stream.Recv()
		if err != nil {
			s.endError.Store(&err)
			return
		}
		s.mutex.Lock()
		targets := s.watches
		s.mutex.Unlock()
		if response.WatchId > int64(len(targets)) {
			continue
		} else if response.WatchId > 0 {
			targets = targets[response.WatchId-1 : response.WatchId]
		} else if response.Canceled {
			s.endError.Store(new(fmt.Errorf("create refused: %s", response.CancelReason)))
			continue
		}
		for _, w := range targets {
			switch {
			case response.Canceled:
				w.compactRevision.Store(response.CompactRevision)
				w.isCanceled.Store(true)
			case response.Created:
				w.isCreated.Store(true)
			case len(response.Events) > 0:
				w.eventCount.Add(int64(len(response.Events)))
				w.eventRevision.Store(response.Events[len(response.Events)-1].Kv.ModRevision)
			default:
				w.progressCount.Add(1)
				w.progressRevision.Store(response.Header.Revision)
			}
		}
	}
}

// createWatch assigns watch IDs from 1. A failed send appears in endError.
func (s *watchStream) createWatch(request *pb.WatchCreateRequest) *watchState {
	w := &watchState{}
	s.mutex.Lock()
	s.watches = append(s.watches, w)
	request.WatchId = int64(len(s.watches))
	s.mutex.Unlock()
	_ = s.stream.Send(wrapCreateRequest(request))
	return w
}

func newRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = cryptorand.Read(value)
	return value
}

// newTextValue returns size bytes of repetitive JSON, which compresses about tenfold.
func newTextValue(size int) []byte {
	var buffer bytes.Buffer
	for buffer.Len() < size {
		fmt.Fprintf(&buffer, `{"ip":"10.%d.%d.%d","nodeName":"node-%d","conditions":{"ready":true,"serving":true,"terminating":false},"targetRef":{"kind":"Pod","namespace":"default"}},`,
			rand.IntN(4), rand.IntN(256), rand.IntN(256), rand.IntN(100))
	}
	return buffer.Bytes()[:size]
}

// runParallel calls run for each index below count, on workerCount goroutines.
func runParallel(count, workerCount int, run func(index int)) {
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				run(index)
			}
		})
	}
	group.Wait()
}
