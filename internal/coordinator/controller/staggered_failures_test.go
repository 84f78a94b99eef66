package controller_test

import (
	"slices"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestReplicasReturnAfterCrashesInTwoZones(t *testing.T) {
	c := startClusterInZones(t, 6, "a", "b", "c", "a", "b", "c")
	for _, id := range []domain.NodeID{firstStorageID + 1, firstStorageID + 4} {
		c.stopNode(id)
		c.startNode(id)
		c.RunFor(deadNodeTimeout / 2)
	}
	c.stopUntilRepaired(firstStorageID)
	c.startNode(firstStorageID)
	c.waitUntil("the returned node has half of its zone's replicas", func() bool {
		return len(slices.DeleteFunc(slices.Clone(c.getState().ListDataShards()), func(shard cluster.Shard) bool { return !shard.HasReplicaOn(firstStorageID) })) == 3
	})
}
