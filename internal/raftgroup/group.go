package raftgroup

import (
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// Entry is a committed proposal.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Applier is the background half of a state machine.
type Applier interface {
	// Apply runs in the background, for one entry at a time, and must commit batch.
	// Keys that start with byte 0 are reserved.
	Apply(batch *engine.Batch, entry Entry) (result any, err error)
}

// Machine is the replicated state of a group.
type Machine interface {
	Applier
	// OnApplied receives the result of each Apply on the loop, in log order.
	OnApplied(entry Entry, result any)
	// OnLeadership receives true once this replica leads and has applied its term's first entry,
	// and false when that leadership ends. Unapplied proposals then have unknown outcomes.
	OnLeadership(isLeader bool)
	// Close is the last call on the loop. Background work may still be running.
	Close()
}

// Group is one replica of a Raft group.
type Group struct {
	Shard domain.ShardID
	ID    domain.ReplicaID

	host            *Host
	loop            *eventloop.Loop
	raft            *raft.RawNode
	database        *database
	machine         Machine
	scheduleReady   func()
	isBuildingReady bool
	isStopped       bool
	// isForked marks a replica with committed entries that its group lacks. It accepts no message.
	isForked bool
	// forkTerm is a term of the group's history after the fork, or zero if none is known.
	forkTerm uint64

	// hardState, leader and isRaftLeader reflect the last Ready. A newer term inside raft has not
	// yet produced a vote, because votes leave only through a Ready.
	hardState    *raftpb.HardState
	leader       domain.ReplicaID
	isRaftLeader bool
	// isLeader additionally requires an applied entry of the current term.
	isLeader bool
	// lastIndex is the last index of the log while isLeader is true.
	lastIndex uint64
	// peerCommitIndex is the highest commit index of any member, which may be beyond the local log.
	peerCommitIndex uint64
	// unwrittenCount is the number of storage appends that wait for the log writer.
	unwrittenCount int

	applied      appliedState
	flushedIndex uint64
	isFlushing   bool
	// applicableIndex is the last entry that raft has passed on to be applied. The entries wait in the log.
	applicableIndex uint64
	// isWaitingForBudget is true until the node's applyBudget calls retryApply.
	isWaitingForBudget bool
	retryApply         func()
	isApplying         bool
	// applyTime is the start of the last batch. applyDuration sums the durations of the finished ones.
	applyTime, applyDuration time.Duration
	onProgress               func()

	peers map[domain.ReplicaID]*peer
	durableTermState
	electionState
	snapshotState
	configurationState
	confirmer    confirmer
	sender       snapshotSender
	reclaimer    reclaimer
	comparer     comparer
	forkDetector forkDetector
}

// peer is what a replica knows about another member.
type peer struct {
	contactTime time.Duration
	disk        domain.DiskID
	isNearFull  bool
	// matchedTerm is the last term in which the peer accepted an append of this replica.
	matchedTerm uint64
	// acknowledgedIndex is the index in the last acknowledgement of an append that was sent to the peer.
	acknowledgedIndex uint64
	// snapshotIndex is zero except from the start of the peer's snapshot until it has caught up.
	snapshotIndex uint64
}

func newGroup(h *Host, opened *database) (*Group, error) {
	g := &Group{
		Shard: opened.record.Shard, ID: opened.record.ID, host: h, loop: h.loop,
		applied: opened.flushed, peers: map[domain.ReplicaID]*peer{},
	}
	g.scheduleReady = h.loop.NewTrigger(g.processReady)
	g.retryApply = func() {
		g.isWaitingForBudget = false
		g.startApply(nil)
	}
	// A commit index is written only along with other changes, so it may trail the database.
	stored := h.log.GetHardState(g.ID)
	g.hardState = &raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: new(max(stored.GetCommit(), g.applied.Index))}
	g.durableTerm = stored.GetTerm()
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(g.ID), Storage: raftStorage{g}, Applied: g.applied.Index,
		ElectionTick: quorumCheckTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 1024, MaxInflightBytes: 8 << 20,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return nil, err
	}
	g.confirmer = confirmer{loop: h.loop, id: g.ID, applied: &g.applied, group: g, confirmedNumbers: map[domain.ReplicaID]uint64{}}
	g.sender = snapshotSender{loop: h.loop, raft: g.raft, databases: &h.databases, chunkBytes: h.options.SnapshotChunkBytes, group: g}
	g.comparer = comparer{
		loop: h.loop, id: g.ID, scrubber: &h.scrubber, databases: &h.databases, alarms: &h.alarms, applied: &g.applied, group: g,
		getDatabase: func() *database { return g.database }, isApplying: func() bool { return g.isApplying }, stopDamagedGroups: h.stopDamagedGroups,
	}
	g.forkDetector = forkDetector{id: g.ID, log: h.log, applied: &g.applied}
	g.reclaimer = reclaimer{loop: h.loop, space: &h.diskSpace, databases: &h.databases}
	return g, g.openMachine(opened)
}

