package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Dropped acknowledgements stand for a link whose round trip exceeds Raft's transfer timeout.
func TestRepeatedTakeoverRequestForcesTheHandover(t *testing.T) {
	for interval, isForced := range map[time.Duration]bool{200 * time.Millisecond: true, 3 * time.Second: true, time.Minute: false} {
		t.Run(interval.String(), func(t *testing.T) {
			c := startCluster(t, 3, Options{})
			leader, followers := c.waitForLeader(c.nodes)
			successor := followers[0]
			c.waitUntilApplied(successor, c.commitEntry(leader, []byte("acknowledged")))
			c.RunFor(time.Second)
			c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
				encoded, isRaft := message.(*raftMessage)
				return from != successor.id || !isRaft || raftpb.MessageType(encoded.Type) != raftpb.MsgAppResp
			}
			c.commitEntry(leader, []byte("unacknowledged"))

			successor.Run(successor.getGroup().requestLeadership)
			c.RunFor(interval)
			require.True(t, leader.isLeader(), "the first request waits for the acknowledgement")
			successor.Run(successor.getGroup().requestLeadership)
			require.Equal(t, isForced, c.RunUntil(2*time.Second, successor.isLeader))
		})
	}
}
