package frontend

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// No attribute of a call separates the other user's read from those of the flood.
func TestKnownIssueFloodOfDistinctKeysRefusesOtherUsersOfItsQuota(t *testing.T) {
	knownissue.ExpectFailure(t, readBesideFlood(t, floodCallCount, 1), "too many requests")
}