func (g *Group) openMachine(opened *database) (err error) {
	g.database, g.applied, g.flushedIndex, g.onProgress = opened, opened.flushed, opened.flushed.Index, nil
	g.machine, err = g.host.options.NewMachine(g, opened.db, opened.seed)
	return err
}

func (g *Group) start() {
	g.scheduleFirstElection()
	g.scheduleReady()
}

// stop ends all participation in the group.
func (g *Group) stop() {
	if g.isStopped {
		return
	}
	g.isStopped, g.isRaftLeader, g.leader = true, false, 0
	g.electionTimer.Stop()
	g.answerLeaderWaiters()
	g.sender.stopTransfers()
	g.fetchTask.Cancel()
	g.reclaimer.stopCompaction()
	g.updateLeadership()
	if g.machine != nil {
		g.machine.Close()
	}
}

func (g *Group) close(policy retention) {
	g.stop()
	g.host.databases.retireDatabase(g.database, policy)
}

// GetMachine returns the state machine. Installing a snapshot replaces it.
func (g *Group) GetMachine() Machine { return g.machine }

// IsLeader reports whether the replica believes that it leads and has applied every earlier term.
func (g *Group) IsLeader() bool { return g.isLeader }

func (g *Group) leadsTerm(term uint64) bool { return g.isRaftLeader && g.GetTerm() == term }

// GetTerm returns the current Raft term.
func (g *Group) GetTerm() uint64 { return g.hardState.GetTerm() }

// GetLeader returns the leader's node, or zero if the replica has not heard from one recently.
func (g *Group) GetLeader() domain.NodeID { return g.leader.GetNode() }

// GetHeader returns a reply header with status and the replica's view of the leader.
func (g *Group) GetHeader(status wire.Status) wire.Header {
	return wire.Header{Status: status, Leader: g.GetLeader(), Term: g.GetTerm()}
}

// GetAppliedIndex returns the last index whose result the machine has received.
func (g *Group) GetAppliedIndex() uint64 { return g.applied.Index }

// GetLastIndex returns the last index of the leader's log.
func (g *Group) GetLastIndex() uint64 { return g.lastIndex }

// GetUnappliedCount returns the number of entries that are known to be committed but not applied.
func (g *Group) GetUnappliedCount() uint64 {
	return max(g.hardState.GetCommit(), g.peerCommitIndex, g.applied.Index) - g.applied.Index
}

// GetVoterCount returns the number of voters.
func (g *Group) GetVoterCount() int { return len(g.applied.Voters) }

// SetProgressListener makes the group call listener after each batch of applied entries, including
// those that the machine does not see. It lasts as long as the current machine.
func (g *Group) SetProgressListener(listener func()) { g.onProgress = listener }

// Propose appends a copy of data, which must not be empty, to the leader's log. It fails if the replica does
// not lead or is handing leadership over, and data is then in no log.
func (g *Group) Propose(data []byte) (index uint64, ok bool) {
	if err := g.host.loop.CheckFormat(data); err != nil {
		g.host.loop.Halt(fmt.Errorf("propose an entry to shard %d: %w", g.Shard, err))
		return 0, false
	}
	return g.appendEntry(func() error { return g.raft.Propose(data) })
}

func (g *Group) appendEntry(propose func() error) (index uint64, ok bool) {
	if !g.isLeader || propose() != nil {
		return 0, false
	}
	g.lastIndex++
	g.scheduleReady()
	return g.lastIndex, true
}

// RunInBackground runs work while the machine's database stays open. An error from work is reported
// to the host, and also passed to done. It must not be called after Machine.Close.
func (g *Group) RunInBackground(work func() error, done func(error)) {
	g.host.databases.useDatabase(g.database, work, done)
}

