package controller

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

// GetStatistics returns nil unless the node leads the catalog. It sends no message.
func (r *Runner) GetStatistics() *Statistics {
	if r.current == nil {
		return nil
	}
	return r.current.status.getStatistics()
}

func (r *statusReporter) getStatistics() *Statistics {
	state := r.View.GetState()
	statistics := &Statistics{Status: r.describeCluster()}
	statistics.CompletedMoveCount, statistics.FailedMoveCount = r.moves.getMoveCounts()
	for _, shard := range state.Shards {
		observation := r.groups.observeShard(shard.ID)
		group := GroupStatistics{
			Shard: shard.ID, HasLeader: observation.hasLeader(), IsNearFull: observation.usage.IsNearFull, VoterCount: len(shard.ListVoters()),
		}
		zone, _ := r.findZoneViolation(state, shard)
		group.HasZoneViolation = zone != ""
		for _, replica := range observation.group.Replicas {
			if replica.IsVoter && replica.IsCaughtUp {
				group.HealthyCount++
			}
		}
		statistics.Groups = append(statistics.Groups, group)
	}
	return statistics
}
