package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestRepeatedRestoresStayAboveEachOther(t *testing.T) {
	const ceiling, writesPerDay, revisionsPerWrite = 1 << 30, 200_000 * 86_400, 8
	start := revisionEpoch.AddDate(1, 0, 0)
	require.Greater(t, ComputeRevisionFloor(ceiling, start.AddDate(0, 0, 1)), ComputeRevisionFloor(ceiling, start)+writesPerDay*revisionsPerWrite)
	require.Equal(t, ceiling+RevisionJump, ComputeRevisionFloor(ceiling, time.Unix(0, 0)), "with a clock that was reset")
	require.Less(t, ComputeRevisionFloor(ceiling, revisionEpoch.AddDate(70, 0, 0)), MaxRevision/2)
}

func TestRestoresOfARecoveredClusterStayAboveEachOther(t *testing.T) {
	const revisionsPerHour = 200_000 * 3600 * 8
	backupTime := revisionEpoch.AddDate(1, 0, 0)
	ceiling := ComputeRevisionFloor(0, backupTime)
	first := ComputeRestoreFloor(ceiling, backupTime, backupTime.Add(time.Hour))
	require.Greater(t, ComputeRestoreFloor(ceiling, backupTime, backupTime.Add(2*time.Hour)), first+revisionsPerHour)
	require.Equal(t, ceiling+RevisionJump, ComputeRestoreFloor(ceiling, backupTime, time.Unix(0, 0)), "with a clock that was reset")
}

func TestRecoveriesOfARestoredClusterStayAboveEachOther(t *testing.T) {
	const revisionsPerHour = 200_000 * 3600 * 8
	restoreTime := revisionEpoch.AddDate(1, 0, 0)
	older := ComputeRevisionFloor(0, restoreTime)
	first := ComputeRevisionFloor(older+revisionsPerHour, restoreTime.Add(time.Hour))
	require.GreaterOrEqual(t, first, older+revisionsPerHour+RevisionJump)
	require.Greater(t, ComputeRevisionFloor(older, restoreTime.Add(2*time.Hour)), first+revisionsPerHour)
}

func TestRestoresOfDifferentBackupsStayAboveEachOther(t *testing.T) {
	restoreTime := revisionEpoch.AddDate(1, 0, 0)
	ceiling, now := ComputeRevisionFloor(0, restoreTime)+CeilingStep, restoreTime.Add(24*time.Hour)
	first := ComputeRestoreFloor(ceiling, restoreTime.Add(time.Hour), now)
	require.Greater(t, ComputeRestoreFloor(ceiling, restoreTime.Add(12*time.Hour), now.Add(time.Hour)), first)
}

func TestRevisionOfAnotherRestoreCountsAsReplaced(t *testing.T) {
	state := State{Sequencer: Sequencer{Ceiling: 2 * RevisionJump}}
	require.False(t, state.IsReplacedRevision(keyspace.Span{}, 3*RevisionJump))
	state.HistoryFloor = RevisionJump
	require.True(t, state.IsReplacedRevision(keyspace.Span{}, 3*RevisionJump))
	require.False(t, state.IsReplacedRevision(keyspace.Span{}, 2*RevisionJump+1))
	require.False(t, state.IsReplacedRevision(keyspace.Span{}, 2*RevisionJump+100*CeilingStep), "the state has missed 100 restarts")
}

// Without --min-revision or a common machine, nothing tells the second of two restores or recoveries how many jumps the first has made.
func TestKnownIssueOldDataContinuesBelowALaterRestore(t *testing.T) {
	expectLowerFloor := func(first, second domain.Revision) {
		var violation error
		if second <= first {
			violation = fmt.Errorf("the second floor is lower: %d after %d", second, first)
		}
		knownissue.ExpectFailure(t, violation, "the second floor is lower")
	}
	restoreTime := revisionEpoch.AddDate(1, 0, 0)
	restored := ComputeRevisionFloor(0, restoreTime)
	recovered := ComputeRevisionFloor(restored, restoreTime.AddDate(0, 0, 6))
	expectLowerFloor(recovered, ComputeRestoreFloor(0, restoreTime, restoreTime.AddDate(0, 0, 7)))
	expectLowerFloor(recovered, ComputeRevisionFloor(restored, restoreTime.AddDate(0, 0, 7)))
}

func TestExtrapolationFromAResetClockStartsAtTheEpoch(t *testing.T) {
	now := revisionEpoch.AddDate(1, 0, 0)
	require.Equal(t, ExtrapolateRevision(7, revisionEpoch, now), ExtrapolateRevision(7, time.Unix(0, 0), now))
}

// A restore cannot tell whether one of v0.4.0, which keeps no record, has preceded it or will follow it.
func TestKnownIssueRestoreContinuesBelowARecentOneOfThePreviousRelease(t *testing.T) {
	computePreviousFloor := func(now time.Time) domain.Revision { return estimateConsumption(revisionEpoch, now) }
	now := revisionEpoch.AddDate(1, 0, 0)
	floor := ComputeRestoreFloor(CeilingStep, now.Add(-time.Hour), now)
	require.Less(t, floor, computePreviousFloor(now.Add(time.Minute)), "a margin would lower the revisions of a return to v0.4.0")
	var violation error
	if issued := computePreviousFloor(now.Add(-time.Minute)) + 3*CeilingStep; floor <= issued {
		violation = fmt.Errorf("the second floor is lower: %d after %d", floor, issued)
	}
	knownissue.ExpectFailure(t, violation, "the second floor is lower")
}
