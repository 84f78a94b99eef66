package rafthost

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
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
	if canDetectStall && h.store.GetWriteAge() > stallTimeout {
		h.loop.Halt(fmt.Errorf("disk of %q stalled: a log write has taken over %v", h.options.Directory, stallTimeout))
	}
	if !h.isVerified() {
		return
	}
	h.repairLog()
	for _, group := range h.ListGroups() {
		if canDetectStall && group.GetApplyAge() > stallTimeout {
			h.loop.Halt(fmt.Errorf("disk of %q stalled: an apply of shard %d has taken over %v", h.options.Directory, group.Shard, stallTimeout))
		}
	}
	h.groups.RunMaintenance()
}

// repairLog keeps the log writing until it has retired its damaged segments. truncateLog meanwhile
// flushes the databases that depend on them.
func (h *Host) repairLog() {
	if damage := h.store.GetLog().TakeDamage(); damage != nil {
		h.loop.Logger.Error("a segment of the log is damaged; it will be retired", "error", damage)
		h.store.Alarms.RaiseAlarm(0, cluster.AlarmDamagedLog, damage.Error())
	}
	if h.store.GetLog().HasDamagedSegment() {
		h.store.AdvanceSequence()
	} else {
		h.store.Alarms.ResolveAlarms(0, cluster.AlarmDamagedLog)
	}
}
