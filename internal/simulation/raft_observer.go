package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// raftObservations holds the consumers of all replicas' Raft messages.
type raftObservations struct {
	raftHistories map[raftGroupID]*oracle.RaftHistory
	raftListeners []*raftListener
}

// raftGroupID includes the cluster, because a recovered catalog starts a new log under a new cluster ID.
type raftGroupID struct {
	clusterID uint64
	shard     domain.ShardID
}

type raftListener struct {
	shard         domain.ShardID
	handleMessage func(sender *machine, message *raftpb.Message)
}

// newRaftObserver returns the rafthost.Options.ObserveMessage of p.
func (s *simulation) newRaftObserver(p *process) func(*raftgroup.Group, *raftpb.Message) {
	if s.raftHistories == nil {
		s.raftHistories = map[raftGroupID]*oracle.RaftHistory{}
	}
	return func(group *raftgroup.Group, message *raftpb.Message) {
		if p.isStopped {
			return // It runs on only to close its files.
		}
		id := raftGroupID{p.runner.Loop.GetClusterID(), group.Shard}
		if s.raftHistories[id] == nil {
			s.raftHistories[id] = oracle.NewRaftHistory()
		}
		if err := s.raftHistories[id].RecordMessage(oracle.RaftReplica{ID: uint64(group.ID), Incarnation: group}, group.GetTerm(), message); err != nil {
			s.reportViolation(RuleRaftInvariant, "shard %d: %v", group.Shard, err)
		}
		for _, listener := range s.raftListeners {
			if listener.shard == group.Shard {
				listener.handleMessage(s.getMachine(p.runner.Loop.ID), message)
			}
		}
	}
}

// addRaftListener passes each Raft message of shard to handleMessage, before it takes effect, until undo is called.
func (s *simulation) addRaftListener(shard domain.ShardID, handleMessage func(sender *machine, message *raftpb.Message)) (undo func()) {
	listener := &raftListener{shard, handleMessage}
	s.raftListeners = append(s.raftListeners, listener)
	return func() {
		s.raftListeners = slices.DeleteFunc(s.raftListeners, func(other *raftListener) bool { return other == listener })
	}
}
