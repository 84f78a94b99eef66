package etcdwire

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

type encoder interface {
	GetSize() int
	AppendTo([]byte) ([]byte, error)
}

// requireEncoding checks that actual has the same bytes as the generated code gives expected.
func requireEncoding(t require.TestingT, expected proto.Message, actual encoder) {
	expectedBytes, err := proto.MarshalOptions{}.MarshalAppend([]byte("prefix"), expected)
	require.NoError(t, err)
	require.Equal(t, proto.Size(expected), actual.GetSize())
	actualBytes, err := actual.AppendTo([]byte("prefix"))
	require.NoError(t, err)
	require.Equal(t, expectedBytes, actualBytes)
}

func drawHeader(t *rapid.T) (Header, *pb.ResponseHeader) {
	if rapid.Bool().Draw(t, "isAbsent") {
		return Header{}, nil
	}
	expected := &pb.ResponseHeader{ClusterId: rapid.Uint64().Draw(t, "cluster"), MemberId: rapid.Uint64Min(1).Draw(t, "member"), Revision: rapid.Int64().Draw(t, "revision")}
	return Header{ClusterID: expected.ClusterId, MemberID: expected.MemberId, Revision: domain.Revision(expected.Revision)}, expected
}

func drawKeyValue(t *rapid.T) (domain.KeyValue, *mvccpb.KeyValue) {
	expected := &mvccpb.KeyValue{
		Key:            rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "key"),
		Value:          bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 0, 50).Draw(t, "value"), rapid.IntRange(0, 500).Draw(t, "repeatCount")),
		CreateRevision: rapid.Int64Min(1).Draw(t, "create"), ModRevision: rapid.Int64Min(1).Draw(t, "mod"),
		Version: rapid.Int64Min(1).Draw(t, "version"), Lease: rapid.Int64().Draw(t, "lease"),
	}
	return domain.KeyValue{
		Key: string(expected.Key), Value: payload.Encode(expected.Value), CreateRevision: domain.Revision(expected.CreateRevision),
		ModRevision: domain.Revision(expected.ModRevision), Version: expected.Version, Lease: expected.Lease,
	}, expected
}

func TestRangeResponseMatchesGeneratedCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		response := RangeResponse{HasMore: rapid.Bool().Draw(t, "more"), Count: rapid.Int64().Draw(t, "count")}
		expected := &pb.RangeResponse{More: response.HasMore, Count: response.Count}
		response.Header, expected.Header = drawHeader(t)
		for range rapid.IntRange(0, 5).Draw(t, "keyCount") {
			kv, expectedKV := drawKeyValue(t)
			response.KeyValues, expected.Kvs = append(response.KeyValues, kv), append(expected.Kvs, expectedKV)
		}
		whole, chunked := RangeStreamResponse{Chunk: response}, RangeStreamResponse{Chunk: response}
		requireEncoding(t, expected, &response)
		requireEncoding(t, &pb.RangeStreamResponse{RangeResponse: expected}, &whole)

		var chunks []byte
		for len(chunks) < whole.GetSize() {
			var err error
			chunks, err = chunked.AppendChunk(chunks, rapid.IntRange(1, 5000).Draw(t, "minSize"))
			require.NoError(t, err)
		}
		expectedBytes, err := whole.AppendTo(nil)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, chunks)
	})
}

func drawOperation(t *rapid.T) (OperationResponse, *pb.ResponseOp) {
	response := OperationResponse{Kind: rapid.SampledFrom([]OperationKind{OperationRange, OperationPut, OperationDelete}).Draw(t, "kind")}
	var header *pb.ResponseHeader
	response.Header, header = drawHeader(t)
	var kv *mvccpb.KeyValue
	var kvs []*mvccpb.KeyValue
	if rapid.Bool().Draw(t, "exists") {
		response.KeyValue, kv = drawKeyValue(t)
		kvs = append(kvs, kv)
	}
	if response.Kind == OperationPut {
		return response, &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: header, PrevKv: kv}}}
	}
	response.Count = rapid.Int64Range(0, 1).Draw(t, "count")
	if response.Kind == OperationRange {
		return response, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Header: header, Kvs: kvs, Count: response.Count}}}
	}
	return response, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{
		ResponseDeleteRange: &pb.DeleteRangeResponse{Header: header, PrevKvs: kvs, Deleted: response.Count},
	}}
}

func TestTxnResponseMatchesGeneratedCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		response := TxnResponse{Succeeded: rapid.Bool().Draw(t, "succeeded")}
		expected := &pb.TxnResponse{Succeeded: response.Succeeded}
		response.Header, expected.Header = drawHeader(t)
		for range rapid.IntRange(0, 3).Draw(t, "operationCount") {
			operation, expectedOperation := drawOperation(t)
			response.Responses, expected.Responses = append(response.Responses, operation), append(expected.Responses, expectedOperation)
		}
		encoded, err := response.AppendTo(nil)
		require.NoError(t, err)
		require.Len(t, encoded, response.GetSize())
		// The fields of a DeleteRangeResponse are in another order than the generated code's.
		var actual pb.TxnResponse
		require.NoError(t, proto.Unmarshal(encoded, &actual))
		require.True(t, proto.Equal(expected, &actual), "expected %v, got %v", expected, &actual)
	})
}

