package standby

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestFollowerGivesUpItsDataOnlyIfNoSkipCanSucceed(t *testing.T) {
	for err, expected := range map[error]bool{
		admin.ErrUnavailable:                            false,
		reusedSequenceError{maxAwaitedSegmentCount}:     false,
		reusedSequenceError{maxAwaitedSegmentCount + 1}: true,
		errRolledBack: true,
		errors.New("shard 1 is nearly full; add disk space and repeat the command, or add shards, run it with --abort, and then repeat it"): true,
	} {
		require.Equal(t, expected, isSkipImpossible(fmt.Errorf("skip: %w", err)), err)
	}
}
