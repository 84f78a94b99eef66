// Package tuning holds the thresholds that the simulation varies, as one value that components read from
// eventloop.Loop.Tuning. All other timeouts and limits are constants beside their code.
//
// A threshold affects speed and memory, never a result. The simulation checks that by drawing other
// values, which also lets a few keys and nodes reach the code that production runs only at scale.
//
// Each section has a file with its type and one constructor. That lists, for each field, the
// production value and then the alternatives for the simulation.
//
// The package has no state. Each event loop has its own value, which does not change while its node runs.
package tuning

import "math/rand/v2"

// Values are the thresholds of one node. They are constant once its components exist.
type Values struct {
	Balancer    Balancer
	Feeds       Feeds
	Health      Health
	LargeValues LargeValues
	Lists       Lists
	Placement   Placement
	PointReads  PointReads
	Replication Replication
	Sequencer   Sequencer
	ShardClient ShardClient
	Tick        Tick
	Watches     Watches
	Deletions   Deletions
	FeedGaps    FeedGaps
}

// NewDefault returns the production values.
func NewDefault() Values { return DrawValues(nil) }

// DrawValues selects each threshold among its production value and its alternatives. If random is
// nil, it selects the production values.
func DrawValues(random *rand.Rand) Values {
	return Values{
		Balancer:    drawBalancer(random),
		Feeds:       drawFeeds(random),
		Health:      drawHealth(random),
		LargeValues: drawLargeValues(random),
		Lists:       drawLists(random),
		Placement:   drawPlacement(random),
		PointReads:  drawPointReads(random),
		Replication: drawReplication(random),
		Sequencer:   drawSequencer(random),
		ShardClient: drawShardClient(random),
		Tick:        drawTick(random),
		Watches:     drawWatches(random),
		Deletions:   drawDeletions(random),
		FeedGaps:    drawFeedGaps(random),
	}
}

func drawValue[T any](random *rand.Rand, production T, alternatives ...T) T {
	if random == nil {
		return production
	}
	return append(alternatives, production)[random.IntN(len(alternatives)+1)]
}
