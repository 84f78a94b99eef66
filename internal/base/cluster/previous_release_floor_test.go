package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssueReturnToThePreviousReleaseLowersTheRevisionsOfARestoredCluster(t *testing.T) {
	backupTime := revisionEpoch.AddDate(1, 0, 0)
	ceiling := ComputeRevisionFloor(CeilingStep, backupTime.Add(-24*time.Hour)) + CeilingStep
	earlierFloor, now := ComputeRestoreFloor(ceiling, backupTime, backupTime), backupTime.Add(time.Hour)
	// This is ComputeRestoreFloor of v0.4.0, which neither rounds up nor reads the recorded floors.
	laterFloor := max(ceiling+estimateConsumption(backupTime, now)+RevisionJump, estimateConsumption(revisionEpoch, now))
	var violation error
	if laterFloor <= earlierFloor {
		violation = fmt.Errorf("the second floor is lower: %d after %d", laterFloor, earlierFloor)
	}
	knownissue.ExpectFailure(t, violation, "the second floor is lower")
}