func drawEvent(t *rapid.T) (*Event, *mvccpb.Event) {
	var event domain.Event
	expected := &mvccpb.Event{}
	event.Current, expected.Kv = drawKeyValue(t)
	if rapid.Bool().Draw(t, "isDelete") {
		event.Current = domain.KeyValue{Key: event.Current.Key, ModRevision: event.Current.ModRevision}
		expected.Type, expected.Kv = mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: expected.Kv.Key, ModRevision: expected.Kv.ModRevision}
	}
	if rapid.Bool().Draw(t, "hasPrevious") {
		event.Previous, expected.PrevKv = drawKeyValue(t)
	}
	shared := NewEvent(event)
	shared.WatcherCount = rapid.IntRange(0, maxRecyclingWatcherCount+1).Draw(t, "watcherCount")
	return shared, expected
}

func TestWatchResponseMatchesGeneratedCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := &pb.WatchResponse{
			WatchId: rapid.Int64Min(-1).Draw(t, "id"), Created: rapid.Bool().Draw(t, "created"), Canceled: rapid.Bool().Draw(t, "canceled"),
			CompactRevision: rapid.Int64().Draw(t, "compactRevision"), CancelReason: rapid.String().Draw(t, "reason"),
		}
		response := WatchResponse{
			WatchID: expected.WatchId, IsCreated: expected.Created, IsCanceled: expected.Canceled,
			CompactRevision: domain.Revision(expected.CompactRevision), CancelReason: expected.CancelReason, WithPrevious: true,
		}
		response.Header, expected.Header = drawHeader(t)
		for range rapid.IntRange(0, 3).Draw(t, "eventCount") {
			event, expectedEvent := drawEvent(t)
			response.Events, expected.Events = append(response.Events, event), append(expected.Events, expectedEvent)
		}
		requireEncoding(t, expected, &response)
		response.WithPrevious = false
		for _, event := range expected.Events {
			event.PrevKv = nil
		}
		requireEncoding(t, expected, &response)

		response.WithPrevious = rapid.Bool().Draw(t, "withPrevious")
		whole, err := response.AppendTo([]byte{})
		require.NoError(t, err)
		for pieces := []byte{}; len(pieces) < len(whole); {
			end := min(len(pieces)+rapid.IntRange(1, 100).Draw(t, "pieceSize"), len(whole))
			pieces, err = response.AppendNext(pieces, end-len(pieces))
			require.NoError(t, err)
			require.Equal(t, whole[:end], pieces)
		}
	})
}

// The expected watcher counts are below, at and above the actual one.
func TestConcurrentWatchersShareEvents(t *testing.T) {
	var events []*Event
	expected := &pb.WatchResponse{}
	for index := range 500 {
		value := bytes.Repeat([]byte{byte(index), byte(index >> 8)}, 250)
		event := NewEvent(domain.Event{Current: domain.KeyValue{Key: "key", Value: payload.Encode(value), Version: 1}})
		event.WatcherCount = index % (maxRecyclingWatcherCount + 2)
		events = append(events, event)
		expected.Events = append(expected.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte("key"), Value: value, Version: 1}})
	}
	expectedBytes, err := proto.Marshal(expected)
	require.NoError(t, err)
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			var encoded []byte
			var err error
			for response := (WatchResponse{Events: events}); len(encoded) < len(expectedBytes) && err == nil; {
				encoded, err = response.AppendNext(encoded, 100<<index)
			}
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expectedBytes, encoded), "encoding of watcher %d", index)
		})
	}
	group.Wait()
}

func TestLastDeliveryReleasesTheEncoding(t *testing.T) {
	event := NewEvent(domain.Event{Current: domain.KeyValue{Key: "key", Version: 1}})
	event.WatcherCount = 3
	for deliveryCount := 1; deliveryCount <= 5; deliveryCount++ {
		_, err := (&WatchResponse{Events: []*Event{event}}).AppendTo(nil)
		require.NoError(t, err)
		require.Equal(t, deliveryCount == event.WatcherCount, event.encoded == nil, "after %d deliveries", deliveryCount)
	}
}

func TestCorruptValueIsAnError(t *testing.T) {
	for _, value := range [][]byte{{0xff}, {1}, payload.EncodeWithChecksum("other key", []byte("value"))} {
		kv := domain.KeyValue{Key: "key", Value: value, ModRevision: 7, Version: 1}
		for _, response := range []encoder{
			&RangeResponse{KeyValues: []domain.KeyValue{kv}},
			&TxnResponse{Responses: []OperationResponse{{Kind: OperationRange, KeyValue: kv}}},
			&WatchResponse{Events: []*Event{NewEvent(domain.Event{Current: kv})}},
			&WatchResponse{Events: []*Event{NewEvent(domain.Event{Previous: kv})}, WithPrevious: true},
		} {
			_, err := response.AppendTo(nil)
			assert.ErrorContains(t, err, `key "key" at revision 7`)
		}
	}
}
