package shardclient

import (
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// Without wire.Header.CommitDelay, the client infers a stall from the absence of replies.
func TestKnownIssueStalledShardHoldsAllWritesInFormat6(t *testing.T) {
	for name, options := range map[string]stallOptions{
		"busy replies":             {isFormat6: true, isBacklogFull: true},
		"beside a read-only shard": {isFormat6: true, isHealthyShardReadOnly: true},
		"rare commits":             {isFormat6: true, commitDelay: 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, checkWaiterLimit(t, options), "wait for the stalled shard")
		})
	}
}
