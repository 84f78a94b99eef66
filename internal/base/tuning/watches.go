package tuning

import (
	"math/rand/v2"
	"time"
)

// Watches holds the thresholds by which the watches of a stream share its client, and replays share the shards.
type Watches struct {
	// StreamWindowBytes bounds the unread responses of a stream.
	StreamWindowBytes int64
	// TurnBytes bounds a response while watchers wait for the window, except for its last revision.
	TurnBytes int64
	// LongReplayBytes is the stored size of the events after which a replay may have to wait for earlier ones.
	LongReplayBytes int64
	// ReplayRestartPeriod is how long the first replay of a span gives way to those that start at older revisions.
	ReplayRestartPeriod time.Duration
	// MaxLoopParseBytes bounds the size of an event times the number of its attributes that the loop reads. A byte takes up to 11 ns.
	MaxLoopParseBytes int
	// MaxFeedBytes bounds the cost of a storage node's feeds, whatever its memory, since each also needs heartbeats.
	MaxFeedBytes int64
}

func drawWatches(random *rand.Rand) Watches {
	return Watches{
		StreamWindowBytes: drawValue[int64](random, 8<<20, 512), TurnBytes: drawValue[int64](random, 64<<10, 1),
		LongReplayBytes: drawValue[int64](random, 2<<20, 1), ReplayRestartPeriod: drawValue(random, 15*time.Second, 0),
		MaxLoopParseBytes: drawValue(random, 1<<20, 0), MaxFeedBytes: drawValue[int64](random, 64<<20, 8<<10),
	}
}
