package rafthost

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

const (
	// undrainedNameFormat names a database in Options.Directory by its shard and its replica.
	undrainedPrefix     = "removed-shard-"
	undrainedNameFormat = undrainedPrefix + "%d-%x"
	// maxListedUndrainedCount bounds the names in each heartbeat.
	maxListedUndrainedCount = 16
	// drainedReplicasKey holds a drainedReplicaList.
	drainedReplicasKey     = "replication/drained-replicas"
	maxDrainedReplicaCount = 64
	// pendingDrainsKey holds a pendingDrainList.
	pendingDrainsKey = "replication/pending-drains"
	// drainQueryDuration is how long a process asks for evidence that it may delete an undrained database. Afterward, only the operator does.
	drainQueryDuration = 10 * time.Minute
)

// drainedReplica describes a deleted replica of a removed shard, whose log had passed all keys on when it ended at Last.
type drainedReplica struct {
	Shard   domain.ShardID
	Members []domain.ReplicaID
	Last    raftstore.HistoryPoint
}

// Code implements codec.Coder.
func (m *drainedReplica) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeList(c, &m.Members, (*domain.ReplicaID).Code)
	m.Last.Code(c)
}

// drainedReplicaList holds the latest ones of a disk, newest first.
type drainedReplicaList struct {
	Replicas []drainedReplica
}

// Code implements codec.Coder.
func (m *drainedReplicaList) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Replicas, (*drainedReplica).Code)
}

// drainQuery asks whether a drainedReplica had the log of Replica, which ends at Last. The reply is a raftgroup.DeletionReply.
type drainQuery struct {
	raftgroup.DeletionQuery
}

// Code implements codec.Coder.
func (m *drainQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	m.DeletionQuery.Code(c)
}

// GetKind implements wire.Message.
func (*drainQuery) GetKind() wire.Kind { return 54 }

func init() { wire.Register[drainQuery]() }

// pendingDrain describes a kept database, for which the node still sends Query to Members.
type pendingDrain struct {
	Query   drainQuery
	Members []domain.ReplicaID
}

// Code implements codec.Coder.
func (m *pendingDrain) Code(c *codec.Codec) {
	m.Query.Code(c)
	codec.CodeList(c, &m.Members, (*domain.ReplicaID).Code)
}

// pendingDrainList holds the latest ones of a disk, newest first.
type pendingDrainList struct {
	Drains []pendingDrain
}

// Code implements codec.Coder.
func (m *pendingDrainList) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version7, true)
	codec.CodeList(c, &m.Drains, (*pendingDrain).Code)
}

// ListRemovedShardDirectories returns the first maxListedUndrainedCount names of the kept databases of removed shards.
func (h *Host) ListRemovedShardDirectories() []string {
	names := h.forkArchiver.undrainedNames
	return names[:min(len(names), maxListedUndrainedCount)]
}

// listDrainedReplicas returns nil if the record is missing or unreadable.
func (c *reconciler) listDrainedReplicas() []drainedReplica {
	var list drainedReplicaList
	if codec.Decode(c.store.GetLog().GetValue(drainedReplicasKey), &list) != nil {
		return nil
	}
	return list.Replicas
}

// handleDrainQuery requires that both logs end with entries of one leader, which only TermChecksum identifies.
// After a rollback, another leader of the same or a later term may have begun without committed entries.
func (c *reconciler) handleDrainQuery(caller eventloop.Caller, query *drainQuery) {
	c.loop.Reply(caller, &raftgroup.DeletionReply{IsRedundant: !c.host.isStopping() && slices.ContainsFunc(c.listDrainedReplicas(), func(r drainedReplica) bool {
		return r.Shard == query.Shard && slices.Contains(r.Members, query.Replica) &&
			r.Last.Index >= query.Last.Index && r.Last.Term == query.Last.Term &&
			len(r.Last.TermChecksum) > 0 && bytes.Equal(r.Last.TermChecksum, query.Last.TermChecksum)
	})})
}

