package raftgroup

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	maintenanceInterval = time.Second
	// A log write or an apply that takes stallTimeout halts the node.
	stallTimeout = time.Minute
	// pauseThreshold is the gap between two maintenance runs that shows a pause of the process.
	pauseThreshold = 10 * maintenanceInterval
)

func (h *Host) runMaintenance() {
	// A pause of the process also ages the work in flight, which is no evidence against the disk.
	now := h.loop.GetTime()
	if now-h.maintenanceTime > pauseThreshold {
		h.resumeTime = now
	}
	h.maintenanceTime = now
	canDetectStall := now-h.resumeTime > stallTimeout
	if canDetectStall && h.store.getWriteAge() > stallTimeout {
		h.loop.Halt(fmt.Errorf("disk of %q stalled: a log write has taken over %v", h.options.Directory, stallTimeout))
	}
	if !h.isVerified {
		return
	}
	h.repairLog()
	h.fetcher.space.expireShortages()
	for _, group := range h.groups {
		if canDetectStall && group.applier.isApplying && now-group.applier.applyTime > stallTimeout {
			h.loop.Halt(fmt.Errorf("disk of %q stalled: an apply of shard %d has taken over %v", h.options.Directory, group.Shard, stallTimeout))
		}
		group.appender.storeCommitIndex()
		if group.isStopped || group.receiver.isInstalling {
			continue
		}
		if !h.relocator.isActive {
			group.truncator.truncateLog()
		}
		group.reclaimer.reclaimSpace(group.database, group.applier.applyTime)
	}
	h.relocator.relocateEntries()
}

// flushBeforeStop does most of the work of Close while the replicas still follow their logs. They then have
// less to fetch after the restart. Each pass flushes what was applied during the previous one.
func (h *Host) flushBeforeStop(task *eventloop.Task) {
	const timeout, shortPassDuration = 10 * time.Second, 300 * time.Millisecond
	deadline := h.loop.GetTime() + timeout
	for duration := shortPassDuration; duration >= shortPassDuration && h.loop.GetTime() < deadline; {
		startTime := h.loop.GetTime()
		for _, group := range h.listActiveGroups() {
			if !group.isStopped && !group.receiver.isInstalling && !group.truncator.isFlushing && group.applied.Index > group.truncator.flushedIndex {
				group.truncator.flushThrough(group.applied.Index)
			}
		}
		for h.loop.GetTime() < deadline && slices.ContainsFunc(h.listActiveGroups(), func(group *Group) bool { return group.truncator.isFlushing }) {
			task.Sleep(5 * time.Millisecond)
		}
		duration = h.loop.GetTime() - startTime
	}
}

// repairLog keeps the log writing until it has retired its damaged segments. truncateLog meanwhile
// flushes the databases that depend on them.
func (h *Host) repairLog() {
	if damage := h.store.getLog().TakeDamage(); damage != nil {
		h.loop.Logger.Error("a segment of the log is damaged; it will be retired", "error", damage)
		h.store.alarms.raiseAlarm(0, cluster.AlarmDamagedLog, damage.Error())
	}
	if h.store.getLog().HasDamagedSegment() {
		h.store.advanceSequence()
	} else {
		h.store.alarms.resolveAlarms(0, cluster.AlarmDamagedLog)
	}
}
