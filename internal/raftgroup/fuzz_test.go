package raftgroup

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/witness"
)

func FuzzDiskRecords(f *testing.F) {
	for _, seed := range []codec.Coder{
		&raftstore.DiskRecord{Format: raftstore.DiskFormatVersion, Node: 1, Disk: 2, Sequence: 3},
		&raftstore.Manifest{CatalogVersion: 1, Replicas: []raftstore.ReplicaRecord{{Shard: 2, ID: 3, Generation: 4}}},
		&rollback.Record{ID: "1f0c93aa", Replicas: []domain.ReplicaID{1}, LacksLSNs: true},
		&raftstore.AppliedState{Index: 1, Term: 2, Voters: []domain.ReplicaID{3}, Learners: []domain.ReplicaID{4}},
	} {
		f.Add(codec.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.CheckRoundTrip[raftstore.DiskRecord](t, data)
		wiretest.CheckRoundTrip[raftstore.Manifest](t, data)
		wiretest.CheckRoundTrip[rollback.Record](t, data)
		wiretest.CheckRoundTrip[raftstore.AppliedState](t, data)
	})
}

func FuzzMessages(f *testing.F) {
	header := raftstore.PeerHeader{Shard: 1, From: 2, To: 3, Term: 4, LSN: witness.DurableLSN{Disk: 5, Sequence: 6}}
	for _, seed := range []codec.Coder{
		&raftMessage{PeerHeader: header, Type: int32(raftpb.MsgApp), Commit: 7, Entries: []raftEntry{{Term: 4, Index: 8, Data: []byte("entry")}}},
		&confirmMessage{PeerHeader: header, Number: 7, IsReply: true},
		&rollback.PositionReply{Term: 4, AppliedIndex: 7, Voters: []domain.ReplicaID{2, 3}},
		&snapshot.ChunkRequest{PeerHeader: header, Transfer: 7, Cursor: []byte("cursor")},
		&snapshot.ChunkReply{Batch: []byte("batch"), NextCursor: []byte("cursor")},
	} {
		f.Add(codec.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.CheckRoundTrip[raftMessage](t, data)
		wiretest.CheckRoundTrip[confirmMessage](t, data)
		wiretest.CheckRoundTrip[rollback.PositionReply](t, data)
		wiretest.CheckRoundTrip[snapshot.ChunkRequest](t, data)
		wiretest.CheckRoundTrip[snapshot.ChunkReply](t, data)
	})
}
