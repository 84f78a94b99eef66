package tuning

import (
	"math/rand/v2"
	"time"
)

// Feeds holds the thresholds that distribute the change feeds of a shard over its replicas.
type Feeds struct {
	// A replica accepts optional feeds while its feeds carry fewer stored bytes per second than
	// OptionalRate, and ends one per tick above ShedRate. Gateways prefer the leader, and this spreads
	// the feeds of a heavily watched shard over all its replicas.
	OptionalRate, ShedRate float64
	// Followers refuse feeds while they catch up, which leaves all feeds on the leader after an outage.
	// A leader therefore also ends feeds that are not optional, once they are MinShedAge old. That
	// bounds the interruptions of a gateway that can use no other replica.
	MinShedAge time.Duration
	// A connection with CongestedBytes unsent is slower than its messages. A busy feed then leaves it, because it
	// would delay the replies that only this node can send.
	CongestedBytes int
}

func drawFeeds(random *rand.Rand) Feeds {
	rate := drawValue[float64](random, 32<<20, 1<<10)
	return Feeds{
		OptionalRate: rate, ShedRate: rate * 3 / 2, MinShedAge: drawValue(random, 10*time.Second, 500*time.Millisecond),
		CongestedBytes: drawValue(random, 256<<10, 0),
	}
}
