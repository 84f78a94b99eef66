package catalogstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func newBackupTransaction() *transaction {
	t := &transaction{State: cluster.State{FormatVersion: codec.Version6, Shards: []cluster.Shard{{ID: 0}, {ID: 1}}}}
	t.Sequencer.Ceiling = 1000
	return t
}

func TestBackupHoldsHistoryWithinItsLimits(t *testing.T) {
	for _, maxHistoryAge := range []time.Duration{0, 2 * time.Hour} {
		state := newBackupTransaction()
		state.Settings.MaxHistoryAge = maxHistoryAge
		requireCompaction := func(expected domain.Revision, command Command) {
			t.Helper()
			require.NoError(t, command.apply(state))
			require.Equal(t, expected, state.CompactRevision)
		}
		requireCompaction(0, ReportContinuousBackup{Backup: cluster.ContinuousBackup{ArchiveID: 1, HeldRevision: 10}})
		requireCompaction(0, ReportContinuousBackup{Backup: cluster.ContinuousBackup{ArchiveID: 2, HeldRevision: 30}})
		requireCompaction(10, RequestCompaction{Revision: 500})
		requireCompaction(30, ReportContinuousBackup{Backup: cluster.ContinuousBackup{ArchiveID: 1, HeldRevision: 90}})
		requireCompaction(30, RecordSample{Sample{time.Minute, 50}})
		requireCompaction(50, RecordSample{Sample{time.Minute + 2*time.Hour, 600}})

		requireCompaction(50, CompactShards{ForceCompaction: ForceCompaction{IsRequestedOnly: true}, Shards: []domain.ShardID{1}})
		require.EqualValues(t, 500, state.GetShardCompactRevision(1), "a disk under pressure ignores the holds")
		require.NoError(t, RemoveContinuousBackup{ArchiveID: 2}.apply(state))
		requireCompaction(90, RecordSample{Sample{3 * time.Hour, 700}})
	}
}

func TestStandbyLimitIsFinalOnceAPromotionHasBegun(t *testing.T) {
	state := newBackupTransaction()
	advanceStandby := func(stored, limit uint64, isPromoting bool) error {
		return AdvanceStandby{Standby: cluster.Standby{
			IngestID: 5, ArchiveID: 1, Stored: cluster.ArchivePosition{Sequence: stored}, Limit: cluster.ArchivePosition{Sequence: limit}, IsPromoting: isPromoting,
		}}.apply(state)
	}
	requirePositions := func(stored, limit uint64) {
		t.Helper()
		require.Equal(t, []uint64{stored, limit}, []uint64{state.GetStandby().Stored.Sequence, state.GetStandby().Limit.Sequence})
	}
	require.ErrorIs(t, advanceStandby(1, 1, false), ErrConflict)
	require.NoError(t, BeginIngest{ID: 5}.apply(state))
	require.NoError(t, advanceStandby(2, 4, false))
	require.NoError(t, advanceStandby(1, 1, true))
	requirePositions(2, 4)
	require.NoError(t, advanceStandby(4, 6, false))
	requirePositions(4, 4)
	require.True(t, state.GetStandby().IsPromoting)
	require.NoError(t, BeginIngest{ID: 6, Replaces: 5}.apply(state))
	require.Nil(t, state.GetStandby())
	require.ErrorIs(t, advanceStandby(4, 4, false), ErrConflict)
}

func TestBackupLagGrowsUntilAReportHasARestorableRevision(t *testing.T) {
	state := newBackupTransaction()
	for _, step := range []struct {
		report      cluster.ContinuousBackup
		expectedLag time.Duration
	}{
		{cluster.ContinuousBackup{ReportUnixTime: 100, RestorableRevision: 5, Lag: time.Second}, time.Second},
		{cluster.ContinuousBackup{ReportUnixTime: 160}, 61 * time.Second},
		{cluster.ContinuousBackup{ReportUnixTime: 170, RestorableRevision: 9, Lag: 2 * time.Second}, 2 * time.Second},
	} {
		require.NoError(t, ReportContinuousBackup{Backup: step.report}.apply(state))
		require.Equal(t, step.expectedLag, state.ContinuousBackups[0].GetLag(time.Unix(step.report.ReportUnixTime+5, 0)))
	}
	require.Equal(t, 102*time.Second, state.ContinuousBackups[0].GetLag(time.Unix(270, 0)), "the command has stopped")
}
