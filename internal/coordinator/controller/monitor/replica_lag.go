package monitor

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// maxReplicaLag is the time within which a follower must apply what its leader has applied. It
	// bounds the stall if that follower must complete the quorum or take over.
	maxReplicaLag       = 300 * time.Millisecond
	appliedPollInterval = 50 * time.Millisecond
	// MaxFollowerRoundTrip is the longest round trip to a follower for which a probe allows.
	MaxFollowerRoundTrip = 1500 * time.Millisecond
)

// markLaggingReplicas sets IsCaughtUp of each active follower from what that has applied. The leader
// knows only the follower's log, of which gigabytes may be unapplied. roundTrip is that to the leader.
func (m *groupMonitor) markLaggingReplicas(task *eventloop.Task, shard domain.ShardID, group *wire.GroupReply, roundTrip time.Duration) {
	var followerRoundTrip time.Duration
	for _, replica := range group.Replicas {
		if path := m.Loop.GetPath(replica.ID.GetNode()); replica.IsActive && path.RoundTrip <= MaxFollowerRoundTrip {
			followerRoundTrip = max(followerRoundTrip, path.RoundTrip)
		}
	}
	fetchProgress := func(task *eventloop.Task, node domain.NodeID) *wire.AppliedReply {
		message, _ := task.Call(node, &wire.AppliedRequest{Target: wire.Target{Shard: shard}}, ProbeTimeout+max(roundTrip, followerRoundTrip))
		reply, _ := message.(*wire.AppliedReply)
		return reply
	}
	leader := fetchProgress(task, group.Leader)
	var current []domain.ReplicaID
	eventloop.RunInParallel(task, group.Replicas, ProbeTimeout+followerRoundTrip, func(task *eventloop.Task, replica wire.ReplicaStatus) {
		for deadline := m.Loop.GetTime() + maxReplicaLag; leader != nil && replica.IsActive && m.Loop.GetTime() <= deadline; task.Sleep(appliedPollInterval) {
			progress := leader
			if replica.ID != leader.Replica {
				progress = fetchProgress(task, replica.ID.GetNode())
			}
			if progress != nil && progress.Replica == replica.ID && progress.Index >= leader.Index {
				current = append(current, replica.ID)
				return
			}
		}
	})
	for index, replica := range group.Replicas {
		group.Replicas[index].IsCaughtUp = slices.Contains(current, replica.ID)
	}
}
