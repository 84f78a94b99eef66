package wire

import (
	"math/rand/v2"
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

// BenchmarkCodePage uses small values, so that the fields dominate.
func BenchmarkCodePage(b *testing.B) {
	page, random := &ScanReply{KeyValues: make([]domain.KeyValue, 4000)}, rand.New(rand.NewPCG(1, 1))
	for index := range page.KeyValues {
		page.KeyValues[index] = domain.KeyValue{
			Key: "/registry/pods/namespace-1234/workload-0123456789", Value: make([]byte, 130), Version: 1 + random.Int64N(200),
			CreateRevision: domain.Revision(random.Int64N(1 << 24)), ModRevision: domain.Revision(random.Int64N(1 << 24)),
		}
	}
	data := codec.Append(nil, page)
	for name, run := range map[string]func(){
		"encode": func() { data, _ = codec.AppendInVersion(data[:0], codec.MaxVersion, page) },
		"decode": func() { require.NoError(b, codec.Decode(data, &ScanReply{})) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(page.KeyValues)), "ns/key")
		})
	}
}
