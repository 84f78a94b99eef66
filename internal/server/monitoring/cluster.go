package monitoring

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
)

// Only the catalog leader exports the metrics of this file.

func writeCluster(w writer, statistics *clusterstatus.Statistics) {
	status := &statistics.Status
	w.writeGauge("cluster_problems", "Problems that kshard status lists.", float64(len(status.Problems)))
	for _, node := range status.Nodes {
		w := w.addLabel("node", fmt.Sprint(node.ID))
		w.writeGauge("cluster_node_live", "Whether the node sends heartbeats.", convertBool(node.IsLive))
		w.writeGauge("cluster_node_slow", "Whether the node's CPU, disk or network is far slower than its peers'.", convertBool(node.SlowResource != ""))
	}
	hasLeader := map[domain.ShardID]bool{}
	for _, group := range statistics.Groups {
		hasLeader[group.Shard] = group.HasLeader
		w := w.addLabel("shard", fmt.Sprint(group.Shard))
		w.writeGauge("shard_has_leader", "Whether a leader answers.", convertBool(group.HasLeader))
		w.writeGauge("shard_replicas", "Voters that the shard should have.", float64(group.VoterCount))
		w.writeGauge("shard_healthy_replicas", "Voters that are caught up, the leader included.", float64(group.HealthyCount))
		w.writeGauge("shard_zone_violation", "Whether the loss of one of three or more zones would stop the shard.", convertBool(group.HasZoneViolation))
		w.writeGauge("shard_near_full", "Whether the shard refuses growth.", convertBool(group.IsNearFull))
	}
	for _, shard := range status.Shards {
		w := w.addLabel("shard", fmt.Sprint(shard.ID))
		w.writeGauge("shard_keys", "Live keys.", float64(shard.KeyCount))
		w.writeGauge("shard_live_bytes", "Stored size of the live keys and values.", float64(shard.ByteCount))
		w.writeGauge("shard_disk_bytes", "Size of the leader's database, with history.", float64(shard.DiskBytes))
		w.writeGauge("shard_reads_per_second", "Point reads in the last sampling window.", shard.ReadsPerSecond)
		w.writeGauge("shard_writes_per_second", "Writes in the last sampling window.", shard.WritesPerSecond)
	}
	writeResources(w, status.Types, hasLeader)
}

func writeResources(w writer, types []admin.Type, hasLeader map[domain.ShardID]bool) {
	isUnavailable := map[string]bool{}
	// The unavailable types go first, so that they get labels of their own.
	for _, isUnavailablePass := range []bool{true, false} {
		for _, resourceType := range types {
			if slices.ContainsFunc(resourceType.Shards, func(shard domain.ShardID) bool { return !hasLeader[shard] }) != isUnavailablePass {
				continue
			}
			label := otherResource
			if len(isUnavailable) < maxResourceCount {
				label = formatResource(resourceType.Name)
			}
			isUnavailable[label] = isUnavailable[label] || isUnavailablePass
		}
	}
	for label, value := range isUnavailable {
		w.addLabel("resource", label).writeGauge("resource_available", "Whether every shard with keys of the resource has a leader.", convertBool(!value))
	}
}

func writeMoves(w writer, statistics *clusterstatus.Statistics, state *cluster.State) {
	counts := map[string]float64{string(cluster.MoveCopying): 0, admin.PhaseFencing: 0, string(cluster.MoveCommitted): 0, string(cluster.MoveAborted): 0}
	var copiedBytes int64
	for _, move := range statistics.Status.Moves {
		counts[move.Phase]++
		copiedBytes += move.CopiedBytes
	}
	for phase, count := range counts {
		w.addLabel("phase", phase).writeGauge("moves", "Unfinished moves.", count)
	}
	w.writeGauge("move_copied_bytes", "Bytes that the unfinished moves have copied.", float64(copiedBytes))
	w.writeGauge("move_last_id", "ID of the newest move, which is the number of moves ever started.", float64(state.LastMoveID))
	w.writeCounter("moves_completed_total", "Moves that this catalog leader has completed.", statistics.CompletedMoveCount)
	w.writeCounter("moves_failed_total", "Moves that this catalog leader has aborted because a shard failed.", statistics.FailedMoveCount)
}

func writeBackups(w writer, status *admin.Status) {
	var backupLag, standbyLag float64
	for _, backup := range status.ContinuousBackups {
		backupLag = max(backupLag, backup.LagSeconds)
	}
	if status.Standby != nil {
		standbyLag = status.Standby.LagSeconds
	}
	w.writeGauge("continuous_backups", "Continuous backups that have reported to the catalog.", float64(len(status.ContinuousBackups)))
	w.writeGauge("continuous_backup_lag_seconds", "Highest age of the last state that a continuous backup can restore.", backupLag)
	w.writeGauge("standby_lag_seconds", "Age of the state that a standby has stored; 0 in any other cluster.", standbyLag)
}

func writeHistory(w writer, state *cluster.State, age time.Duration) {
	w.writeGauge("history_age_seconds", "Age of the oldest retained history.", age.Seconds())
	w.writeGauge("history_min_retention_seconds", "The setting min_retention.", state.Settings.MinRetention.Seconds())
	w.writeGauge("history_max_age_seconds", "The setting max_history_age; 0 means no limit.", state.Settings.MaxHistoryAge.Seconds())
	w.writeGauge("history_compact_revision", "Compaction revision in effect.", float64(state.CompactRevision))
	w.writeGauge("last_backup_timestamp_seconds", "Start of the last complete backup; 0 if there was none.", float64(state.LastBackupUnixTime))
}
