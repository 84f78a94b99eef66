package raftgroup

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	maintenanceInterval = time.Second
	// A log write or an apply that takes stallTimeout halts the node.
	stallTimeout = time.Minute
	// pauseThreshold is the gap between two maintenance runs that shows a pause of the process.
	pauseThreshold = 10 * maintenanceInterval

	defaultMaxLogBytes = 512 << 20
	// laggingLogFactor times the usual log size is kept for a follower that lags.
	laggingLogFactor = 4
	// The disk's usage does not show the write buffers. They are limited to 1/bufferDiskDivisor of its
	// capacity, which is small beside the thresholds of free space.
	bufferDiskDivisor = 40
)

func (h *Host) getMaxLogBytes() int64 {
	if h.options.MaxLogBytes != 0 {
		return h.options.MaxLogBytes
	} else if h.usage.TotalBytes == 0 {
		return defaultMaxLogBytes
	}
	return min(int64(h.usage.TotalBytes/32), defaultMaxLogBytes)
}

func (h *Host) runMaintenance() {
	// A pause of the process also ages the work in flight, which is no evidence against the disk.
	now := h.loop.GetTime()
	if now-h.maintenanceTime > pauseThreshold {
		h.resumeTime = now
	}
	h.maintenanceTime = now
	canDetectStall := now-h.resumeTime > stallTimeout
	if canDetectStall && h.writer.getWriteAge() > stallTimeout {
		h.loop.Halt(fmt.Errorf("disk of %q stalled: a log write has taken over %v", h.options.Directory, stallTimeout))
	}
	if !h.isVerified {
		return
	}
	h.witness.storeMarks()
	h.markReporter.sendPeriodicReports()
	h.repairLog()
	var usage vfs.DiskUsage
	// A file system that reports no usage counts as having room.
	h.loop.RunInBackground(func() { usage, _ = h.options.FS.GetDiskUsage(h.options.Directory) }, func() { h.usage = usage })
	if h.usage.TotalBytes > 0 {
		h.databases.buffers.SetDiskSpace(int64(h.usage.TotalBytes/bufferDiskDivisor), h.IsLowOnSpace())
	}
	for _, group := range h.groups {
		if canDetectStall && group.isApplying && now-group.applyTime > stallTimeout {
			h.loop.Halt(fmt.Errorf("disk of %q stalled: an apply of shard %d has taken over %v", h.options.Directory, group.Shard, stallTimeout))
		}
		group.storeCommitIndex()
		group.truncateLog()
		if !group.isStopped && !group.isInstalling {
			group.reclaimer.reclaimSpace(group.database, group.applyTime)
		}
	}
	h.relocator.relocateEntries()
}

// truncateLog releases the entries that are old, flushed, and not needed by a lagging follower.
func (g *Group) truncateLog() {
	if g.isStopped || g.isInstalling || g.host.relocator.isActive {
		return
	}
	log, maxBytes := g.host.log, g.host.getMaxLogBytes()
	index := log.GetRetentionIndex(g.ID, maxBytes)
	if index > g.flushedIndex && g.applied.Index > g.flushedIndex && !g.isFlushing {
		g.flushThrough(min(index, g.applied.Index))
	}
	if g.isRaftLeader && !g.host.IsNearFull() {
		usualIndex := index
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			index = min(index, g.findRetentionIndex(domain.ReplicaID(id), progress.Match, usualIndex))
		})
	}
	log.Truncate(g.ID, min(index, g.flushedIndex))
}

// flushThrough raises flushedIndex to at least index, which is applied. A busy database has usually
// flushed that entry by itself, and each additional flush adds compaction work.
func (g *Group) flushThrough(index uint64) {
	d := g.database
	var durable appliedState
	g.isFlushing = true
	g.RunInBackground(func() error {
		data, err := engine.ReadValue(d.db.GetDurableState(), appliedKey)
		if err != nil {
			return err
		}
		if err := codec.Decode(data, &durable); err != nil || durable.Index >= index {
			return err
		}
		return d.db.Flush()
	}, func(err error) {
		g.isFlushing = false
		if err == nil && g.database == d {
			g.flushedIndex = max(index, min(durable.Index, g.applied.Index))
		}
	})
}

// flushBeforeStop does most of the work of Close while the replicas still follow their logs. They then have
// less to fetch after the restart. Each pass flushes what was applied during the previous one.
func (h *Host) flushBeforeStop(task *eventloop.Task) {
	const timeout, shortPassDuration = 10 * time.Second, 300 * time.Millisecond
	deadline := h.loop.GetTime() + timeout
	for duration := shortPassDuration; duration >= shortPassDuration && h.loop.GetTime() < deadline; {
		startTime := h.loop.GetTime()
		for _, group := range h.listActiveGroups() {
			if !group.isStopped && !group.isInstalling && !group.isFlushing && group.applied.Index > group.flushedIndex {
				group.flushThrough(group.applied.Index)
			}
		}
		for h.loop.GetTime() < deadline && slices.ContainsFunc(h.listActiveGroups(), func(group *Group) bool { return group.isFlushing }) {
			task.Sleep(5 * time.Millisecond)
		}
		duration = h.loop.GetTime() - startTime
	}
}

// findRetentionIndex returns the index above which the leader keeps its log for the follower id.
// usualIndex is where the log would start if no follower lagged.
func (g *Group) findRetentionIndex(id domain.ReplicaID, matchIndex, usualIndex uint64) uint64 {
	h, follower := g.host, g.getPeer(id)
	needed, keepBytes := matchIndex, h.getMaxLogBytes()*laggingLogFactor
	if matchIndex >= max(follower.snapshotIndex, usualIndex) {
		follower.snapshotIndex = 0
	}
	if follower.snapshotIndex != 0 && g.loop.GetTime()-follower.contactTime < transferTimeout {
		// Without the entries written during its snapshot, the follower would need the next one at
		// once, for as long as the load lasts. They may take a quarter of the free space.
		freeBytes := int64(h.usage.AvailBytes)
		if h.usage.TotalBytes == 0 {
			freeBytes = maxLowSpaceBytes
		}
		needed, keepBytes = max(needed, follower.snapshotIndex), max(keepBytes, (freeBytes+h.log.GetSize())/4)
	} else if t := g.sender.findTransfer(id); t != nil {
		needed = max(needed, t.index)
	}
	return max(needed, h.log.GetRetentionIndex(g.ID, keepBytes))
}

// repairLog keeps the log writing until it has retired its damaged segments. truncateLog meanwhile
// flushes the databases that depend on them.
func (h *Host) repairLog() {
	if damage := h.log.TakeDamage(); damage != nil {
		h.loop.Logger.Error("a segment of the log is damaged; it will be retired", "error", damage)
		h.alarms.raiseAlarm(0, cluster.AlarmDamagedLog, damage.Error())
	}
	if h.log.HasDamagedSegment() {
		h.writer.advanceSequence()
	} else {
		h.alarms.resolveAlarms(0, cluster.AlarmDamagedLog)
	}
}
