package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/catchup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// The tests that run groups need package rafthost, which imports this one. They are therefore in package raftgroup_test,
// and reach the parts of a Group through this file.

type (
	RaftMessage    = raftMessage
	ConfirmMessage = confirmMessage
)

const (
	IgnoreDelay                    = latency.IgnoreDelay
	LeaderTimeout                  = leaderTimeout
	MaxAppendBytes                 = catchup.MaxAppendBytes
	MaxLeaderStallAge              = latency.MaxLeaderStallAge
	StalledDiskLatency             = latency.StalledDiskLatency
	TransferAcknowledgementTimeout = transferAcknowledgementTimeout
	TransferDelay                  = latency.TransferDelay
	VoteBackoffLifetime            = voteBackoffLifetime
)

var UnwrapPositionReply = unwrapPositionReply

func (s *Set) GetStore() *raftstore.Store        { return s.store }
func (s *Set) GetRollbackState() *rollback.State { return s.options.RollbackState }
func (s *Set) HasDiskFailed() bool               { return s.owner.HasDiskFailed() }
func (s *Set) StopCampaigns()                    { s.isDraining = true }

func (g *Group) GetApplyBudget() *raftstore.ApplyBudget  { return g.applier.budget }
func (g *Group) GetComparer() *integrity.Comparer        { return g.comparer }
func (g *Group) GetHardState() *raftpb.HardState         { return g.hardState }
func (g *Group) GetPendingChangeIndex() uint64           { return g.reconfigurer.pendingChangeIndex }
func (g *Group) GetRetainedLog() *raftstore.RetainedLog  { return g.truncator.retained }
func (g *Group) GetStore() *raftstore.Store              { return g.store }
func (g *Group) GetStoredPosition() wal.Position         { return g.appender.getStoredPosition() }
func (g *Group) HasDiskPenalty() bool                    { return g.latencies.GetReport().HasDiskPenalty }
func (g *Group) IsForked() bool                          { return g.forkDetector.isForked }
func (g *Group) IsRaftLeader() bool                      { return g.isRaftLeader }
func (g *Group) ListMembers() []wire.ReplicaStatus       { return g.reconfigurer.buildGroupReply().Replicas }
func (g *Group) RetryApply()                             { g.applier.retryApply() }
func (g *Group) SetPausedDatabase(d *raftstore.Database) { g.applier.pausedDatabase = d }
func (g *Group) Step(message *raftpb.Message)            { g.step(message) }
func (g *Group) Stop()                                   { g.stop() }

func (g *Group) HasVoteBounds() bool {
	guard := g.guardDriver.getVoteGuard()
	return guard != nil && !guard.IsWaiting()
}

func (g *Group) ProposeChange(change raftpb.ConfChangeI) {
	g.appendEntry(func() error { return g.raft.ProposeConfChange(change) })
}

func (g *Group) Reconfigure(request *wire.ReconfigureRequest) (isComplete bool) {
	return g.reconfigurer.reconfigure(request, g.ListMembers())
}

func (g *Group) SetCoordinatorLatency(getLatency func() time.Duration) {
	g.latencies.GetCoordinatorLatency = getLatency
}

func (g *Group) WrapPositionQuery(to domain.ReplicaID) wire.Message {
	return wrapPositionQuery(positionQuery{g.outbox.newPeerHeader(to, 0)})
}

// StallApply stands for a batch that never ends.
func (g *Group) StallApply() { g.applier.isApplying, g.applier.applyTime = true, g.loop.GetTime() }

// trustingAttester reports every LSN as attested.
type trustingAttester struct{ attester }

func (trustingAttester) IsAttested(witness.DurableLSN, witness.Waiter) bool { return true }

// DisableAttestation makes the replica vote and commit without its witnesses.
func (g *Group) DisableAttestation() {
	trusting := trustingAttester{g.set.witness.Attester}
	g.voteGate.attester, g.commitGate.attester = trusting, trusting
}
