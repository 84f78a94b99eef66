package clusterstatus

import (
	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Statistics describe the cluster from the controller's last measurements, a few seconds old.
type Statistics struct {
	Status admin.Status
	// Groups holds the catalog and every shard.
	Groups []GroupStatistics
	// The counts of moves start at zero in each term of catalog leadership.
	CompletedMoveCount, FailedMoveCount uint64
}

// GroupStatistics describe the health of one Raft group.
type GroupStatistics struct {
	Shard                                   domain.ShardID
	HasLeader, IsNearFull, HasZoneViolation bool
	// HealthyCount is the number of voters that are caught up, and VoterCount the number
	// that the group should have.
	HealthyCount, VoterCount int
}

// GetStatistics sends no message.
func (r *Reporter) GetStatistics() *Statistics {
	state := r.View.GetState()
	statistics := &Statistics{Status: r.describeCluster()}
	statistics.CompletedMoveCount, statistics.FailedMoveCount = r.Moves.GetMoveCounts()
	for _, shard := range state.Shards {
		observation := r.Groups.ObserveShard(shard.ID)
		group := GroupStatistics{
			Shard: shard.ID, HasLeader: observation.HasLeader(), IsNearFull: observation.Usage.IsNearFull, VoterCount: len(shard.ListVoters()),
		}
		zone, _ := r.findZoneViolation(state, shard)
		group.HasZoneViolation = zone != ""
		for _, replica := range observation.Group.Replicas {
			if replica.IsVoter && replica.IsCaughtUp {
				group.HealthyCount++
			}
		}
		statistics.Groups = append(statistics.Groups, group)
	}
	return statistics
}
