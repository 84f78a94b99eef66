package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// electionProbe finds the bounds of a voteGuard among peers of release 0.3, which answer no position query.
//
// If all other members follow one leader, the replica has lost no vote or acknowledgement of a later term. The probe
// then has the leadership transferred. The next leader is elected without the replica, so it has every committed
// entry, and so does each log with an entry of its term.
type electionProbe struct {
	isRunning bool
	// commonTerm is zero until all other members have been found in it.
	commonTerm uint64
}

// probeElection takes a member that has refused a position query.
func (d *voteGuardDriver) probeElection(guard *voteGuard, member domain.ReplicaID) {
	probe, target := &guard.probe, wire.Target{Shard: d.core.Shard}
	if !guard.isWaiting() {
		return
	}
	d.loop.StartTask(func(task *eventloop.Task) {
		message, _ := task.Call(member.GetNode(), &wire.GroupRequest{Target: target}, positionQueryTimeout)
		group, isLeader := message.(*wire.GroupReply)
		switch {
		case !isLeader || !guard.isWaiting() || probe.isRunning:
		case probe.commonTerm != 0 && group.Term > probe.commonTerm:
			guard.term, guard.last, guard.hasBounds = max(guard.term, group.Term), wal.Position{Term: group.Term}, true
		default:
			probe.isRunning = true
			defer func() { probe.isRunning = false }()
			others := slices.DeleteFunc(slices.Clone(group.Replicas), func(r wire.ReplicaStatus) bool { return r.ID == d.core.ID || r.ID == member })
			index := slices.IndexFunc(others, func(r wire.ReplicaStatus) bool { return r.IsVoter && r.IsCaughtUp })
			if index >= 0 && !slices.ContainsFunc(others, func(r wire.ReplicaStatus) bool { return !isInTerm(task, target, r, group.Term) }) {
				probe.commonTerm = group.Term
				_, _ = task.Call(member.GetNode(), &wire.TransferRequest{Target: target, Node: others[index].ID.GetNode()}, positionQueryTimeout)
			}
		}
	})
}

// isInTerm also requires the leader's contact with replica, since the reply does not name the replica of its node.
func isInTerm(task *eventloop.Task, target wire.Target, replica wire.ReplicaStatus, term uint64) bool {
	message, _ := task.Call(replica.ID.GetNode(), &wire.LeaderRequest{Target: target}, positionQueryTimeout)
	reply, ok := message.(wire.ShardReply)
	return ok && replica.IsActive && reply.GetHeader().Term == term
}
