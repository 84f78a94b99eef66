package monitoring

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

func writeSequencer(w writer, client sequencer.Statistics) {
	w.writeHistogram("sequencer_allocation_duration_seconds", "Time to allocate or read revisions on a majority of the coordinators.", &client.Allocations)
	w.writeGauge("sequencer_waiting_calls", "Calls that wait for an allocation.", float64(client.WaitingCount))
	w.writeGauge("sequencer_suspected_members", "Coordinators that were slow or unreachable at the node's last allocations.", float64(client.SuspectedCount))
	w.writeGauge("sequencer_epoch", "Newest membership of the sequencer that the node knows.", float64(client.Epoch))
	w.writeGauge("sequencer_known_revision", "Highest revision that the node has allocated or read.", float64(client.KnownRevision))
}

func writeHost(w writer, host *rafthost.Statistics) {
	w.writeGauge("disk_verified", "Whether the disk has passed its check against other nodes and has not failed.", convertBool(host.IsVerified))
	w.writeGauge("disk_capacity_bytes", "Size of the file system of the data directory.", float64(host.DiskBytes))
	w.writeGauge("disk_available_bytes", "Free space of that file system.", float64(host.AvailableBytes))
	w.writeGauge("disk_low_on_space", "Whether the disk has less than 30% or 8 GiB free, whichever is less.", convertBool(host.IsLowOnSpace))
	w.writeGauge("disk_near_full", "Whether the disk has less than 20% or 2 GiB free, whichever is less.", convertBool(host.IsNearFull))
	w.writeGauge("log_size_bytes", "Size of the Raft log that the node's replicas share.", float64(host.LogBytes))
	w.writeHistogram("log_sync_duration_seconds", "Time of one log write with its fdatasync.", &host.LogWrites)
	w.writeGauge("log_sync_age_seconds", "Duration so far of the current log write.", host.LogWriteAge.Seconds())
	writeScrub(w, host)
	for _, group := range host.Groups {
		w := w.addLabel("shard", fmt.Sprint(group.Shard))
		w.writeGauge("replica_is_leader", "Whether the replica leads its group.", convertBool(group.IsLeader))
		w.writeGauge("replica_has_leader", "Whether the replica knows a leader.", convertBool(group.HasLeader))
		w.writeGauge("replica_term", "Raft term, which rises with each election.", float64(group.Term))
		w.writeGauge("replica_applied_index", "Index of the last applied log entry.", float64(group.AppliedIndex))
		w.writeGauge("replica_unapplied_entries", "Log entries that are committed but not applied.", float64(group.UnappliedCount))
	}
}

func writeScrub(w writer, host *rafthost.Statistics) {
	w.writeCounter("scrub_passes_total", "Complete passes of the scrub over the node's files.", host.Scrub.PassCount)
	w.writeCounter("scrub_bytes_total", "Bytes of files that the scrub has verified.", host.Scrub.ByteCount)
	w.writeCounter("scrub_matching_checksums_total", "Checksums of the node's replicas that matched those of a majority.", host.Scrub.ComparisonCount)
	activeCounts, resolvedCounts := map[cluster.AlarmKind]float64{}, map[cluster.AlarmKind]float64{}
	for _, alarm := range host.Alarms {
		activeCounts[alarm.Kind] += convertBool(!alarm.IsResolved)
		resolvedCounts[alarm.Kind] += convertBool(alarm.IsResolved)
	}
	for _, kind := range append([]cluster.AlarmKind{cluster.AlarmDamagedLog}, cluster.ReplicaAlarmKinds...) {
		w := w.addLabel("kind", string(kind))
		w.writeGauge("data_alarms", "Defects in the node's stored data that are not repaired.", activeCounts[kind])
		w.writeGauge("data_alarms_resolved", "Defects that were repaired in the last 24 hours.", resolvedCounts[kind])
	}
}

func writeShards(w writer, service *replica.Statistics) {
	w.writeGauge("storage_scans_queued", "Scans and history reads that wait on the storage node.", float64(service.QueuedScanCount))
	w.writeGauge("value_cache_capacity_bytes", "Memory for the latest versions of the node's keys.", float64(service.Cache.Capacity))
	w.writeGauge("value_cache_size_bytes", "Size of the cached latest versions. The cache evicts from 80 to 90% of its capacity.", float64(service.Cache.CurrentSize))
	w.writeStages("round_stage_duration_seconds", "Time that a round of writes spends in each stage.", map[string]*measure.Histogram{
		"queue": &service.Rounds.Queue, "sequencer": &service.Rounds.Allocation, "commit": &service.Rounds.Commit,
	})
	w.writeStages("scan_stage_duration_seconds", "Time that a scan or a history read spends in each stage.", map[string]*measure.Histogram{
		"queue": &service.Scans.Queue, "read": &service.Scans.Read, "pacer": &service.Scans.Pacer,
	})
	for _, replica := range service.Replicas {
		w := w.addLabel("shard", fmt.Sprint(replica.Shard))
		w.writeGauge("replica_closed_revision_lag_seconds", "Time that a scan or a feed has waited for a revision to close.", replica.ClosedLag.Seconds())
		w.writeGauge("replica_discarded_revision", "Compaction revision through which the replica has discarded history.", float64(replica.DiscardedRevision))
		w.writeGauge("replica_discard_lag_seconds", "Time for which a compaction has been unfinished on the replica.", replica.DiscardLag.Seconds())
		w.writeGauge("replica_expiry_lag_seconds", "Upper bound on the time by which a key has outlived its TTL. Zero on followers.", replica.ExpiryLag.Seconds())
		w.writeGauge("replica_is_warm", "Whether the replica has loaded the value cache since it was opened.", convertBool(replica.IsWarm))
		w.writeCounter("replica_cache_misses_total", "Point reads and writes that had to search the replica's database.", replica.MissCount)
		w.writeCounter("replica_indexed_scans_total", "Scans with a selector that have used an index.", replica.IndexedScanCount)
		w.writeCounter("replica_unindexed_scans_total", "Scans with a selector that have examined every key of their part of a type.", replica.UnindexedScanCount)
		w.writeGauge("replica_feeds", "Subscriptions of gateways to the replica.", float64(replica.FeedCount))
	}
}
