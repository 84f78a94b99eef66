package raftgroup_test

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// compactionTracker lets a node compact between two events. Pebble's own compactions run in real time, so on a
// busy machine one would hold its space for any number of simulated seconds, and no metric shows one that is about to start.
type compactionTracker struct {
	// threshold is the L0CompactionThreshold of the node's databases, or zero if finishBackgroundWork must not compact them.
	threshold  int
	hasFlushed atomic.Bool
	// hasFilledDisk is true if the outputs of a compaction did not fit beside its inputs.
	hasFilledDisk atomic.Bool
}

// trackCompactions replaces the automatic compactions of options, unless the test observes them with its own EventListener.
func (n *testNode) trackCompactions(options *engine.Options) *engine.Options {
	if !options.DisableAutomaticCompactions && options.EventListener == nil {
		n.compactions.threshold = cmp.Or(options.L0CompactionThreshold, pebble.DefaultOptions().L0CompactionThreshold)
		options.DisableAutomaticCompactions, options.DisableTableStats, options.L0StopWritesThreshold = true, true, math.MaxInt32
		options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	}
	options.AddEventListener(pebble.EventListener{
		FlushEnd: func(pebble.FlushInfo) { n.compactions.hasFlushed.Store(true) },
		CompactionEnd: func(info pebble.CompactionInfo) {
			if getDiskUsage := n.getDiskUsage.Load(); getDiskUsage != nil && info.Err == nil {
				if usage, err := (*getDiskUsage)(); err == nil && usage.AvailBytes == 0 {
					n.compactions.hasFilledDisk.Store(true)
				}
			}
		},
	})
	return options
}

// finishBackgroundWork waits for the flushes of full buffers, and compacts the database if level 0 has reached Pebble's threshold.
func (n *testNode) finishBackgroundWork() {
	if n.host == nil {
		return
	}
	n.getStore().GetWriteBuffers().WaitForFlushes()
	if !n.compactions.hasFlushed.Swap(false) || n.compactions.threshold == 0 || n.IsDown() || n.getGroup() == nil {
		return
	}
	if d := n.getGroup().GetDatabase(); !d.IsRetired() && 2*int(d.DB.GetPebble().Metrics().Levels[0].Sublevels) >= n.compactions.threshold {
		// DB.Compact would proceed in parts, which take less space than an automatic compaction. The flush enables
		// the scheduler of a database that has just been opened. The host receives any error as a background error.
		_ = errors.Join(d.DB.Flush(), d.DB.GetPebble().Compact(context.Background(), []byte{0}, []byte{0xff}, false))
		d.DB.GetPebble().TestOnlyWaitForCleaning()
		n.compactions.hasFlushed.Store(false)
	}
}

// flushWaitingMachine applies no entry during the flush of a full buffer, so the seed determines the contents of each table.
type flushWaitingMachine struct {
	testMachine
	buffers *engine.Pool
}

func (m flushWaitingMachine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	defer m.buffers.WaitForFlushes()
	return m.testMachine.Apply(batch, entry)
}

// RunUntil is that of world.World, but calls finishBackgroundWork after each event.
func (c *testCluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	return c.World.RunUntil(timeout, func() bool {
		for _, node := range c.nodes {
			node.finishBackgroundWork()
		}
		return condition()
	})
}

// RunFor is RunUntil without a condition.
func (c *testCluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}
