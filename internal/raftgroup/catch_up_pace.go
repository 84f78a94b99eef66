package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// At full speed, a returning follower takes five times its usual share of the leader's loop, the links, the disks and the
// cores. While no commit waits for it, it therefore catches up at a multiple of the group's write rate, plus a rate
// that grows with time and so bounds the duration at any write rate. This affects only timing.
// journal/node-return.md has the measurements.
const (
	// The leader sends sendFactor times the committed bytes, and sendBytesPerTick times the ramp of its catchup.Credit.
	sendFactor, sendBytesPerTick = 2, 256 << 10
	// A paced follower applies applyFactor times the committed entries, and applyCountPerTick times the ramp.
	applyFactor, applyCountPerTick = 4, 32
)

// renewSendCredits runs in each tick. A follower is paced only while a busy leader commits without it, and not after a
// snapshot, because writes may then wait for the space of the entries that it lacks.
func (g *Group) renewSendCredits() {
	isCommitting := g.isLeader && g.loop.GetTickInterval() > 0 && g.applied.Index > g.peers.appliedIndexes[1]
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := domain.ReplicaID(raftID)
		credit := &g.peers.getPeer(id).sendCredit
		if !g.peers.isPeerActive(id) {
			credit.RestartRamp()
		}
		credit.Renew(isCommitting && !g.peers.isCaughtUp(id, &progress) && !g.truncator.isCatchingUp(id), sendBytesPerTick)
	})
}

func (g *Group) addSendCredits(committedBytes int) {
	for _, follower := range g.peers.peersByID {
		follower.sendCredit.AddAmount(sendFactor * int64(committedBytes))
	}
}

// ApplyPace is the speed at which a follower applies a backlog.
type ApplyPace int

// The values of ApplyPace.
const (
	ApplyPaceFull ApplyPace = iota
	// ApplyPaceReduced is ApplyPaceFull while the group commits nothing.
	ApplyPaceReduced
	ApplyPaceSuspended
)

// SetApplyPace must be called in each tick. It has no effect on a replica that leads, has no leader or fetches a snapshot.
func (g *Group) SetApplyPace(pace ApplyPace) {
	if g.receiver.fetchTask != nil { // The snapshot waits for the committed entries, and the leader retains its log until then.
		pace = ApplyPaceFull
	}
	a, commitIndex := &g.applier, g.applied.Index+g.GetUnappliedCount()
	committedCount := int64(commitIndex - min(a.pacedCommitIndex, commitIndex))
	a.credit.Renew(pace == ApplyPaceReduced && committedCount > 0, applyCountPerTick)
	a.credit.AddAmount(applyFactor * committedCount)
	a.pacedCommitIndex, a.isSuspended = commitIndex, pace == ApplyPaceSuspended
	a.startApply(nil)
}

// mustWaitForTick reports whether the pace forbids the next batch. It delays no membership change: raft ignores a transfer
// to a follower with an unapplied one, and the leader accepts no write until that transfer has timed out.
func (a *entryApplier) mustWaitForTick() bool {
	return (a.isSuspended || a.credit.IsExhausted()) && a.core.leader != 0 && !a.core.isRaftLeader && a.core.applied.Index >= a.lastChangeIndex
}
