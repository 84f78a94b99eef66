package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// DiscardOutdatedDatabases lets a lagging replica catch up although its disk cannot hold two copies. The replica
// keeps its log and its votes. The task handles one replica at a time, and runs as long as the host.
func (s *Set) DiscardOutdatedDatabases(task *eventloop.Task) {
	for ; ; task.Sleep(snapshot.SpaceRetryInterval) {
		for _, group := range s.ListActiveGroups() {
			if group.shouldDiscardDatabase(task) {
				group.database.RecordDamage(integrity.ErrOutdated)
				s.StopDamagedGroups()
			}
		}
	}
}

// shouldDiscardDatabase is false for a replica that applies any entry meanwhile.
func (g *Group) shouldDiscardDatabase(task *eventloop.Task) bool {
	d, index := g.database, g.applied.Index
	isStalled := func() bool { return g.isLaggingForSpace() && g.database == d && g.applied.Index == index }
	if !isStalled() {
		return false
	}
	task.Sleep(snapshot.SpaceRetryInterval)
	return isStalled() && g.fitsOnlyWithout(task, d) && isStalled() && g.isDatabaseRedundant(task) && isStalled()
}

// isLaggingForSpace is false while the node writes a snapshot, whose installation will return space.
func (g *Group) isLaggingForSpace() bool {
	s := g.set
	if !s.owner.IsDiskVerified() || g.isStopped || g.isRaftLeader || g.leader == 0 || g.applied.Index == 0 || g.peerCommitIndex <= g.applied.Index ||
		s.fetcher.IsFetching() || s.store.HasRetiringDatabases() || g.receiver.staged != nil || g.receiver.isInstalling {
		return false
	}
	return s.store.Alarms.IsActive(g.Shard, cluster.AlarmNoSpace) || s.store.Space.GetUsage().IsNearThresholdAppend()
}

// fitsOnlyWithout reports whether the leader's state fits on the disk if d is deleted, and not otherwise.
// That includes a smaller state if the node receives no entries, which would have deleted the difference.
func (g *Group) fitsOnlyWithout(task *eventloop.Task, d *raftstore.Database) bool {
	byteCount, _ := g.set.fetcher.QuerySize(task, d.Record, g.leader, g.GetTerm())
	var ownBytes int64
	if byteCount == 0 || !g.store.AwaitDatabase(task, d, func() error {
		ownBytes = d.DB.GetDiskUsage()
		return nil
	}) {
		return false
	}
	usage := g.store.Space.MeasureUsage(task)
	const minSavedBytes = 256 << 10
	if usage.IsNearThresholdAppend() && ownBytes > byteCount+byteCount/4+minSavedBytes &&
		usage.HasFreeBytes(byteCount+byteCount/16+snapshot.GetSnapshotThreshold(usage, byteCount)-ownBytes) {
		return true
	}
	// The margin covers the error of the estimate, and the growth until the snapshot starts.
	requiredBytes := byteCount + byteCount/16 + usage.GetThresholdBytes(diskspace.ThresholdSnapshot)
	return !usage.HasFreeBytes(byteCount+usage.GetThresholdBytes(diskspace.ThresholdSnapshot)) && usage.HasFreeBytes(requiredBytes-ownBytes)
}

// isDatabaseRedundant reports whether a quorum of other voters has applied every entry that the replica has.
func (g *Group) isDatabaseRedundant(task *eventloop.Task) bool {
	last, isRead := g.forkDetector.readHistoryPoint(task)
	var holders []domain.ReplicaID
	for _, voter := range g.applied.Voters {
		if isRead && voter.GetNode() != g.loop.ID {
			message, _ := task.Call(voter.GetNode(), &DeletionQuery{Shard: g.Shard, Last: last}, DeletionQueryTimeout)
			if reply, ok := message.(*DeletionReply); ok && reply.IsRedundant {
				holders = append(holders, voter)
			}
		}
	}
	return last.Index == g.applied.Index && g.appender.hasFinalPosition() && !g.IsDisputed() && !g.forkDetector.isForked &&
		g.applied.HasQuorum(func(id domain.ReplicaID) bool { return slices.Contains(holders, id) })
}
