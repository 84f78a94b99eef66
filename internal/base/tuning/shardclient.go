package tuning

import "math/rand/v2"

// ShardClient holds the thresholds of the client that sends point requests to shards.
type ShardClient struct {
	// A window bounds the operations of one shard that a client sends and retries at once. It is at least MinWindow
	// unless the shard's replies are delayed. Without it, retries grow with the backlog until refusing them takes all of the leader's
	// time, and the overload outlasts its cause. See journal/scale-overload.md.
	MinWindow int
}

func drawShardClient(random *rand.Rand) ShardClient {
	return ShardClient{MinWindow: drawValue(random, 1024, 4)}
}
