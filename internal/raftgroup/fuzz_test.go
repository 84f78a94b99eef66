package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// checkRoundTrip decodes data and, if that succeeds, requires the value to survive an encoding.
func checkRoundTrip[T any, P interface {
	*T
	codec.Coder
}](t *testing.T, data []byte) {
	var first, second T
	if codec.Decode(data, P(&first)) == nil {
		require.NoError(t, codec.Decode(codec.Append(nil, P(&first)), P(&second)))
		require.Equal(t, first, second)
	}
}

func FuzzDiskRecords(f *testing.F) {
	for _, seed := range []codec.Coder{
		&diskRecord{Format: diskFormatVersion, Node: 1, Disk: 2, Sequence: 3},
		&manifest{CatalogVersion: 1, Replicas: []replicaRecord{{Shard: 2, ID: 3, Generation: 4}}},
		&markList{Marks: []DurableLSN{{Disk: 1, Incarnation: 2, Start: 3, Sequence: 4}}},
		&suspicionRecord{ID: "1f0c93aa", Replicas: []domain.ReplicaID{1}, LacksMarks: true},
		&appliedState{Index: 1, Term: 2, Voters: []domain.ReplicaID{3}, Learners: []domain.ReplicaID{4}},
	} {
		f.Add(codec.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip[diskRecord](t, data)
		checkRoundTrip[manifest](t, data)
		checkRoundTrip[markList](t, data)
		checkRoundTrip[suspicionRecord](t, data)
		checkRoundTrip[appliedState](t, data)
	})
}

func FuzzMessages(f *testing.F) {
	header := peerHeader{Shard: 1, From: 2, To: 3, Term: 4, Mark: DurableLSN{Disk: 5, Sequence: 6}}
	for _, seed := range []codec.Coder{
		&raftMessage{peerHeader: header, Type: int32(raftpb.MsgApp), Commit: 7, Entries: []raftEntry{{Term: 4, Index: 8, Data: []byte("entry")}}},
		&confirmMessage{peerHeader: header, Number: 7, IsReply: true},
		&witnessQuery{Disk: 5},
		&positionReply{Term: 4, AppliedIndex: 7, Voters: []domain.ReplicaID{2, 3}},
		&witnessReply{Mark: header.Mark},
		&chunkRequest{peerHeader: header, Transfer: 7, Cursor: []byte("cursor")},
		&chunkReply{Batch: []byte("batch"), NextCursor: []byte("cursor")},
	} {
		f.Add(codec.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip[raftMessage](t, data)
		checkRoundTrip[confirmMessage](t, data)
		checkRoundTrip[witnessQuery](t, data)
		checkRoundTrip[witnessReply](t, data)
		checkRoundTrip[witnessReport](t, data)
		checkRoundTrip[positionReply](t, data)
		checkRoundTrip[chunkRequest](t, data)
		checkRoundTrip[chunkReply](t, data)
	})
}
