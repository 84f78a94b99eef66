package tuning

import "math/rand/v2"

// LargeValues holds the thresholds that keep requests with large values from displacing the others.
type LargeValues struct {
	// MinBytes is the stored size above which a value is large.
	MinBytes int
	// BacklogBytes is the length at which a queue stops accepting large values: a client's writes to one
	// shard, a leader's waiting writes, the previous values of one log entry, and the replies to one node.
	BacklogBytes int
}

func drawLargeValues(random *rand.Rand) LargeValues {
	return drawValue(random, LargeValues{MinBytes: 32 << 10, BacklogBytes: 4 << 20}, LargeValues{MinBytes: 1, BacklogBytes: 16})
}
