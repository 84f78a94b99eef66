package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// Statistics are the gauges of a Service.
type Statistics struct {
	Rounds          RoundTimes
	Scans           ScanTimes
	QueuedScanCount int
	// BacklogBytes is the size of the writes that the leaders have accepted and not applied.
	BacklogBytes int64
	Cache        versioncache.Statistics
	Replicas     []ShardStatistics
}

// RoundTimes are the durations of the stages of a node's rounds: the wait for the tick, the sequencer, and
// the replication and application of the round's entries.
type RoundTimes struct {
	Queue, Allocation, Commit measure.Histogram
}

// ScanTimes are the durations of the stages of scans and history reads: the wait for a slot, the read, and the pacer's delay.
type ScanTimes struct {
	Queue, Read, Pacer measure.Histogram
}

// ShardStatistics describe one replica.
type ShardStatistics struct {
	Shard     domain.ShardID
	FeedCount int
	IsWarm    bool
	// MissCount is the number of point reads and writes that the cache has not answered.
	MissCount uint64
	// IndexedScanCount and UnindexedScanCount count the scans with a hint.
	IndexedScanCount, UnindexedScanCount uint64
	// ClosedLag is how long a scan or a feed has waited for a revision to close. Revisions close on
	// demand, so the closed revision of an idle replica is old without any lag.
	ClosedLag time.Duration
	// DiscardedRevision is the compaction that the replica has finished.
	DiscardedRevision domain.Revision
	// DiscardLag is how long a compaction has been unfinished.
	DiscardLag time.Duration
	// ExpiryLag bounds how long a key has outlived its TTL. It is zero on a follower.
	ExpiryLag time.Duration
}

// GetStatistics returns the current gauges.
func (s *Service) GetStatistics() (statistics Statistics) {
	statistics.Rounds, statistics.Cache = s.roundTimes, s.options.Cache.GetStatistics()
	statistics.Scans, statistics.QueuedScanCount = s.scanTimes, s.scans.waiting.GetLength()
	for _, group := range s.host.ListGroups() {
		if r := s.findReplica(group.Shard); r != nil {
			statistics.Replicas = append(statistics.Replicas, r.getStatistics())
			if r.leader != nil {
				statistics.BacklogBytes += int64(r.leader.getBacklogBytes())
			}
		}
	}
	return statistics
}

func (r *replica) getStatistics() ShardStatistics {
	statistics := ShardStatistics{
		Shard: r.group.Shard, FeedCount: len(r.feeds), ClosedLag: r.closedLag.GetLag(),
		DiscardedRevision: r.state.DiscardedRevision, DiscardLag: r.discardLag.GetLag(),
		IsWarm: r.store.IsWarm(), MissCount: r.store.GetMissCount(),
	}
	statistics.IndexedScanCount, statistics.UnindexedScanCount = r.store.GetHintedScanCounts()
	if r.leader != nil {
		statistics.ExpiryLag = r.leader.cleanup.expirer.getLag()
	}
	return statistics
}
