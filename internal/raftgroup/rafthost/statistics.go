package rafthost

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
)

// Statistics are the gauges and counters of a Host.
type Statistics struct {
	IsVerified, IsLowOnSpace, IsNearFull bool
	DiskBytes, AvailableBytes            uint64
	LogBytes                             int64
	// UnwrittenBytes is the size of the entries that wait for the log, and ApplyBytes that of the batches being applied.
	UnwrittenBytes, ApplyBytes int64
	// LogWrites includes fdatasync. LogWriteAge is the duration so far of the current write.
	LogWrites   measure.Histogram
	LogWriteAge time.Duration
	Groups      []GroupStatistics
	Scrub       integrity.ScrubStatistics
	Alarms      []cluster.Alarm
}

// GroupStatistics describe one replica.
type GroupStatistics struct {
	Shard                              domain.ShardID
	IsLeader, HasLeader                bool
	Term, AppliedIndex, UnappliedCount uint64
}

// GetStatistics returns the current gauges and counters.
func (h *Host) GetStatistics() Statistics {
	statistics := Statistics{
		IsVerified: h.isVerified(), IsLowOnSpace: h.IsLowOnSpace(), IsNearFull: h.IsNearFull(),
		DiskBytes: uint64(h.store.Space.GetUsage().TotalBytes), AvailableBytes: uint64(h.store.Space.GetUsage().FreeBytes),
		UnwrittenBytes: int64(h.store.GetUnwrittenBytes()), ApplyBytes: h.groups.GetApplyBytes(),
		LogWrites: h.store.GetWriteDurations(), LogWriteAge: h.store.GetWriteAge(), Scrub: h.groups.GetScrubber().GetStatistics(), Alarms: h.ListAlarms(),
	}
	if h.isVerified() { // Otherwise the log may be closing.
		statistics.LogBytes = h.store.GetLog().GetSize()
	}
	for _, g := range h.groups.ListActiveGroups() {
		statistics.Groups = append(statistics.Groups, GroupStatistics{
			Shard: g.Shard, IsLeader: g.IsLeader(), HasLeader: g.GetLeader() != 0,
			Term: g.GetTerm(), AppliedIndex: g.GetAppliedState().Index, UnappliedCount: g.GetUnappliedCount(),
		})
	}
	return statistics
}
