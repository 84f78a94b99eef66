package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

// Dropped acknowledgements stand for a link whose round trip exceeds Raft's transfer timeout.
func TestTransferDoesNotWaitLongForAnAcknowledgement(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	successor := followers[0]
	c.waitUntilApplied(successor, c.commitEntry(leader, []byte("acknowledged")))
	c.RunFor(time.Second)
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		return from != successor.id || !hasRaftType(message, raftpb.MsgAppResp)
	}
	index := c.commitEntry(leader, []byte("unacknowledged"))

	leader.Run(func() { leader.getGroup().TransferLeadership(successor.id) })
	c.RunFor(raftgroup.TransferAcknowledgementTimeout / 2)
	require.True(t, leader.isLeader(), "the transfer first waits for the acknowledgement")
	require.True(t, c.RunUntil(raftgroup.TransferAcknowledgementTimeout, successor.isLeader))
	c.requireEntryOnNodes(c.nodes, index, "unacknowledged")
}
