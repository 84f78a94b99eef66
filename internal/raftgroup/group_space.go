package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// The log cannot wait for space, so a leader limits the entries instead. If a majority has space, the group
// continues without the replicas that have none. Otherwise it accepts only what its fullest replica can store.

// canStoreEntries is false for a peer that is silent or needs a snapshot. Its free space is then unknown or of no use.
func (g *Group) canStoreEntries(id domain.ReplicaID) bool {
	return id == g.ID || (g.peers.isPeerActive(id) && !g.sender.GetProgress(id).IsNeeded)
}

// hasSpace reports whether the replica can store entries, and is known to have at least threshold free.
func (g *Group) hasSpace(id domain.ReplicaID, threshold diskspace.FreeSpaceThreshold) bool {
	if id == g.ID {
		return !g.store.Space.GetUsage().IsBelow(threshold)
	}
	known := g.peers.getPeer(id)
	return g.canStoreEntries(id) && (!known.isNearFull || (known.usage.TotalBytes > 0 && !known.usage.IsBelow(threshold)))
}

// IsNearFull reports whether the leader must refuse growth: a commit needs a voter that is near full, or its own disk has no room for the log.
func (g *Group) IsNearFull() bool {
	if g.store.Space.GetUsage().IsBelow(diskspace.ThresholdAppend) {
		return true
	}
	hasNearFullVoter := g.store.Space.GetUsage().IsNearFull() ||
		slices.ContainsFunc(g.applied.Voters, func(id domain.ReplicaID) bool { return g.peers.getPeer(id).isNearFull && g.peers.isPeerActive(id) })
	return hasNearFullVoter && !g.applied.HasQuorum(func(id domain.ReplicaID) bool { return g.hasSpace(id, diskspace.ThresholdGrowth) })
}

// GetFullestDisk returns the usage with the least free space among the voters that receive the leader's entries.
func (g *Group) GetFullestDisk() diskspace.Usage {
	fullest := g.store.Space.GetUsage()
	for _, id := range g.applied.Voters {
		usage := g.peers.getPeer(id).usage
		if usage.TotalBytes > 0 && fullest.HasFreeBytes(usage.FreeBytes) && g.canStoreEntries(id) && !g.peers.getPeer(id).areEntriesWithheld {
			fullest = usage
		}
	}
	return fullest
}

// shouldWithholdEntries reports whether the peer is almost out of space, and either a quorum has much more or the
// entries after previousIndex do not fit. With both, it does so a margin earlier.
// The catalog is exempt, because it does not grow with the load.
func (g *Group) shouldWithholdEntries(id domain.ReplicaID, previousIndex uint64) bool {
	// An entry takes space in the log and in the database, and the peer has other replicas.
	const backlogDivisor = 4
	known := g.peers.getPeer(id)
	known.areEntriesWithheld = false
	if known.usage.IsNearThresholdAppend() && g.Shard != domain.CatalogShard {
		hasQuorum := g.applied.HasQuorum(func(voter domain.ReplicaID) bool { return g.hasSpace(voter, diskspace.ThresholdSnapshot) })
		isTooLarge := previousIndex < g.applied.Index && g.store.GetLog().FindSuffix(g.ID, known.usage.FreeBytes/backlogDivisor) > previousIndex+1
		known.areEntriesWithheld = hasQuorum && isTooLarge || known.usage.IsBelow(diskspace.ThresholdAppend) && (hasQuorum || isTooLarge)
	}
	return known.areEntriesWithheld
}

// admitEntries bounds the space that a follower takes beyond its last measurement: by the entries
// since then, and by those that its database lacks.
func (g *Group) admitEntries(message *raftMessage) bool {
	const unappliedDivisor = 8
	if usage := g.store.Space.GetUsage(); usage.IsLowOnSpace() && g.hardState.GetCommit() > g.applied.Index &&
		g.store.GetLog().FindSuffix(g.ID, usage.FreeBytes/int64(unappliedDivisor*len(g.set.groups))) > g.applied.Index+1 {
		return false
	}
	var byteCount int64
	for _, entry := range message.Entries {
		byteCount += int64(len(entry.Data))
	}
	return g.store.Space.TryAddUnmeasuredBytes(byteCount)
}

// refuseEntries removes the entries of message, and reports whether the rest may be answered. Each answer makes the
// leader send its whole backlog again at once, so most are omitted. The leader then probes once for each heartbeat.
func (g *Group) refuseEntries(message *raftMessage) bool {
	const answerInterval = time.Second
	if len(message.Entries) == 0 {
		return true
	} else if g.loop.GetTime() < g.nextRefusalTime {
		return false
	}
	message.Entries, g.nextRefusalTime = nil, g.loop.GetTime()+answerInterval
	return true
}

// transferIfOutOfSpace passes the leadership to a voter with space, before the leader's disk makes the group refuse growth.
func (g *Group) transferIfOutOfSpace() {
	if !g.isLeader || !g.store.Space.GetUsage().IsBelow(diskspace.ThresholdLeadership) || g.Shard == domain.CatalogShard {
		return
	}
	for _, id := range g.applied.Voters {
		if g.hasSpace(id, diskspace.ThresholdSnapshot) && !g.latencies.IsSlowSuccessor(id.GetNode()) && g.transferrer.transferLeadership(id.GetNode()) {
			return
		}
	}
}
