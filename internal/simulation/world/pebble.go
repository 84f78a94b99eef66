package world

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// MemTableBytes is far above what a run writes, so a database never flushes by itself.
const MemTableBytes = 64 << 20

// DisableBackgroundWork makes a database's files depend only on the seed. The scrub reads them.
func DisableBackgroundWork(options *pebble.Options) {
	options.DisableAutomaticCompactions, options.DisableTableStats, options.L0StopWritesThreshold = true, true, math.MaxInt32
	options.MemTableSize = MemTableBytes
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
}
