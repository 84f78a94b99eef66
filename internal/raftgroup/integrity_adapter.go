package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// integrityAdapter presents a Set to its rebuilder and its scrubber.
type integrityAdapter struct{ *Set }

func (a integrityAdapter) WakeLifecycle() { a.owner.WakeLifecycle() }

func (a integrityAdapter) HasRebuilds() bool { return a.rebuilder.HasRebuilds() }

func (a integrityAdapter) ListComparers() (comparers []*integrity.Comparer) {
	for _, group := range a.groups {
		comparers = append(comparers, group.comparer)
	}
	return comparers
}

func (a integrityAdapter) RequireLogTerm(id domain.ReplicaID, term uint64) {
	a.options.RollbackState.RequireLogTerm(id, term)
}

func (a integrityAdapter) AcknowledgeCopy(shard domain.ShardID, leader domain.ReplicaID, position wal.Position) {
	if group := a.FindGroup(shard); group != nil {
		group.outbox.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(uint64(leader)), Term: &position.Term, Index: &position.Index})
	}
}
