package raftstore

import (
	"context"
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Pebble compacts only in response to writes, so a replica without writes would keep the space of
// deleted data forever. That includes a replica that refuses growth because its disk is near full.
const (
	// reclaimIdleTime is how long a replica with free space must have applied nothing.
	reclaimIdleTime = 3 * time.Second
	// nearFullReclaimInterval repeats the compaction without new garbage, since a view or a
	// restart may have kept the earlier garbage from it.
	nearFullReclaimInterval = time.Minute
	noSpaceReclaimDelay     = 10 * time.Second
	// The time between two compactions is a multiple of the first one's duration.
	idleReclaimDelayFactor     = 50
	lowSpaceReclaimDelayFactor = 20
	nearFullReclaimDelayFactor = 4
)

// Reclaimer compacts the database of one group.
type Reclaimer struct {
	loop       *eventloop.Loop
	store      *Store
	hasGarbage bool
	// cancelReclaim is nil unless a compaction is running.
	cancelReclaim                   context.CancelFunc
	reclaimEndTime, reclaimDuration time.Duration
	// retryTime delays the next compaction after one that did not fit on the disk.
	retryTime time.Duration
}

func (r *Reclaimer) shouldReclaimSpace(applyTime time.Duration) bool {
	now := r.loop.GetTime()
	delay := now - r.reclaimEndTime
	if r.store.Space.GetUsage().IsNearFull() {
		return (r.hasGarbage || delay >= nearFullReclaimInterval) && delay >= nearFullReclaimDelayFactor*r.reclaimDuration
	}
	if r.store.Space.GetUsage().IsLowOnSpace() {
		return r.hasGarbage && delay >= lowSpaceReclaimDelayFactor*r.reclaimDuration
	}
	return r.hasGarbage && now-applyTime >= reclaimIdleTime && delay >= idleReclaimDelayFactor*r.reclaimDuration
}

// ReclaimSpace compacts the whole database if it has garbage that no write will remove soon.
func (r *Reclaimer) ReclaimSpace(d *Database, applyTime time.Duration) {
	if r.cancelReclaim != nil || r.loop.GetTime() < r.retryTime || !r.shouldReclaimSpace(applyTime) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.hasGarbage, r.cancelReclaim = false, cancel
	db, startTime, lacksSpace := d.DB, r.loop.GetTime(), false
	r.store.UseDatabase(d, func() error {
		// Every key starts with a table's byte, which is below 0xff.
		err := db.Compact(ctx, []byte{0}, []byte{0xff})
		if lacksSpace = errors.Is(err, engine.ErrNoSpace); lacksSpace || ctx.Err() != nil {
			return nil
		}
		return err
	}, func(error) {
		cancel()
		if lacksSpace {
			r.hasGarbage, r.retryTime = true, r.loop.GetTime()+noSpaceReclaimDelay
		}
		r.cancelReclaim, r.reclaimEndTime, r.reclaimDuration = nil, r.loop.GetTime(), r.loop.GetTime()-startTime
	})
}

// StopCompaction cancels the running compaction, if any.
func (r *Reclaimer) StopCompaction() {
	if r.cancelReclaim != nil {
		r.cancelReclaim()
	}
}

// NewReclaimer returns the reclaimer for the successive databases of one replica.
func (s *Store) NewReclaimer() *Reclaimer { return &Reclaimer{loop: s.loop, store: s} }

// ReportGarbage records that an applied entry has deleted data.
func (r *Reclaimer) ReportGarbage() { r.hasGarbage = true }
