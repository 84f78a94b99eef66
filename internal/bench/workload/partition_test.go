package workload

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

func TestPartitionKeysFollowsLoadRatherThanSize(t *testing.T) {
	data, err := dataset.New(NewConfig(0.01).Dataset)
	require.NoError(t, err)
	boundaries, err := PartitionKeys(data, 50)
	require.NoError(t, err)
	require.Len(t, boundaries, 49)
	require.True(t, slices.IsSorted(boundaries))
	// Leases are 1% of the objects, but 30% of the writes and 10% of the reads.
	leaseBoundaries := slices.DeleteFunc(boundaries, func(key string) bool { return !strings.HasPrefix(key, "/registry/leases/") })
	require.InDelta(t, 10, len(leaseBoundaries), 1)

	_, err = PartitionKeys(data, 1)
	require.ErrorContains(t, err, "part count is 1")
}
