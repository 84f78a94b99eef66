package raftgroup

import (
	"context"
	"time"
)

// Pebble compacts only in response to writes, so a replica without writes would keep the space of
// deleted data forever. That includes a replica that refuses growth because its disk is near full.
const (
	// reclaimIdleTime is how long a replica with free space must have applied nothing.
	reclaimIdleTime = 3 * time.Second
	// nearFullReclaimInterval repeats the compaction without new garbage, since a view or a
	// restart may have kept the earlier garbage from it.
	nearFullReclaimInterval = time.Minute
	// The time between two compactions is a multiple of the first one's duration.
	idleReclaimDelayFactor     = 50
	lowSpaceReclaimDelayFactor = 20
	nearFullReclaimDelayFactor = 4
)

type reclaimState struct {
	hasGarbage bool
	// cancelReclaim is nil unless a compaction is running.
	cancelReclaim                   context.CancelFunc
	reclaimEndTime, reclaimDuration time.Duration
}

// ReportGarbage tells the group that an applied entry has deleted data from its database.
func (g *Group) ReportGarbage() { g.hasGarbage = true }

func (g *Group) shouldReclaimSpace() bool {
	now := g.loop.GetTime()
	delay := now - g.reclaimEndTime
	if g.host.IsNearFull() {
		return (g.hasGarbage || delay >= nearFullReclaimInterval) && delay >= nearFullReclaimDelayFactor*g.reclaimDuration
	}
	if g.host.IsLowOnSpace() {
		return g.hasGarbage && delay >= lowSpaceReclaimDelayFactor*g.reclaimDuration
	}
	return g.hasGarbage && now-g.applyTime >= reclaimIdleTime && delay >= idleReclaimDelayFactor*g.reclaimDuration
}

// reclaimSpace compacts the whole database if it has garbage that no write will remove soon.
func (g *Group) reclaimSpace() {
	if g.isStopped || g.isInstalling || g.cancelReclaim != nil || !g.shouldReclaimSpace() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	g.hasGarbage, g.cancelReclaim = false, cancel
	db, startTime := g.database.db, g.loop.GetTime()
	g.RunInBackground(func() error {
		// Every key starts with a table's byte, which is below 0xff.
		if err := db.Compact(ctx, []byte{0}, []byte{0xff}); ctx.Err() == nil {
			return err
		}
		return nil
	}, func(error) {
		cancel()
		g.cancelReclaim, g.reclaimEndTime, g.reclaimDuration = nil, g.loop.GetTime(), g.loop.GetTime()-startTime
	})
}
