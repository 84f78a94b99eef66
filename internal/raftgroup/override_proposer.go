package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// overrideProposer gives each absent coordinator the storage witnesses of this one; see witnessOverride. It affects only availability.
type overrideProposer struct {
	host           *Host
	presenceByNode map[domain.NodeID]coordinatorPresence
}

type coordinatorPresence struct {
	// list is the result of selectOverrideList when the coordinator was last reachable, or was last given an override.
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
		disk := witnesses.findDisk(owner)
		overrides, last := h.witness.listOverrides(disk), witnessOverride{IsFinal: true}
		if len(overrides) > 0 {
			last = overrides[len(overrides)-1]
		}
		next, isUsable := selectOverrideList(list, h.witnessSelector.ownerLists.listNodes(disk, witnesses.StorageNodes), witnesses)
		presence, isKnown := p.presenceByNode[owner]
		if !isKnown || isReachable(owner) {
			presence = coordinatorPresence{list: next, lastTime: now}
		}
		// The owner may have missed a change that preceded its absence or the start of this process.
		isOutdated := !presence.list.isEqual(next) || !presence.hasOverride && now-presence.lastTime >= witnessSilenceTimeout
		switch {
		case owner == h.loop.ID || disk == 0 || !witnesses.hasMajority(owner, false, func(node domain.NodeID) bool { return node != owner && isReachable(node) }):
		case !last.IsFinal:
			p.completeOverride(owner, last)
		case isOutdated && isUsable:
			presence.list, presence.hasOverride = next, true
			p.completeOverride(owner, witnessOverride{Disk: disk, Epoch: (last.Epoch>>32+1)<<32 | uint64(h.loop.Random.Uint32()), List: next})
		}
		p.presenceByNode[owner] = presence
	}
}

// selectOverrideList returns a list that serves an absent owner whether the silent nodes stay down or those of ownerNodes return with it.
//
// The nodes of answering must be both of its quorums, so isUsable is false if silent nodes leave them fewer than two domains.
// A read quorum of two domains needs both, so the remaining ownerNodes of all other domains then form a third.
func selectOverrideList(answering storageWitnessList, ownerNodes []domain.NodeID, witnesses Witnesses) (list storageWitnessList, isUsable bool) {
	domains := groupByFailureDomain(witnesses.StorageNodes, witnesses.ZonesByNode).Domains
	answeringNodes, quorumCount := answering.listNodes(), getMajority(cluster.MinRedundantCount)
	var silentNodes []domain.NodeID
	for _, nodes := range domains {
		if !slices.ContainsFunc(nodes, func(node domain.NodeID) bool { return slices.Contains(answeringNodes, node) }) {
			silentNodes = append(silentNodes, nodes...)
		}
	}
	silentNodes = slices.DeleteFunc(silentNodes, func(node domain.NodeID) bool { return !slices.Contains(ownerNodes, node) })
	if list = answering; len(answering.Domains) == quorumCount && len(silentNodes) > 0 {
		list.Domains = append(slices.Clone(answering.Domains), silentNodes)
	}
	return list, len(answering.Domains) >= min(len(domains), quorumCount)
}

// completeOverride makes one attempt to make pending final. Any coordinator that has stored pending repeats it.
func (p *overrideProposer) completeOverride(owner domain.NodeID, pending witnessOverride) {
	h, hasStored := p.host, map[domain.NodeID]bool{}
	h.witness.mergeOverrides(h.loop.ID, witness.DurableLSN{}, overrideSet{pending})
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
