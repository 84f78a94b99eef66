package raftgroup_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestFollowersAcknowledgeNoAlteredEntry(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.AlterMessage = func(_ wire.Message, data []byte) {
		copy(data, bytes.ReplaceAll(data, []byte("original"), []byte("modified")))
	}
	index := c.proposeEntry(leader, []byte("original"))
	c.RunFor(time.Second)
	require.Less(t, leader.getGroup().GetAppliedIndex(), index)
	c.AlterMessage = nil
	for _, node := range c.nodes {
		c.waitUntilApplied(node, index)
	}
	for _, follower := range followers {
		require.Equal(t, leader.readState(t), follower.readState(t))
	}
}
