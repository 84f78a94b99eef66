package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

func TestRestartsAreNoFailuresWhileStopsCannotBeAnnounced(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.InitialVersion, c.options.MaxVersion = 0, codec.Version3
	c.startAllNodes()
	for range 3 {
		c.stopNode(firstStorageID)
		c.RunFor(7 * time.Second)
		c.startNode(firstStorageID)
		c.RunFor(3 * time.Second)
	}
	for _, node := range c.getStatus().Nodes {
		require.Zero(t, node.FailureCount, "node %d", node.ID)
	}
}
