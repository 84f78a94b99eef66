package catalogstate

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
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
	require.ErrorIs(t, advanceStandby(1, 2, true), ErrConflict, "that segment is partly stored")
	require.NoError(t, advanceStandby(2, 2, false))
	require.ErrorIs(t, advanceStandby(1, 9, true), ErrConflict, "the differences are to another state")
	for range 2 {
		require.NoError(t, advanceStandby(2, 9, true))
	}
	require.ErrorIs(t, advanceStandby(2, 3, false), ErrConflict)
	require.ErrorIs(t, advanceStandby(2, 8, true), ErrConflict)
	require.NoError(t, advanceStandby(2, 2, false))
	require.True(t, state.GetStandby().IsSkipping)
	for range 2 {
		require.NoError(t, advanceStandby(9, 9, true))
	}
	require.False(t, state.GetStandby().IsSkipping)
	require.NoError(t, advanceStandby(9, 10, false))
}

func TestSkipReplacesAnUnfinishedBatch(t *testing.T) {
	state := newBackupTransaction()
	advanceStandby := func(stored, limit int, proposal cluster.Standby) error {
		proposal.IngestID = 5
		proposal.Stored = cluster.ArchivePosition{Sequence: uint64(stored), Revision: domain.Revision(10 * stored)}
		proposal.Limit = cluster.ArchivePosition{Sequence: uint64(limit), Revision: cmp.Or(proposal.Limit.Revision, domain.Revision(10*limit))}
		return AdvanceStandby{Standby: proposal}.apply(state)
	}
	skip := cluster.Standby{IsSkipping: true}
	require.NoError(t, BeginIngest{ID: 5}.apply(state))
	require.NoError(t, advanceStandby(1, 2, cluster.Standby{}))
	require.ErrorIs(t, advanceStandby(1, 5, cluster.Standby{IsSkipping: true, Limit: cluster.ArchivePosition{Revision: 19}}), ErrConflict, "a revert would miss revision 20")
	for range 2 {
		require.NoError(t, advanceStandby(1, 5, skip))
		require.NoError(t, advanceStandby(1, 1, cluster.Standby{}))
		require.EqualValues(t, 20, state.GetStandby().SkipRevision)
	}
	require.ErrorIs(t, advanceStandby(2, 2, cluster.Standby{}), ErrConflict, "the replaced segment is fenced")
	require.ErrorIs(t, advanceStandby(1, 5, cluster.Standby{IsSkipping: true, Limit: cluster.ArchivePosition{Revision: 51}}), ErrConflict, "another state with that number")
	require.NoError(t, advanceStandby(1, 7, skip))
	require.EqualValues(t, 50, state.GetStandby().SkipRevision)
	require.ErrorIs(t, advanceStandby(5, 5, skip), ErrConflict, "the replaced skip is fenced")
	require.NoError(t, advanceStandby(1, 1, cluster.Standby{IsPromoting: true}))
	require.ErrorIs(t, advanceStandby(1, 9, skip), ErrConflict, "the limit is final")
	require.NoError(t, advanceStandby(7, 7, skip))
	require.Zero(t, state.GetStandby().SkipRevision)
}

func TestStandbyAcceptsNoPositionOfAnotherLog(t *testing.T) {
	state := newBackupTransaction()
	state.FormatVersion = codec.Version7
	raiseLimit := func(sequence uint64, revision domain.Revision) error {
		return AdvanceStandby{Standby: cluster.Standby{IngestID: 5, Limit: cluster.ArchivePosition{Sequence: sequence, Revision: revision}}}.apply(state)
	}
	require.NoError(t, BeginIngest{ID: 5}.apply(state))
	require.NoError(t, raiseLimit(2, 20))
	require.ErrorIs(t, raiseLimit(2, 19), ErrConflict)
	require.ErrorIs(t, raiseLimit(2, 21), ErrConflict)
	require.ErrorIs(t, raiseLimit(3, 19), ErrConflict)
	require.NoError(t, raiseLimit(3, 20))
}
