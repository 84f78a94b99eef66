package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// startClusterInFormat6 returns a cluster with one shard that never activates format version 7.
func startClusterInFormat6(t *testing.T, storageNodeCount int) *testCluster {
	c := newCluster(t, 1, storageNodeCount)
	c.InitialVersion, c.options.MaxVersion = codec.Version6, codec.Version6
	c.startAllNodes()
	require.Equal(t, codec.Version6, c.nodes[gatewayID].View.GetState().GetFormatVersion())
	return c
}

func TestKnownIssueDistantFollowersKeepAStalledLeaderInFormat6(t *testing.T) {
	knownissue.ExpectFailure(t, checkDistantLeaderReplacement(t, startClusterInFormat6(t, 3), 1100*time.Millisecond), "still leads")
}

func TestKnownIssueNewControllerSelectsSmallNodesInFormat6(t *testing.T) {
	knownissue.ExpectFailure(t, checkRecoveryAvoidsSmallNodes(t, startClusterInFormat6(t, 7), true), "lack the space")
}

// The client has been interrupted, and a paused gateway delivers its call before that has expired.
func TestKnownIssueInterruptedCallAppliesWithinItsLifetime(t *testing.T) {
	c := startCluster(t, 1, 3)
	sendCall := c.startCommand(testCommand{admin.MethodAddShard, admin.AddShardRequest{}})
	require.Len(t, c.GetStatus().Shards, 1)
	c.RunFor(25 * time.Second)
	sendCall()
	var violation error
	if shardCount := len(c.GetStatus().Shards); shardCount != 1 {
		violation = fmt.Errorf("the cluster has %d shards after the late call", shardCount)
	}
	knownissue.ExpectFailure(t, violation, "after the late call")
}
