package catalogstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestStandbyIsEitherCompletedOrReverted(t *testing.T) {
	newPosition := func(number int) cluster.ArchivePosition {
		return cluster.ArchivePosition{Sequence: uint64(number), Revision: domain.Revision(number)}
	}
	newStandby := func(stored int, isPromoting bool, revertRevision domain.Revision) cluster.Standby {
		return cluster.Standby{IngestID: 5, Stored: newPosition(stored), Limit: newPosition(4), IsPromoting: isPromoting, RevertRevision: revertRevision}
	}
	for name, steps := range map[string]struct{ first, second, expected cluster.Standby }{
		"the revert is first":   {newStandby(2, true, 100), newStandby(4, false, 0), newStandby(2, true, 100)},
		"the follower is first": {newStandby(4, false, 0), newStandby(2, true, 100), newStandby(4, true, 0)},
		"two reverts":           {newStandby(2, true, 100), newStandby(2, true, 200), newStandby(2, true, 100)},
		"no promotion":          {newStandby(2, false, 100), newStandby(3, false, 0), newStandby(3, false, 0)},
	} {
		state := newBackupTransaction()
		require.NoError(t, BeginIngest{ID: 5}.apply(state))
		for _, proposal := range []cluster.Standby{newStandby(2, false, 0), steps.first, steps.second} {
			require.NoError(t, AdvanceStandby{Standby: proposal}.apply(state))
		}
		require.Equal(t, steps.expected, *state.GetStandby(), name)
	}
}

func TestSkipOfAStandbyExcludesAllOtherChanges(t *testing.T) {
	state := newBackupTransaction()
	advanceStandby := func(stored, limit uint64, isSkipping bool) error {
		return AdvanceStandby{Standby: cluster.Standby{
			IngestID: 5, Stored: cluster.ArchivePosition{Sequence: stored}, Limit: cluster.ArchivePosition{Sequence: limit}, IsSkipping: isSkipping,
		}}.apply(state)
	}
	require.NoError(t, BeginIngest{ID: 5}.apply(state))
	require.NoError(t, advanceStandby(1, 2, false))
	require.ErrorIs(t, advanceStandby(1, 9, true), ErrConflict, "a segment is partly stored")
	require.NoError(t, advanceStandby(2, 2, false))
	require.ErrorIs(t, advanceStandby(1, 9, true), ErrConflict, "the differences are to another state")
	for range 2 {
		require.NoError(t, advanceStandby(2, 9, true))
	}
	require.ErrorIs(t, advanceStandby(2, 3, false), ErrConflict)
	require.ErrorIs(t, advanceStandby(2, 10, true), ErrConflict)
	require.NoError(t, advanceStandby(2, 2, false))
	require.True(t, state.GetStandby().IsSkipping)
	for range 2 {
		require.NoError(t, advanceStandby(9, 9, true))
	}
	require.False(t, state.GetStandby().IsSkipping)
	require.NoError(t, advanceStandby(9, 10, false))
}
