package raftgroup

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// compactionTracker makes the compactions on a small disk end between two events. They run in real time, so on a
// busy machine one would otherwise hold its space for any number of simulated seconds.
type compactionTracker struct {
	// hasNewFiles is true after a flush or a compaction, either of which may start a compaction.
	hasNewFiles atomic.Bool
	// hasFilledDisk is true if the outputs of a compaction did not fit beside its inputs.
	hasFilledDisk atomic.Bool
}

func (n *testNode) trackCompactions(options *engine.Options) *engine.Options {
	options.AddEventListener(pebble.EventListener{
		FlushEnd: func(pebble.FlushInfo) { n.compactions.hasNewFiles.Store(true) },
		CompactionEnd: func(info pebble.CompactionInfo) {
			n.compactions.hasNewFiles.Store(true)
			if getDiskUsage := n.getDiskUsage.Load(); getDiskUsage != nil && info.Err == nil {
				if usage, err := (*getDiskUsage)(); err == nil && usage.AvailBytes == 0 {
					n.compactions.hasFilledDisk.Store(true)
				}
			}
		},
	})
	return options
}

// waitForCompactions also waits for the deletion of their inputs.
func (n *testNode) waitForCompactions() {
	for n.compactions.hasNewFiles.Swap(false) && !n.IsDown() && n.getGroup() != nil {
		db := n.getGroup().database.db.GetPebble()
		for db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(100 * time.Microsecond)
		}
		db.TestOnlyWaitForCleaning()
	}
}

// RunUntil is that of world.World, but waits for the compactions on small disks after each event.
func (c *testCluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	return c.World.RunUntil(timeout, func() bool {
		for _, node := range c.nodes {
			if node.getDiskUsage.Load() != nil {
				node.waitForCompactions()
			}
		}
		return condition()
	})
}

// RunFor is RunUntil without a condition.
func (c *testCluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}
