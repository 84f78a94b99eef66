package tuning

import "math/rand/v2"

// Watches holds the thresholds by which the watches of a stream share its client.
type Watches struct {
	// StreamWindowBytes bounds the unread responses of a stream.
	StreamWindowBytes int64
	// TurnBytes bounds a response while watchers wait for the window, except for its last revision.
	TurnBytes int64
}

func drawWatches(random *rand.Rand) Watches {
	return Watches{StreamWindowBytes: drawValue[int64](random, 8<<20, 512), TurnBytes: drawValue[int64](random, 64<<10, 1)}
}