func (g *Group) step(message *raftpb.Message) {
	// An error means that the sender has been removed from the group.
	_ = g.raft.Step(message)
	g.scheduleReady()
}

func (g *Group) processReady() {
	for !g.isStopped && g.host.diskFailure == nil && g.raft.HasReady() {
		g.isBuildingReady = true
		ready := g.raft.Ready()
		g.isBuildingReady = false
		if g.host.databases.checkDatabase(g.database, nil) != nil {
			return // See raftStorage.Entries.
		}
		previous := g.hardState
		if !raft.IsEmptyHardState(ready.HardState) {
			g.hardState = ready.HardState
		}
		if ready.SoftState != nil {
			g.leader, g.isRaftLeader = domain.ReplicaID(ready.Lead), ready.RaftState == raft.StateLeader
		}
		if g.isRaftLeader && g.hardState.GetCommit() != previous.GetCommit() {
			g.host.markReporter.scheduleForwarding()
		}
		hasVoted := g.hardState.GetTerm() != previous.GetTerm() || g.hardState.GetVote() != previous.GetVote()
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				g.reportToObserver(message)
				g.scheduleAppend(message, hasVoted)
			case raftpb.MsgStorageApply:
				g.reportToObserver(message)
				g.applicableIndex = message.Entries[len(message.Entries)-1].GetIndex()
			default:
				g.sendRaftMessage(message)
			}
		}
		if hasVoted {
			g.postponeElection()
		}
		g.updateLeadership()
		if ready.SoftState != nil {
			g.answerLeaderWaiters()
		}
		g.startApply(ready.CommittedEntries)
	}
}

func (g *Group) reportToObserver(message *raftpb.Message) {
	if observe := g.host.options.ObserveMessage; observe != nil {
		observe(g, message)
	}
}

// scheduleAppend lets a leader's entries share the write of those that arrive from other leaders. It cannot
// commit before a follower has answered anyway.
func (g *Group) scheduleAppend(message *raftpb.Message, hasVoted bool) {
	if g.isLeader && g.isRaftLeader && len(g.applied.Voters) > 1 {
		g.host.writer.allowDelay(func() { g.appendToLog(message, hasVoted) })
	} else {
		g.appendToLog(message, hasVoted)
	}
}

// appendToLog writes a storage append and then releases its responses, in the order of the appends.
func (g *Group) appendToLog(message *raftpb.Message, hasVoted bool) {
	update := wal.Update{Replica: g.ID, Entries: message.Entries, HardState: g.hardState}
	var installed *database
	if message.Snapshot != nil {
		installed, g.staged = g.staged, nil
		update.Reset = &wal.Position{Index: installed.flushed.Index, Term: installed.flushed.Term}
		g.host.recordReplica(installed.record)
	}
	if hasVoted || installed != nil || len(message.Entries) > 0 {
		g.host.writer.addUpdate(update)
	} else if g.unwrittenCount == 0 {
		g.releaseResponses(message)
		return
	}
	g.unwrittenCount++
	term, startTime := g.GetTerm(), g.loop.GetTime()
	g.host.writer.addCallback(func() {
		if g.unwrittenCount--; installed != nil {
			g.installSnapshot(installed)
		}
		if term > g.durableTerm && !g.isStopped {
			g.raiseDurableTerm(term)
			g.extendCampaign(startTime)
		}
		g.releaseResponses(message)
	})
}

func (g *Group) releaseResponses(message *raftpb.Message) {
	for _, response := range message.Responses {
		if g.isStopped {
			return
		} else if response.GetTo() == uint64(g.ID) {
			g.step(response)
		} else {
			g.sendRaftMessage(response)
		}
	}
}

func (g *Group) updateLeadership() {
	isLeader := g.isRaftLeader && g.applied.Term == g.GetTerm()
	if isLeader == g.isLeader {
		return
	}
	g.isLeader, g.lastIndex = isLeader, g.applied.Index
	g.confirmer.resetConfirmations()
	g.pendingChangeIndex = 0
	g.loop.Logger.Info("leadership changed", "shard", g.Shard, "is_leader", isLeader, "term", g.GetTerm())
	g.machine.OnLeadership(isLeader)
}
