package tuning

import "math/rand/v2"

// ShardClient holds the thresholds of the client that sends point requests to shards.
type ShardClient struct {
	// A window of at least MinWindow bounds the operations of one shard that a client sends and retries
	// at once. Without it, retries grow with the backlog until refusing them takes all of the leader's
	// time, and the overload outlasts its cause. See journal/scale-overload.md.
	MinWindow int
}

func drawShardClient(random *rand.Rand) ShardClient {
	return ShardClient{MinWindow: drawValue(random, 1024, 4)}
}
