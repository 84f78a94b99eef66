package tuning

import "math/rand/v2"

// Sequencer holds the thresholds of the sequencer's clients and members.
type Sequencer struct {
	// MinRelayClientCount is the number of nodes that may lead shards from which relays are used.
	MinRelayClientCount int
	// BoundSetCount sizes a member's table of bounds, at four keys and 56 bytes a set.
	BoundSetCount int
}

func drawSequencer(random *rand.Rand) Sequencer {
	// The shard count of a simulation, with the catalog, varies between 3 and 4.
	return Sequencer{MinRelayClientCount: drawValue(random, 64, 1, 4), BoundSetCount: drawValue(random, 1<<17, 1, 64)}
}
