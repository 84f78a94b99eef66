package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestShardFinishesItsDeletionsInOrder(t *testing.T) {
	state := &cluster.State{Deletions: []cluster.Deletion{
		{ID: 5, Phase: cluster.DeletionCommitted, PendingShards: []domain.ShardID{1, 2}},
		{ID: 7, Phase: cluster.DeletionAborted, PendingShards: []domain.ShardID{2, 3}},
	}}
	require.Equal(t, []deletionStepKey{{5, 1}, {5, 2}, {7, 3}}, listDeletionSteps(state))
}
