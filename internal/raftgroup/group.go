package raftgroup

import (
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/catchup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

// Machine is the replicated state of a group.
type Machine interface {
	raftstore.Applier
	// OnApplied receives the result of each Apply on the loop, in log order.
	OnApplied(entry raftstore.Entry, result any)
	// OnLeadership receives true once this replica leads and has applied its term's first entry,
	// and false when that leadership ends. Unapplied proposals then have unknown outcomes.
	OnLeadership(isLeader bool)
	// Close is the last call on the loop. Background work may still be running.
	Close()
}

// Group is one replica of a Raft group. It passes ticks, messages and each raft.Ready to its parts.
type Group struct {
	raftCore
	set             *Set
	store           *raftstore.Store
	loop            *eventloop.Loop
	machine         Machine
	isBuildingReady bool
	// nextRefusalTime is the earliest time at which an append that does not fit on the disk is answered.
	nextRefusalTime time.Duration

	peers         peerSet
	outbox        outbox
	voteGate      voteGate
	commitGate    commitGate
	appender      logAppender
	applier       entryApplier
	truncator     logTruncator
	elector       elector
	transferrer   leadershipTransferrer
	latencies     *latency.Comparer
	leaderWaiters leaderWaitList
	confirmer     confirmer
	guardDriver   voteGuardDriver
	reconfigurer  reconfigurer
	sender        *snapshot.Sender
	receiver      snapshotReceiver
	reclaimer     *raftstore.Reclaimer
	comparer      *integrity.Comparer
	forkDetector  forkDetector
}

func newGroup(s *Set, opened *raftstore.Database) (*Group, error) {
	g := assembleGroup(s, opened)
	// A commit index is written only along with other changes, so it may trail the database.
	stored := s.store.GetLog().GetHardState(g.ID)
	g.hardState = &raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: new(max(stored.GetCommit(), g.applied.Index))}
	g.outbox.durableTerm = stored.GetTerm()
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(g.ID), Storage: raftStorage{g}, Applied: g.applied.Index,
		ElectionTick: quorumCheckTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: catchup.MaxAppendBytes, MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 1024, MaxInflightBytes: 8 << 20,
		Logger: raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, g.loop.Logger.With("shard", g.Shard)},
	})
	if err != nil {
		return nil, err
	}
	return g, g.openMachine(opened)
}

func (g *Group) openMachine(opened *raftstore.Database) (err error) {
	g.database, g.applied, g.truncator.flushedIndex, g.applier.onProgress = opened, opened.Flushed, opened.Flushed.Index, nil
	g.comparer.ResetComparison()
	if opened.WasDisputed {
		g.store.Alarms.RaiseDisputeAlarm(opened.Record, "found before the last restart, or in the source of this copy; the next comparison lists the checksums")
	}
	g.machine, err = g.set.options.NewMachine(g, opened.DB, opened.Seed)
	return err
}

func (g *Group) replaceMachine(installed *raftstore.Database) {
	g.machine.Close()
	g.store.RetireDatabase(g.database, raftstore.Retention{ShouldDelete: true})
	if err := g.openMachine(installed); err != nil {
		g.machine = nil
		_ = g.store.CheckDatabase(installed, err)
	}
}

// StartElections lets the replica campaign. It requires a verified disk.
func (g *Group) StartElections() {
	g.elector.scheduleFirstElection()
	g.scheduleReady()
}

func (g *Group) handleTick() {
	_, diskStallAge := g.set.GetLogWrites()
	g.latencies.MeasureLatencies(diskStallAge, g.store.GetLastWriteDuration())
	if g.elector.advanceTimers(); g.isRaftLeader {
		g.confirmer.repeatConfirmation()
		g.latencies.TransferToFasterFollower()
		g.latencies.TransferIfDiskIsStalled()
		g.transferIfOutOfSpace()
		if !g.isLeader && g.applier.cannotApply() { // The controller moves only a leadership that has begun.
			g.transferrer.transferLeadership(0)
		}
		g.transferrer.transferIfCatchingUp()
		g.scheduleReady()
	}
	g.peers.recordAppliedIndex()
	g.renewSendCredits()
	g.sender.ExpireTransfers()
	g.leaderWaiters.answerDueWaiters()
	g.comparer.RequestDueComparisons(g.leader)
	g.guardDriver.advanceVoteGuard()
}

// canCampaign is false during a log write: a campaign that starts before the previous vote is attested would never be counted.
// A waiting suspect replica would drop the answers, and its pre-votes would make it look active to the leader.
// A replica that cannot apply entries would win, and never serve.
func (g *Group) canCampaign() bool {
	return g.appender.unwrittenCount == 0 && len(g.voteGate.withheld) == 0 &&
		!g.applier.cannotApply() && !g.set.isDraining && !g.guardDriver.getVoteGuard().IsWaiting()
}

func (g *Group) getApplyTime() time.Duration { return g.applier.applyTime }

func (g *Group) hasApplicableEntries() bool { return g.applied.Index < g.applier.applicableIndex }

// stop ends all participation in the group.
func (g *Group) stop() {
	if g.isStopped {
		return
	}
	g.isStopped, g.isRaftLeader, g.leader = true, false, 0
	g.elector.electionTimer.Stop()
	g.leaderWaiters.answerDueWaiters()
	g.sender.StopTransfers()
	g.receiver.cancelFetch()
	g.reclaimer.StopCompaction()
	g.truncator.retained.DeleteCopy()
	g.updateLeadership()
	if g.machine != nil {
		g.machine.Close()
	}
}

func (g *Group) close(policy raftstore.Retention) {
	g.stop()
	g.store.RetireDatabase(g.database, policy)
}

// GetMachine returns the state machine. Installing a snapshot replaces it.
func (g *Group) GetMachine() Machine { return g.machine }

