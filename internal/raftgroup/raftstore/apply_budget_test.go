package raftstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

func TestResultsOfAllGroupsShareOneLimit(t *testing.T) {
	budget := &ApplyBudget{limits: &tuning.Replication{ApplyBytes: 100, SmallBatchBytes: 10}}
	first, second := &ResultMemory{budget: budget}, &ResultMemory{budget: budget}
	require.True(t, first.TryAddBytes(150))
	require.True(t, second.TryAddBytes(10))
	require.False(t, second.TryAddBytes(1))
	first.ReleaseBytes()
	require.True(t, second.TryAddBytes(150))
}

func TestApplyBudgetAdmitsSmallBatchesAndOthersInOrder(t *testing.T) {
	budget := ApplyBudget{limits: &tuning.Replication{ApplyBytes: 100, SmallBatchBytes: 10}}
	require.True(t, budget.TryAcquireBytes(500, nil))
	var admitted []int
	for number := range 2 {
		require.False(t, budget.TryAcquireBytes(100, func() {
			require.True(t, budget.TryAcquireBytes(100, nil))
			admitted = append(admitted, number)
		}))
	}
	require.True(t, budget.TryAcquireBytes(10, nil))
	budget.ReleaseBytes(500)
	require.Equal(t, []int{0}, admitted)
	budget.ReleaseBytes(100)
	require.Equal(t, []int{0, 1}, admitted)
}
