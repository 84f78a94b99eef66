package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func listSampleEnvelopes() []Envelope {
	version := domain.KeyValue{Key: "/registry/pods/a/\xff", Value: []byte{0, 1}, CreateRevision: 8, ModRevision: 1 << 52, Version: 2, Lease: -1, Deadline: 5}
	return []Envelope{
		{CallID: 7, Message: &WriteRequest{Target: Target{Shard: 3}, Term: 2, Attempt: 9, Write: Write{
			Key: "k", Compares: []Compare{{Operator: OperatorLess, Operand: -4}}, Mutation: MutationPut, Value: []byte("v"), IsRetry: true,
		}}},
		{CallID: 7, IsReply: true, Message: &ScanReply{Header: Header{Leader: 1, Term: 4}, KeyValues: []domain.KeyValue{version, {}}, HasMore: true, Count: 12}},
		{Message: &FeedUpdate{Feed: 1, Through: 9, Events: []domain.Event{{Current: version}}}},
		{Message: &MoveRequest{Step: StepFence, Span: keyspace.Span{Start: "a"}}},
		{Message: &ReconfigureRequest{Voters: []domain.ReplicaID{domain.NewReplicaID(1, 2)}}},
	}
}

func TestEnvelopeRoundTripAndTruncation(t *testing.T) {
	for _, expected := range listSampleEnvelopes() {
		data := codec.Append(nil, &expected)
		expected.Version = codec.GetVersion(data)
		var decoded Envelope
		require.NoError(t, codec.Decode(data, &decoded))
		require.Equal(t, expected, decoded)
		for length := range len(data) {
			require.Error(t, codec.Decode(data[:length], &Envelope{}), "length %d", length)
		}
		require.ErrorContains(t, codec.Decode(append(data, 0), &Envelope{}), "trailing")
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	for _, envelope := range listSampleEnvelopes() {
		f.Add(codec.Append(nil, &envelope))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Envelope
		if codec.Decode(data, &first) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &first), &second))
			second.Version = first.Version
			require.Equal(t, first, second)
		}
	})
}