// SetProgressListener makes the group call listener after each batch of applied entries, including
// those that the machine does not see. It lasts as long as the current machine.
func (g *Group) SetProgressListener(listener func()) { g.applier.onProgress = listener }

// Propose appends a copy of data, which must not be empty, to the leader's log. It fails if the replica does
// not lead or is transferring its leadership, and data is then in no log.
func (g *Group) Propose(data []byte) (index uint64, ok bool) {
	if err := g.set.loop.CheckFormat(data); err != nil {
		g.set.loop.Halt(fmt.Errorf("propose an entry to shard %d: %w", g.Shard, err))
		return 0, false
	}
	g.truncator.retained.RecordProposal(len(data))
	return g.appendEntry(func() error { return g.raft.Propose(data) })
}

// RunInBackground runs work while the machine's database stays open. An error from work is reported
// to the host, and also passed to done. It must not be called after Machine.Close.
func (g *Group) RunInBackground(work func() error, done func(error)) {
	g.store.UseDatabase(g.database, work, done)
}

func (g *Group) processReady() {
	for !g.isStopped && !g.set.owner.HasDiskFailed() && g.raft.HasReady() {
		g.isBuildingReady = true
		ready := g.raft.Ready()
		g.isBuildingReady = false
		if g.store.CheckDatabase(g.database, nil) != nil {
			return // See raftStorage.Entries.
		}
		previous := g.hardState
		if !raft.IsEmptyHardState(ready.HardState) {
			g.hardState = ready.HardState
		}
		if ready.SoftState != nil {
			g.leader, g.isRaftLeader = domain.ReplicaID(ready.Lead), ready.RaftState == raft.StateLeader
			g.restartCommitDelay()
		}
		if g.isRaftLeader && len(ready.CommittedEntries) > 0 {
			committedBytes := raftstore.GetDataSize(ready.CommittedEntries)
			g.set.catchUpWindows.RecordCommit(committedBytes)
			g.addSendCredits(committedBytes)
		}
		hasVoted := g.hardState.GetTerm() != previous.GetTerm() || g.hardState.GetVote() != previous.GetVote()
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				g.reportToObserver(message)
				g.appender.scheduleAppend(message, hasVoted)
			case raftpb.MsgStorageApply:
				g.reportToObserver(message)
				g.applier.recordCommittedEntries(message.Entries)
			default:
				g.outbox.sendRaftMessage(message)
			}
		}
		if hasVoted {
			g.elector.postponeElection()
		}
		g.updateLeadership()
		if ready.SoftState != nil {
			g.leaderWaiters.answerDueWaiters()
		}
		g.applier.startApply(ready.CommittedEntries)
	}
}

func (g *Group) reportToObserver(message *raftpb.Message) {
	if observe := g.set.options.ObserveMessage; observe != nil {
		observe(g, message)
	}
}

func (g *Group) updateLeadership() {
	isLeader := g.isRaftLeader && g.applied.Term == g.GetTerm()
	if isLeader == g.isLeader {
		return
	}
	g.isLeader, g.lastIndex = isLeader, g.applied.Index
	g.restartCommitDelay()
	g.confirmer.resetConfirmations()
	g.reconfigurer.forgetPendingChange()
	g.loop.Logger.Info("leadership changed", "shard", g.Shard, "is_leader", isLeader, "term", g.GetTerm())
	g.machine.OnLeadership(isLeader)
}

// IsDisputed reports whether the replica differs from another one, and no comparison has shown which is right.
func (g *Group) IsDisputed() bool { return g.store.Alarms.IsActive(g.Shard, cluster.AlarmNoMajority) }

// ReportGarbage tells the group that an applied entry has deleted data from its database.
func (g *Group) ReportGarbage() { g.reclaimer.ReportGarbage() }

// RequestComparison makes a leader compare the state of all members, unless it is doing so.
func (g *Group) RequestComparison() { g.comparer.RequestComparison() }

// NewRecordRepairer may only be called while the machine is opened; see integrity.NewRecordRepairer.
func (g *Group) NewRecordRepairer(verifyRecord func(key, value []byte) error) *integrity.RecordRepairer {
	return integrity.NewRecordRepairer(g.loop, g.store, g, verifyRecord)
}

// IsPeerActive reports whether the replica has recently heard from the member id.
func (g *Group) IsPeerActive(id domain.ReplicaID) bool { return g.peers.isPeerActive(id) }

// IsTransferring reports whether the replica is passing its leadership on.
func (g *Group) IsTransferring() bool { return g.raft.BasicStatus().LeadTransferee != 0 }

// TransferLeadership implements latency.Group.
func (g *Group) TransferLeadership(node domain.NodeID) bool {
	return g.transferrer.transferLeadership(node)
}

// IsApplying reports whether a batch of entries is being applied in the background.
func (g *Group) IsApplying() bool { return g.applier.isApplying }

// AreAllVotersActive reports whether the replica has recently heard from each voter.
func (g *Group) AreAllVotersActive() bool { return g.peers.areAllVotersActive() }

// IsStopped reports whether the replica has ended all participation in its group.
func (g *Group) IsStopped() bool { return g.isStopped }

// StartReplay applies the stored committed entries. It does not require a verified disk.
func (g *Group) StartReplay() { g.scheduleReady() }

// DescribeLog returns the durable end of the replica's log, and its applied voters. It omits those while
// RequiredLogs keeps a majority of them from electing a leader.
func (g *Group) DescribeLog() wire.ReplicaLog {
	if !g.hasRequiredLog() || g.isSuspectWithRequiredLog() {
		return g.store.DescribeLog(g.ID, nil)
	}
	return g.store.DescribeLog(g.ID, g.applied.Voters)
}
