package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	// repairStallTimeout is how long a reconfiguration may make no progress before it gives way to others.
	repairStallTimeout = 30 * time.Second
	// After maxSnapshotRestartCount restarts, the bytes of a snapshot no longer count as progress.
	maxSnapshotRestartCount = 3
	// stalledNodeBackoff is how long a node is avoided after a copy to it has stalled.
	stalledNodeBackoff = 10 * time.Minute
)

// repairMonitor finds the reconfigurations that make no progress.
type repairMonitor struct {
	monitor.Observer
	progressByShard map[domain.ShardID]*repairProgress
	// backoffEnds holds the nodes to which a copy has stalled recently.
	backoffEnds map[domain.NodeID]time.Duration
}

// repairProgress sums over the incoming replicas of a group.
type repairProgress struct {
	replicas      []cluster.Replica
	snapshotBytes int64
	matchIndex    uint64
	restartCount  int
	progressTime  time.Duration
}

func (m *repairMonitor) recordProgress(state *cluster.State) {
	now, previous := m.Loop.GetTime(), m.progressByShard
	m.progressByShard = map[domain.ShardID]*repairProgress{}
	maps.DeleteFunc(m.backoffEnds, func(_ domain.NodeID, end time.Duration) bool { return now >= end })
	for _, shard := range state.Shards {
		observation, progress := m.Groups.ObserveShard(shard.ID), previous[shard.ID]
		if !shard.IsReconfiguring() || !observation.HasLeader() {
			continue
		}
		if progress == nil || !slices.Equal(progress.replicas, shard.Replicas) {
			progress = &repairProgress{replicas: shard.Replicas, progressTime: now}
		}
		snapshotBytes, matchIndex := int64(0), uint64(0)
		for _, id := range m.ListIncomingReplicas(shard) {
			status := observation.FindReplica(id)
			snapshotBytes, matchIndex = snapshotBytes+status.SnapshotBytes, matchIndex+status.MatchIndex
		}
		if snapshotBytes < progress.snapshotBytes {
			progress.restartCount++
		}
		if (snapshotBytes > progress.snapshotBytes || matchIndex > progress.matchIndex) && progress.restartCount <= maxSnapshotRestartCount {
			progress.progressTime = now
		}
		progress.snapshotBytes, progress.matchIndex, m.progressByShard[shard.ID] = snapshotBytes, matchIndex, progress
		if stalled := m.findStalledReplica(shard); stalled != 0 {
			m.backoffEnds[stalled.GetNode()] = now + stalledNodeBackoff
		}
	}
}

func (m *repairMonitor) isStalled(shard domain.ShardID) bool {
	progress, timeout := m.progressByShard[shard], repairStallTimeout
	return progress != nil && m.Loop.GetTime()-progress.progressTime > timeout
}

// findStalledReplica returns the incoming replica that a stalled reconfiguration waits for, or zero.
func (m *repairMonitor) findStalledReplica(shard cluster.Shard) domain.ReplicaID {
	for _, id := range m.ListIncomingReplicas(shard) {
		// A replica that the leader has not added is not the cause.
		if status := m.Groups.ObserveShard(shard.ID).FindReplica(id); m.isStalled(shard.ID) && status.ID == id && !status.IsCaughtUp {
			return id
		}
	}
	return 0
}

func (m *repairMonitor) hasStalledRecently(host placement.Node) bool {
	return m.backoffEnds[host.ID] != 0
}
