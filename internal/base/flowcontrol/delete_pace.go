package flowcontrol

import "time"

// A range deletion removes at most DeleteBatchKeyCount keys per minDeleteBatchInterval, 5,120 a second,
// because every watch of the range must decode each deleted object.
const (
	DeleteBatchKeyCount    = 128
	minDeleteBatchInterval = 25 * time.Millisecond
)

// GetDeleteBatchDelay returns the delay after a batch that took duration. A busy shard thus slows the deletion down.
func GetDeleteBatchDelay(duration time.Duration) time.Duration {
	return max(duration, minDeleteBatchInterval-duration)
}
