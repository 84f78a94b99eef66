package tuning

import "math/rand/v2"

// Replication bounds the log entries that all Raft groups of a node hold together. One batch may exceed each limit.
type Replication struct {
	// LeaderBytes is the size of the leaders' unapplied writes at which they refuse large values. At twice that, they refuse all.
	LeaderBytes int
	// CatchUpBytes bounds what the leaders have read from the log for one lagging node, until it acknowledges that.
	CatchUpBytes int
	// CatchUpQueueBytes bounds the part of that which other traffic may have to queue behind.
	CatchUpQueueBytes int
	// UnwrittenBytes is the backlog of the log writer at which followers accept no entries.
	UnwrittenBytes int
	// ApplyBytes bounds the batches being applied, except those of at most SmallBatchBytes. BatchBytes bounds each.
	ApplyBytes, BatchBytes, SmallBatchBytes int
}

func drawReplication(random *rand.Rand) Replication {
	return drawValue(random,
		Replication{LeaderBytes: 48 << 20, CatchUpBytes: 8 << 20, CatchUpQueueBytes: 512 << 10, UnwrittenBytes: 48 << 20, ApplyBytes: 16 << 20, BatchBytes: 2 << 20, SmallBatchBytes: 64 << 10},
		Replication{LeaderBytes: 2 << 10, CatchUpBytes: 2 << 10, CatchUpQueueBytes: 1 << 10, UnwrittenBytes: 2 << 10, ApplyBytes: 1, BatchBytes: 1 << 10, SmallBatchBytes: 64})
}
