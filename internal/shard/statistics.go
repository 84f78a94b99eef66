package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/measure"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// Statistics are the gauges of a Service.
type Statistics struct {
	Rounds          RoundTimes
	QueuedScanCount int
	Replicas        []ReplicaStatistics
}

// RoundTimes are the durations of the stages of a node's rounds: the wait for the pacer, the sequencer, and
// the replication and application of the round's entries.
type RoundTimes struct {
	Queue, Allocation, Commit measure.Histogram
}

// ReplicaStatistics describe one replica.
type ReplicaStatistics struct {
	Shard     wire.ShardID
	FeedCount int
	// ClosedLag is how long a scan or a feed has waited for a revision to close. Revisions close on
	// demand, so the closed revision of an idle replica is old without any lag.
	ClosedLag time.Duration
	// DiscardedRevision is the compaction that the replica has finished.
	DiscardedRevision wire.Revision
}

// GetStatistics returns the current gauges.
func (s *Service) GetStatistics() (statistics Statistics) {
	statistics.Rounds = s.roundTimes
	for _, queue := range s.scans.queues {
		statistics.QueuedScanCount += len(queue)
	}
	for _, group := range s.host.ListGroups() {
		if r := s.findReplica(group.Shard); r != nil {
			statistics.Replicas = append(statistics.Replicas, ReplicaStatistics{
				Shard: group.Shard, FeedCount: len(r.feeds), ClosedLag: r.closedLag.GetLag(), DiscardedRevision: r.state.DiscardedRevision,
			})
		}
	}
	return statistics
}
