package health

import (
	"math"
	"slices"
	"time"
)

// scoreHistory holds one score for each tick of the last jitterDelay, oldest first.
type scoreHistory []score

func (h *scoreHistory) addScore(current score) {
	*h = append((*h)[max(len(*h)+1-int(jitterDelay/tickInterval), 0):], current)
}

// getLastingScore returns the highest score that has lasted for the last delay, apart from gaps of up to attributionDelay.
// A failure therefore does not inherit the age of an earlier one that continues.
func (h scoreHistory) getLastingScore(delay time.Duration) score {
	start, gapLength := len(h)-int(delay/tickInterval), int(attributionDelay/tickInterval)
	if start < 0 {
		return 0
	}
	lasting := score(math.MaxInt64)
	for index := start; index < len(h); index++ {
		lasting = min(lasting, slices.Max(h[max(index-gapLength, 0):index+1]))
	}
	return lasting
}
