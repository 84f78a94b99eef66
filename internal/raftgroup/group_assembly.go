package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// assembleGroup connects the parts of a Group, and starts nothing.
func assembleGroup(h *Host, opened *database) *Group {
	g := &Group{raftCore: raftCore{Shard: opened.record.Shard, ID: opened.record.ID, applied: opened.flushed}, host: h, store: h.store, loop: h.loop}
	loop, core, peers, store := h.loop, &g.raftCore, &g.peers, h.store
	g.scheduleReady = loop.NewTrigger(g.processReady)
	g.peers = peerSet{loop: loop, core: core, peersByID: map[domain.ReplicaID]*peer{}}
	g.outbox = outbox{
		loop: loop, core: core, peers: peers, voteGate: &g.voteGate, store: store, quorumLatency: &g.latencies.reportedLatency, host: h,
		offerSnapshot: g.sender.offerSnapshot, readEntryChecksum: g.forkDetector.readEntryChecksum, reportToObserver: g.reportToObserver,
		shouldWithholdEntries: g.shouldWithholdEntries, resolveSplitVote: g.elector.resolveSplitVote,
	}
	g.voteGate = voteGate{
		loop: loop, core: core, attester: h.witness.Attester, diskMark: h.witness.GetOwnLSN(),
		transmitRaftMessage: g.outbox.transmitRaftMessage, extendElection: g.elector.extendElection,
	}
	g.commitGate = commitGate{loop: loop, core: core, attester: h.witness.Attester}
	g.appender = logAppender{
		loop: loop, core: core, log: h.store.getLog(), store: store, outbox: &g.outbox, commitGate: &g.commitGate, receiver: &g.receiver,
		extendCampaign: g.elector.extendCampaign,
	}
	g.applier = entryApplier{
		loop: loop, core: core, log: h.store.getLog(), store: store, budget: &h.applyBudget, group: g,
		readEntries: raftStorage{g}.readEntries, compareView: g.comparer.compareView,
		retryApply: func() {
			g.applier.isWaitingForBudget = false
			g.applier.startApply(nil)
		},
	}
	g.truncator = logTruncator{
		loop: loop, core: core, peers: peers, log: h.store.getLog(), store: store,
		findTransfer: g.sender.findTransfer,
		retained:     store.newRetainedLog(opened.record),
	}
	g.elector = elector{loop: loop, core: core, peers: peers, group: g, getCoordinatorLatency: h.options.GetCoordinatorLatency}
	g.transferrer = leadershipTransferrer{loop: loop, core: core, peers: peers, outbox: &g.outbox}
	g.latencies = latencyComparer{
		loop: loop, core: core, peers: peers, getCoordinatorLatency: h.options.GetCoordinatorLatency, transferLeadership: g.transferrer.transferLeadership,
	}
	g.leaderWaiters = leaderWaitList{loop: loop, core: core}
	g.confirmer = confirmer{loop: loop, core: core, outbox: &g.outbox, confirmedNumbers: map[domain.ReplicaID]uint64{}}
	g.guardDriver = voteGuardDriver{
		loop: loop, core: core, peers: peers, outbox: &g.outbox, confirmer: &g.confirmer, suspicion: &h.suspicion, appender: &g.appender,
	}
	g.reconfigurer = reconfigurer{core: core, peers: peers, isDisputed: g.IsDisputed, transferLeadership: g.transferrer.transferLeadership}
	g.sender = snapshotSender{isDisputed: g.IsDisputed, loop: loop, core: core, peers: peers, store: store, chunkBytes: h.options.SnapshotChunkBytes}
	g.receiver = snapshotReceiver{
		loop: loop, core: core, store: store, fetcher: &h.fetcher, group: g, checkStagedHistory: g.forkDetector.checkStagedHistory,
	}
	g.reclaimer = store.newReclaimer()
	g.comparer = comparer{
		loop: loop, core: core, peers: peers, outbox: &g.outbox, scrubber: &h.scrubber, store: store,
		isApplying: func() bool { return g.applier.isApplying }, stopDamagedGroups: h.stopDamagedGroups,
	}
	g.forkDetector = forkDetector{loop: loop, core: core, peers: peers, log: h.store.getLog(), store: store, wakeLifecycle: h.wakeLifecycle}
	return g
}
