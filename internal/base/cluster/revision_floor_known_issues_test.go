package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func checkSuccessorFloor(floor, servedRevision domain.Revision) error {
	if floor <= servedRevision {
		return fmt.Errorf("the successor continues at revision %d, but clients hold revision %d", floor, servedRevision)
	}
	return nil
}

// This release restores a backup, and then v0.5.0 restores the same file.
func TestKnownIssueRestoreByAnEarlierReleaseLowersRevisions(t *testing.T) {
	servedRevision, err := SelectFloor(FloorEvidence{DataRevision: 1000}, testTime)
	require.NoError(t, err)
	// v0.5.0 counts 2 revisions per microsecond, and adds at most 2^41.
	earlierFloor := domain.Revision(2*testTime.Add(time.Hour).Sub(revisionEpoch).Microseconds()) + 1<<41
	knownissue.ExpectFailure(t, checkSuccessorFloor(earlierFloor, servedRevision), "clients hold revision")
}

// Two restores of one backup have no input in common but the backup.
func TestKnownIssueRestoreAfterOneWithAFastClockLowersRevisions(t *testing.T) {
	selectFloor := func(now time.Time) domain.Revision {
		floor, err := SelectFloor(FloorEvidence{DataRevision: 1000, Readings: []ClockReading{{Time: now, MaxAge: time.Second}}}, now)
		require.NoError(t, err)
		return floor
	}
	// All machines of the first restore are an hour ahead, and the second one starts a minute later.
	knownissue.ExpectFailure(t, checkSuccessorFloor(selectFloor(testTime.Add(time.Minute)), selectFloor(testTime.Add(time.Hour))), "clients hold revision")
}
