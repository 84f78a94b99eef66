package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

// assembleGroup connects the parts of a Group, and starts nothing.
func assembleGroup(s *Set, opened *raftstore.Database) *Group {
	g := &Group{raftCore: raftCore{Shard: opened.Record.Shard, ID: opened.Record.ID, applied: opened.Flushed, getTime: s.loop.GetTime}, set: s, store: s.store, loop: s.loop}
	loop, core, peers, store := s.loop, &g.raftCore, &g.peers, s.store
	g.scheduleReady = loop.NewTrigger(g.processReady)
	g.sender, g.comparer = snapshot.NewSender(loop, store, g, s.options.SnapshotChunkBytes), s.scrubber.NewComparer(g)
	g.peers = peerSet{loop: loop, core: core, peersByID: map[domain.ReplicaID]*peer{}}
	g.latencies = latency.NewComparer(loop, g.Shard, g, s.options.GetCoordinatorLatency)
	g.outbox = outbox{
		loop: loop, core: core, peers: peers, voteGate: &g.voteGate, store: store, getLatencyReport: g.latencies.GetReport, host: s.owner,
		offerSnapshot: g.sender.OfferSnapshot, readEntryChecksum: g.forkDetector.readEntryChecksum, reportToObserver: g.reportToObserver,
		shouldWithholdEntries: g.shouldWithholdEntries, resolveSplitVote: g.elector.resolveSplitVote,
	}
	g.voteGate = voteGate{
		loop: loop, core: core, attester: s.witness.Attester, durableLSN: s.witness.GetOwnLSN(),
		transmitRaftMessage: g.outbox.transmitRaftMessage, extendElection: g.elector.extendElection,
	}
	g.commitGate = commitGate{loop: loop, core: core, attester: s.witness.Attester}
	g.appender = logAppender{
		loop: loop, core: core, log: s.store.GetLog(), store: store, outbox: &g.outbox, commitGate: &g.commitGate, receiver: &g.receiver,
		extendCampaign: g.elector.extendCampaign,
	}
	g.applier = entryApplier{
		loop: loop, core: core, log: s.store.GetLog(), store: store, budget: s.applyBudget, group: g,
		readEntries: raftStorage{g}.readEntries, comparer: g.comparer,
		retryApply: func() {
			g.applier.isWaitingForBudget = false
			g.applier.startApply(nil)
		},
	}
	g.truncator = logTruncator{
		loop: loop, core: core, peers: peers, log: s.store.GetLog(), store: store,
		sender:   g.sender,
		retained: store.NewRetainedLog(opened.Record),
	}
	g.elector = elector{loop: loop, core: core, peers: peers, group: g, getCoordinatorLatency: s.options.GetCoordinatorLatency}
	g.transferrer = leadershipTransferrer{loop: loop, core: core, peers: peers, outbox: &g.outbox}
	g.leaderWaiters = leaderWaitList{loop: loop, core: core}
	g.confirmer = confirmer{loop: loop, core: core, outbox: &g.outbox, confirmedNumbers: map[domain.ReplicaID]uint64{}}
	g.guardDriver = voteGuardDriver{
		loop: loop, core: core, peers: peers, outbox: &g.outbox, confirmer: &g.confirmer, rollbackState: s.options.RollbackState, appender: &g.appender,
	}
	g.reconfigurer = reconfigurer{sender: g.sender, core: core, peers: peers, isDisputed: g.IsDisputed, transferLeadership: g.transferrer.transferLeadership}
	g.receiver = snapshotReceiver{
		loop: loop, core: core, store: store, fetcher: s.fetcher, group: g, checkStagedHistory: g.forkDetector.checkStagedHistory,
	}
	g.reclaimer = store.NewReclaimer()
	g.forkDetector = forkDetector{loop: loop, core: core, peers: peers, log: s.store.GetLog(), store: store, wakeLifecycle: s.owner.WakeLifecycle}
	return g
}
