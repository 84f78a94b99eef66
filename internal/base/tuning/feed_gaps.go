package tuning

import "math/rand/v2"

// FeedGaps holds the threshold by which a gateway decides whether a feed or each of its sources reads a gap.
type FeedGaps struct {
	// SourcesPerRead is the number of sources whose own reads take as long as one read of the feed: those of one round trip.
	SourcesPerRead int
}

func drawFeedGaps(random *rand.Rand) FeedGaps {
	return FeedGaps{SourcesPerRead: drawValue(random, 192, 1, 2)}
}
