package etcdconn

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestRequestsMatchGeneratedTypes(t *testing.T) {
	key, end, value := bytes.Repeat([]byte("k"), 300), []byte("l"), bytes.Repeat([]byte("v"), 20000)
	compare := func(revision int64) []*pb.Compare {
		return []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	}
	put := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: 9}}}}
	get := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	remove := []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}}
	for expected, encoded := range map[proto.Message][]byte{
		&pb.RangeRequest{Key: key, RangeEnd: end, Limit: 5, Revision: 7, KeysOnly: true, CountOnly: true}: RangeRequest{key, end, 5, 7, true, true}.Append(nil),

		&pb.TxnRequest{Compare: compare(0), Success: put}:                  TxnRequest{Key: key, Value: value, Lease: 9}.Append(nil),
		&pb.TxnRequest{Compare: compare(4), Success: remove, Failure: get}: TxnRequest{Key: key, Expected: 4, Delete: true, GetOnFailure: true}.Append(nil),

		&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: 3, PrevKv: true}}}: EncodeWatchCreate(key, end, 3),
		&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}: EncodeWatchCancel(0),
	} {
		actual := expected.ProtoReflect().New().Interface()
		require.NoError(t, proto.Unmarshal(encoded, actual))
		assert.True(t, proto.Equal(expected, actual), "%T", expected)
	}
}

// FuzzDecodeResponses compares the decoders with the generated code on canonical messages.
func FuzzDecodeResponses(f *testing.F) {
	pair := &mvccpb.KeyValue{Key: []byte("k"), Value: []byte("v"), ModRevision: 3, CreateRevision: 2}
	seed, err := proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 9}, WatchId: -1,
		Events: []*mvccpb.Event{{Type: mvccpb.Event_DELETE, Kv: pair, PrevKv: pair}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, message []byte) {
		var actual WatchResponse
		_, _ = DecodeTxn(message)
		_, _ = DecodeGet(message)
		_ = actual.Decode(message)
		var expected pb.WatchResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message, &expected) != nil {
			return
		}
		canonical, err := proto.Marshal(&expected)
		require.NoError(t, err)
		require.NoError(t, actual.Decode(canonical))
		assert.Equal(t, []int64{expected.Header.GetRevision(), expected.WatchId}, []int64{actual.Revision, actual.WatchID})
		require.Len(t, actual.Events, len(expected.Events))
		for index, event := range expected.Events {
			assert.Equal(t, event.Kv.GetModRevision(), actual.Events[index].Current.ModRevision)
			assert.Equal(t, string(event.PrevKv.GetValue()), string(actual.Events[index].Previous.Value))
		}
	})
}

func FuzzConsumeData(f *testing.F) {
	f.Add([]byte("first"), []byte("second message"), uint8(3))
	f.Fuzz(func(t *testing.T, first, second []byte, frameSize uint8) {
		var messages []string
		stream := &Stream{call: Call{OnMessage: func(message []byte) { messages = append(messages, string(message)) }}}
		for data := appendMessage(appendMessage(nil, first), second); len(data) > 0; {
			size := min(len(data), int(frameSize)+1)
			stream.consumeData(data[:size])
			data = data[size:]
		}
		assert.Equal(t, []string{string(first), string(second)}, messages)
	})
}

func FuzzConsumeFields(f *testing.F) {
	f.Add([]byte("first"), bytes.Repeat([]byte("second"), 40), uint8(0), true)
	f.Add([]byte("first"), []byte{}, uint8(6), false)
	f.Fuzz(func(t *testing.T, first, second []byte, frameSize uint8, isStream bool) {
		response := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: first}, {Key: second}}, Count: 2}
		method, messages, expected := MethodRange, []proto.Message{response}, []string{string(first), string(second)}
		if chunk := (&pb.RangeStreamResponse{RangeResponse: response}); isStream {
			method, messages, expected = MethodRangeStream, []proto.Message{chunk, &pb.RangeStreamResponse{}, chunk}, append(expected, expected...)
		}
		var data []byte
		for _, message := range messages {
			encoded, err := proto.Marshal(message)
			require.NoError(t, err)
			data = appendMessage(data, encoded)
		}
		var keys []string
		var merged RangeResponse
		call := Call{Method: method, OnDone: func(_ []byte, err error) { assert.NoError(t, err) }, OnFields: func(fields []byte) {
			assert.NoError(t, merged.Merge(fields, func(pair KeyValue) { keys = append(keys, string(pair.Key)) }))
		}}
		stream := &Stream{call: call}
		for frame := range slices.Chunk(data, int(frameSize)+1) {
			stream.consumeFields(frame)
		}
		assert.Equal(t, expected, keys)
		assert.EqualValues(t, 2, merged.Count)
		assert.True(t, stream.hasFields)
		assert.False(t, stream.finished, "only the status may end the call")

		call.OnDone, call.OnFields = func([]byte, error) {}, func([]byte) {}
		assert.NotPanics(t, func() { (&Stream{call: call}).consumeFields(second) })
	})
}