// preserveUndrainedReplica stops a replica of a removed shard, and keeps its data unless its own log has passed all keys on.
// It has either missed those moves, or a fork of the catalog has removed a shard that still has keys.
func (c *reconciler) preserveUndrainedReplica(task *eventloop.Task, record raftstore.ReplicaRecord) error {
	var members []domain.ReplicaID
	var applied raftstore.HistoryPoint
	if group := c.groups.FindGroup(record.Shard); group != nil {
		if point, isRead := group.ReadHistoryPoint(task); isRead {
			members, applied = group.GetAppliedState().ListMembers(), point
		}
	}
	c.groups.StopReplicaForDeletion(task, record.Shard)
	task.Wait(c.store.AddCallback) // The stopped group's last writes may include a snapshot.
	c.store.WaitForRetiredDatabases(task, record.ID)
	record = *c.store.FindReplica(record.Shard)
	log := c.store.DescribeLog(record.ID, nil)
	if log.LastIndex == 0 {
		return nil
	}
	name, last, isDrained := fmt.Sprintf(undrainedNameFormat, record.Shard, uint64(record.ID)), raftstore.HistoryPoint{Index: log.LastIndex, Term: log.LastTerm}, false
	if applied.Term == last.Term {
		last.TermChecksum = applied.TermChecksum
	}
	err := c.forkArchiver.preserveReplica(task, record, name, func(machine raftstore.DetachedMachine) bool {
		isDrained = !machine.HasStoredSpans()
		return !isDrained
	})
	if err == nil && !isDrained {
		c.loop.StartTask(c.forkArchiver.reportPreservedDatabases)
	}
	switch {
	case err != nil || len(members) == 0:
	case isDrained:
		earlier := c.listDrainedReplicas()
		list := drainedReplicaList{Replicas: append([]drainedReplica{{record.Shard, members, last}}, earlier[:min(len(earlier), maxDrainedReplicaCount-1)]...)}
		c.store.AddValue(drainedReplicasKey, codec.Append(nil, &list))
	default:
		pending := pendingDrain{drainQuery{raftgroup.DeletionQuery{Shard: record.Shard, Replica: record.ID, Last: last}}, members}
		c.setPendingDrains(append([]pendingDrain{pending}, c.pendingDrains[:min(len(c.pendingDrains), maxDrainedReplicaCount-1)]...))
		c.loop.StartTask(func(task *eventloop.Task) { c.deleteIfDrained(task, pending) })
	}
	return err
}

// setPendingDrains also stores drains, from format 7.
func (c *reconciler) setPendingDrains(drains []pendingDrain) {
	if c.pendingDrains = drains; c.loop.IsVersionActive(codec.Version7) {
		c.store.AddValue(pendingDrainsKey, codec.Append(nil, &pendingDrainList{drains}))
	}
}

// resumePendingDrains continues the queries that an earlier process has left on the verified disk.
func (c *reconciler) resumePendingDrains() {
	var list pendingDrainList
	if codec.Decode(c.store.GetLog().GetValue(pendingDrainsKey), &list) != nil {
		return
	}
	c.pendingDrains = list.Drains
	for _, pending := range list.Drains {
		c.loop.StartTask(func(task *eventloop.Task) { c.deleteIfDrained(task, pending) })
	}
}

// deleteIfDrained deletes the kept database of pending once one of its members confirms the query. Each can do so only after deleting its own replica.
func (c *reconciler) deleteIfDrained(task *eventloop.Task, pending pendingDrain) {
	if c.awaitDrainedMember(task, pending) {
		name := fmt.Sprintf(undrainedNameFormat, pending.Query.Shard, uint64(pending.Query.Replica))
		var err error
		task.RunInBackground(func() {
			err = errors.Join(c.store.Files.FS.RemoveAll(c.store.Files.FS.PathJoin(c.store.Files.Directory, name)), c.store.Files.SyncDirectory(c.store.Files.Directory))
		})
		c.loop.Logger.Info("deleted the kept data of a removed shard, whose keys another replica has passed on", "directory", name, "error", err)
	}
	if !c.host.isStopping() && c.host.GetDisk() != 0 { // The disk may have been replaced meanwhile.
		c.setPendingDrains(slices.DeleteFunc(slices.Clone(c.pendingDrains), func(other pendingDrain) bool { return other.Query.Replica == pending.Query.Replica }))
	}
}

// awaitDrainedMember reports whether a member of pending has confirmed its query within drainQueryDuration.
func (c *reconciler) awaitDrainedMember(task *eventloop.Task, pending pendingDrain) bool {
	for deadline := c.loop.GetTime() + drainQueryDuration; c.loop.GetTime() < deadline && !c.host.isStopping(); task.Sleep(maintenanceInterval) {
		for _, member := range pending.Members {
			message, _ := task.Call(member.GetNode(), &pending.Query, raftgroup.DeletionQueryTimeout)
			if reply, ok := message.(*raftgroup.DeletionReply); ok && reply.IsRedundant && !c.host.isStopping() {
				return true
			}
		}
	}
	return false
}
