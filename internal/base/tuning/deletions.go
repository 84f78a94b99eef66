package tuning

import "math/rand/v2"

// Deletions holds the thresholds of range deletions.
type Deletions struct {
	// A deletion of at most MaxShortKeyCount keys need not wait for the end of a long one on other shards.
	MaxShortKeyCount int64
}

func drawDeletions(random *rand.Rand) Deletions {
	return Deletions{MaxShortKeyCount: drawValue[int64](random, 2048, 0, 2)}
}
