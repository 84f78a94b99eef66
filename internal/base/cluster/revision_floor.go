package cluster

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// RevisionJump exceeds what a cluster can have issued since its last known revision: it lasts
	// 45 days at 35,000 writes per second, each of which takes 8 revisions.
	RevisionJump domain.Revision = 1 << 40
	// revisionsPerMicrosecond is the consumption at 250,000 writes per second. The supported range
	// lasts 71 years from revisionEpoch.
	revisionsPerMicrosecond = 2
)

var revisionEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// ComputeRestoreFloor is ComputeRevisionFloor for a backup. It grows with the backup's age, since a cluster that
// was itself restored or recovered may be ahead of the clock, and two restores must not share their revisions.
func ComputeRestoreFloor(ceiling domain.Revision, backupTime, now time.Time) domain.Revision {
	return ComputeRevisionFloor(ceiling+estimateConsumption(backupTime, now), now)
}

// ComputeRevisionFloor returns the revision above which a cluster continues after a restore or the loss of its
// catalog: the clock's term plus the fewest multiples of RevisionJump that put it one such jump above lastKnown.
// So it grows with time, and stays above a cluster that continued earlier from the same data or from similar data.
func ComputeRevisionFloor(lastKnown domain.Revision, now time.Time) domain.Revision {
	if now.Before(revisionEpoch) {
		return lastKnown + RevisionJump
	}
	clockTerm := domain.Revision(now.Sub(revisionEpoch).Microseconds() * revisionsPerMicrosecond)
	shortfall := max(lastKnown+RevisionJump-clockTerm, 0)
	return clockTerm + (shortfall+RevisionJump-1)/RevisionJump*RevisionJump
}

// ExtrapolateRevision returns a revision above those of a cluster that has continued at floor since startTime.
func ExtrapolateRevision(floor domain.Revision, startTime, now time.Time) domain.Revision {
	return floor + cmp.Or(estimateConsumption(startTime, now), RevisionJump)
}

// estimateConsumption bounds the revisions issued from startTime to now. A startTime before revisionEpoch is from a clock that was reset.
func estimateConsumption(startTime, now time.Time) domain.Revision {
	age := max(min(now.Sub(startTime), now.Sub(revisionEpoch)), 0)
	return domain.Revision(age.Microseconds() * revisionsPerMicrosecond)
}

// CheckMinRevision leaves a cluster that starts at the operator's minRevision the range for later restores.
func CheckMinRevision(minRevision domain.Revision) error {
	if limit := MaxRevision / 4; minRevision > limit {
		return fmt.Errorf("--min-revision is %d, above the limit %d, so the cluster's backups might not be restorable", minRevision, limit)
	}
	return nil
}
