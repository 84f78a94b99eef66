package conformance

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// maxFutureAttempts bounds how often a read just above the current revision is repeated because
// the current revision advanced without a write, which a hedged sequencer read permits.
const maxFutureAttempts = 5

// ordinalAdaptor lets the upstream functions that expect the next write at revision+1 run, with
// all their assertions, on sparse revisions. It intercepts the calls of the store's only writer
// and presents each revision as an ordinal: 1 is the state before the first write, and n+1 the
// state after write n.
//
// The translation hides only the size of the gaps:
//   - a write must get a revision above every revision reported before;
//   - a header must not be below any revision reported before its request was sent;
//   - a key's revisions must equal those acknowledged for a write;
//   - an ordinal that is k past the last write is sent as the current revision plus k.
type ordinalAdaptor struct {
	t testing.TB

	mutex sync.Mutex
	// revisions[i] is the revision of ordinal i+1.
	revisions       []int64
	highestRevision int64
}

func newOrdinalAdaptor(t testing.TB, currentRevision int64) *ordinalAdaptor {
	return &ordinalAdaptor{t: t, revisions: []int64{currentRevision}, highestRevision: currentRevision}
}

func (a *ordinalAdaptor) getDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(a.interceptCall),
		grpc.WithChainStreamInterceptor(a.interceptStream),
	}
}

func (a *ordinalAdaptor) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for attempt := 1; ; attempt++ {
		if err := invoke(ctx, method, a.translateRequest(request), response, connection, options...); err != nil {
			return err
		}
		isFutureRead := a.isFutureRead(request)
		a.translateResponse(response, a.highestRevision)
		if !isFutureRead || attempt == maxFutureAttempts {
			return nil
		}
	}
}

func (a *ordinalAdaptor) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	assert.Equal(a.t, pb.KV_RangeStream_FullMethodName, method, "ordinalAdaptor translates no other stream")
	stream := &ordinalStream{adaptor: a, open: func() (grpc.ClientStream, error) {
		return open(ctx, description, connection, method, options...)
	}}
	var err error
	stream.ClientStream, err = stream.open()
	return stream, err
}

func (a *ordinalAdaptor) isFutureRead(request any) bool {
	rangeRequest, isRange := request.(*pb.RangeRequest)
	return isRange && rangeRequest.Revision > int64(len(a.revisions))
}

// translateRequest returns a copy of request with revisions in place of ordinals.
func (a *ordinalAdaptor) translateRequest(request any) proto.Message {
	translated := proto.Clone(request.(proto.Message))
	switch message := translated.(type) {
	case *pb.RangeRequest:
		message.Revision = a.getRevision(message.Revision)
	case *pb.CompactionRequest:
		message.Revision = a.getRevision(message.Revision)
	case *pb.TxnRequest:
		for _, compare := range message.Compare {
			if target, isModRevision := compare.TargetUnion.(*pb.Compare_ModRevision); isModRevision {
				target.ModRevision = a.getRevision(target.ModRevision)
			}
		}
	}
	return translated
}

func (a *ordinalAdaptor) getRevision(ordinal int64) int64 {
	lastOrdinal := int64(len(a.revisions))
	switch {
	case ordinal <= 0:
		return ordinal
	case ordinal <= lastOrdinal:
		return a.revisions[ordinal-1]
	default:
		return max(ordinal, a.highestRevision+min(ordinal-lastOrdinal, 1<<53)) // min prevents overflow.
	}
}

// translateResponse replaces the revisions in response with ordinals. minRevision is highestRevision as of its request.
func (a *ordinalAdaptor) translateResponse(response any, minRevision int64) {
	switch message := response.(type) {
	case *pb.RangeStreamResponse:
		a.translateResponse(message.GetRangeResponse(), minRevision)
	case *pb.RangeResponse:
		a.translateHeader(message.GetHeader(), minRevision, false)
		a.translateKeys(message)
	case *pb.PutResponse:
		a.translateHeader(message.Header, minRevision, true)
	case *pb.TxnResponse:
		// The success branch of every transaction of the storage layer is a write.
		a.translateHeader(message.Header, minRevision, message.Succeeded)
		for _, operation := range message.Responses {
			a.translateKeys(operation.GetResponseRange())
		}
	}
}

func (a *ordinalAdaptor) translateHeader(header *pb.ResponseHeader, minRevision int64, isWrite bool) {
	if header == nil { // Only the last chunk of a RangeStream has a header.
		return
	}
	if isWrite {
		assert.Greater(a.t, header.Revision, a.highestRevision, "revision of a write")
		a.revisions = append(a.revisions, header.Revision)
	}
	assert.GreaterOrEqual(a.t, header.Revision, minRevision, "revision of a response header")
	a.highestRevision = max(a.highestRevision, header.Revision)
	header.Revision = int64(len(a.revisions))
}

func (a *ordinalAdaptor) translateKeys(response *pb.RangeResponse) {
	for _, keyValue := range response.GetKvs() {
		for _, revision := range []*int64{&keyValue.CreateRevision, &keyValue.ModRevision} {
			index := slices.Index(a.revisions, *revision)
			assert.Positive(a.t, index, "key %q has revision %d, which no write returned", keyValue.Key, *revision)
			*revision = int64(index) + 1
		}
	}
}

// ordinalStream applies an ordinalAdaptor to one RangeStream call.
type ordinalStream struct {
	grpc.ClientStream
	adaptor      *ordinalAdaptor
	open         func() (grpc.ClientStream, error)
	request      any
	attemptCount int
	// Streams overlap, so one that was sent later can report a higher revision earlier.
	minRevision int64
}

func (s *ordinalStream) SendMsg(request any) error {
	s.adaptor.mutex.Lock()
	defer s.adaptor.mutex.Unlock()
	s.request, s.minRevision = request, s.adaptor.highestRevision
	s.attemptCount++
	return s.ClientStream.SendMsg(s.adaptor.translateRequest(request))
}

func (s *ordinalStream) RecvMsg(response any) error {
	for {
		if err := s.ClientStream.RecvMsg(response); err != nil {
			return err
		}
		s.adaptor.mutex.Lock()
		isFutureRead := s.adaptor.isFutureRead(s.request)
		s.adaptor.translateResponse(response, s.minRevision)
		s.adaptor.mutex.Unlock()
		if !isFutureRead || s.attemptCount == maxFutureAttempts {
			return nil
		}
		if response.(*pb.RangeStreamResponse).GetRangeResponse().GetHeader() != nil {
			if err := s.repeatRequest(); err != nil {
				return err
			}
		}
	}
}

func (s *ordinalStream) repeatRequest() (err error) {
	if s.ClientStream, err = s.open(); err != nil {
		return err
	}
	if err := s.SendMsg(s.request); err != nil {
		return err
	}
	return s.CloseSend()
}
