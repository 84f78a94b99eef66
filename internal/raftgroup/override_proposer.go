package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// overrideProposer gives each absent coordinator the storage witnesses of this one; see witnessOverride. It affects only availability.
type overrideProposer struct {
	host           *Host
	presenceByNode map[domain.NodeID]coordinatorPresence
}

type coordinatorPresence struct {
	// list is this node's when the coordinator was last reachable, or was last given an override.
	list     storageWitnessList
	lastTime time.Duration
	// hasOverride is true if this node has proposed one since lastTime.
	hasOverride bool
}

// updateOverrides runs on a verified coordinator whose own record has the current list.
func (p *overrideProposer) updateOverrides(list storageWitnessList) {
	h := p.host
	witnesses, now := h.witnessView.getWitnesses(), h.loop.GetTime()
	isReachable := func(node domain.NodeID) bool { return node == h.loop.ID || !h.loop.GetPath(node).IsSilent() }
	for _, owner := range witnesses.Coordinators {
		presence, isKnown := p.presenceByNode[owner]
		if !isKnown || isReachable(owner) {
			presence = coordinatorPresence{list: list, lastTime: now}
		}
		disk := witnesses.findDisk(owner)
		overrides, last := h.witness.listOverrides(disk), witnessOverride{IsFinal: true}
		if len(overrides) > 0 {
			last = overrides[len(overrides)-1]
		}
		// The owner's list is unknown. It may have missed a change that preceded its absence or the start of this process.
		isOutdated := !presence.list.isEqual(list) || !presence.hasOverride && now-presence.lastTime >= witnessSilenceTimeout
		switch {
		case owner == h.loop.ID || disk == 0 || !witnesses.hasMajority(owner, false, func(node domain.NodeID) bool { return node != owner && isReachable(node) }):
		case !last.IsFinal:
			p.completeOverride(owner, last)
		case isOutdated && canReplaceList(presence.list, list, witnesses):
			presence.list, presence.hasOverride = list, true
			p.completeOverride(owner, witnessOverride{Disk: disk, Epoch: (last.Epoch>>32+1)<<32 | uint64(h.loop.Random.Uint32()), List: list})
		}
		p.presenceByNode[owner] = presence
	}
}

// canReplaceList reports whether next may override previous, the presumed list of an absent owner. A read quorum of two domains needs both,
// so a list that is short only because of silent nodes would take the read quorum from a disk that returns together with them.
// If previous has a removed node, it has already lost that tolerance.
func canReplaceList(previous, next storageWitnessList, witnesses Witnesses) bool {
	requiredCount := cluster.MinRedundantCount
	if slices.ContainsFunc(previous.listNodes(), func(node domain.NodeID) bool { return !slices.Contains(witnesses.StorageNodes, node) }) {
		requiredCount = getMajority(requiredCount)
	}
	return len(next.Domains) >= min(len(groupByFailureDomain(witnesses.StorageNodes, witnesses.ZonesByNode).Domains), requiredCount)
}

// completeOverride makes one attempt to make pending final. Any coordinator that has stored pending repeats it.
func (p *overrideProposer) completeOverride(owner domain.NodeID, pending witnessOverride) {
	h, hasStored := p.host, map[domain.NodeID]bool{}
	h.witness.mergeOverrides(h.loop.ID, DurableLSN{}, overrideSet{pending})
	// The reply of this node to itself always sets MayLackMarks.
	final, isComplete := pending, !h.witness.mayLackMarks(owner)
	final.IsFinal = true
	nodes := slices.DeleteFunc(slices.Clone(h.witnessView.getWitnesses().Coordinators), func(node domain.NodeID) bool { return node == owner })
	for _, node := range nodes {
		h.loop.Call(node, &witnessQuery{Disk: pending.Disk, Overrides: overrideSet{pending}}, witnessCallTimeout, func(message wire.Message, _ error) {
			reply, ok := message.(*witnessReply)
			if !ok {
				return
			}
			h.witnessView.recordCoordinators(reply.Coordinators)
			h.witness.raiseMark(reply.Mark)
			h.witness.mergeOverrides(node, reply.Mark, reply.Overrides)
			hasStored[node] = !reply.MayLackMarks || node == h.loop.ID && isComplete
			if witnesses := h.witnessView.getWitnesses(); witnesses.hasMajority(owner, false, func(node domain.NodeID) bool { return hasStored[node] }) {
				h.witness.mergeOverrides(node, reply.Mark, overrideSet{final})
				h.witness.scheduleStore()
				h.markReporter.sendMark(pending.Disk, h.witness.marks[pending.Disk], witnesses.Coordinators)
			}
		})
	}
}
