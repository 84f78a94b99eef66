package catalogstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestSetIndex(t *testing.T) {
	state := &cluster.State{Version: 1, FormatVersion: codec.Version6, KeyPrefix: "/registry"}
	setIndex := func(index domain.Index, isRemoved bool) (err error) {
		state, _, err = ApplyCommand(state, SetIndex{Index: index, IsRemoved: isRemoved})
		return err
	}
	defaults, added := state.ListIndexes(), domain.Index{Prefix: "/registry/pods/", IsLabel: true, Name: "app"}
	require.Equal(t, state.ListDefaultIndexes(), defaults)

	for range 2 {
		require.NoError(t, setIndex(added, false))
		require.NoError(t, setIndex(defaults[0], true))
		require.Equal(t, []domain.Index{defaults[1], added}, state.ListIndexes())
		require.Equal(t, uint64(3), state.Version, "a repeated command changes nothing")
	}
	require.NoError(t, setIndex(added, true))
	require.NoError(t, setIndex(defaults[0], false))
	require.Zero(t, state.Indexes)

	require.ErrorIs(t, setIndex(domain.Index{Prefix: "/registry/pods/a/", Name: "a"}, false), ErrInvalid)
	require.ErrorIs(t, setIndex(domain.Index{Name: "a"}, false), ErrInvalid)
	for number := len(defaults); number < maxIndexCount; number++ {
		prefix := fmt.Sprintf("/registry/type%d/", (number-len(defaults))/maxTypeIndexCount)
		require.NoError(t, setIndex(domain.Index{Prefix: prefix, IsLabel: true, Name: fmt.Sprint(number)}, false))
		if number == len(defaults)+maxTypeIndexCount {
			require.ErrorContains(t, setIndex(domain.Index{Prefix: "/registry/type0/", Name: "a"}, false), "maximum of 8 indexes")
		}
	}
	require.ErrorContains(t, setIndex(added, false), "maximum of 64 indexes")
}
