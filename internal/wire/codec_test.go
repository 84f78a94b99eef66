package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/keyspace"
)

func listSampleEnvelopes() []Envelope {
	version := KeyValue{Key: "/registry/pods/a/\xff", Value: []byte{0, 1}, CreateRevision: 8, ModRevision: 1 << 52, Version: 2, Lease: -1, Deadline: 5}
	return []Envelope{
		{CallID: 7, Message: &WriteRequest{Target: Target{Shard: 3}, Term: 2, Attempt: 9, Write: Write{
			Key: "k", Compares: []Compare{{Operator: OperatorLess, Operand: -4}}, Mutation: MutationPut, Value: []byte("v"), IsRetry: true,
		}}},
		{CallID: 7, IsReply: true, Message: &ScanReply{Header: Header{Leader: 1, Term: 4}, KeyValues: []KeyValue{version, {}}, HasMore: true, Count: 12}},
		{Message: &FeedUpdate{Feed: 1, Through: 9, Events: []Event{{Current: version}}}},
		{Message: &MoveRequest{Step: StepFence, Span: keyspace.Span{Start: "a"}}},
		{Message: &ReconfigureRequest{Voters: []ReplicaID{NewReplicaID(1, 2)}}},
	}
}

func TestEnvelopeRoundTripAndTruncation(t *testing.T) {
	for _, expected := range listSampleEnvelopes() {
		data := Append(nil, &expected)
		expected.Version = GetVersion(data)
		var decoded Envelope
		require.NoError(t, Decode(data, &decoded))
		require.Equal(t, expected, decoded)
		for length := range len(data) {
			require.Error(t, Decode(data[:length], &Envelope{}), "length %d", length)
		}
		require.ErrorContains(t, Decode(append(data, 0), &Envelope{}), "trailing")
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	for _, envelope := range listSampleEnvelopes() {
		f.Add(Append(nil, &envelope))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Envelope
		if Decode(data, &first) == nil {
			require.NoError(t, Decode(Append(nil, &first), &second))
			second.Version = first.Version
			require.Equal(t, first, second)
		}
	})
}
