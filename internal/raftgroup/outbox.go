package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// outbox sends the Raft messages of a replica, none of them before its term is durable.
//
// With AsyncStorageWrites, raft delays only votes and acknowledgements. It requests votes at once, and
// wins without its own. A candidate that crashed before its write could then campaign for the same term
// again, with a shorter log: it would lead the term twice, or count a vote for entries that it has lost.
//
// The log is written in order, so a candidate's durable term implies its vote and every entry that its
// request names. A leader may still send entries before it has written them, because after a crash it
// never leads that term again, and raft counts its own copy only once that is durable.
type outbox struct {
	loop             *eventloop.Loop
	core             *raftCore
	peers            *peerSet
	voteGate         *voteGate
	store            *raftstore.Store
	getLatencyReport func() latency.FollowerReport
	host             interface {
		IsDiskVerified() bool
	}
	shouldWithholdEntries func(to domain.ReplicaID, previousIndex uint64) bool

	offerSnapshot     func(to domain.ReplicaID)
	readEntryChecksum func(index, term uint64) uint32
	reportToObserver  func(*raftpb.Message)
	resolveSplitVote  func(otherCandidate domain.ReplicaID)

	durableTerm uint64
	// deferredMessages wait for durableTerm to rise, in the order of their creation.
	deferredMessages []*raftpb.Message
}

func (o *outbox) newPeerHeader(to domain.ReplicaID, term uint64) raftstore.PeerHeader {
	return o.store.NewPeerHeader(o.core.database.Record, to, term)
}

// sendRaftMessage is the only way out for a Raft message, whether raft has created it or not.
func (o *outbox) sendRaftMessage(message *raftpb.Message) {
	if (!failpoint.IsEnabled("vote-request-before-durable-term") && o.deferUntilTermIsDurable(message)) || (!failpoint.IsEnabled("vote-without-attestation") && o.voteGate.withholdVote(message)) {
		return
	}
	if message.GetType() == raftpb.MsgVoteResp && message.GetReject() && message.GetTerm() == o.core.GetTerm() {
		o.resolveSplitVote(domain.ReplicaID(message.GetTo()))
	}
	if message.GetType() == raftpb.MsgSnap {
		o.offerSnapshot(domain.ReplicaID(message.GetTo()))
	}
	o.transmitRaftMessage(message)
}

func (o *outbox) transmitRaftMessage(message *raftpb.Message) {
	if !o.host.IsDiskVerified() {
		return
	}
	to := domain.ReplicaID(message.GetTo())
	if len(message.Entries) > 0 && o.shouldWithholdEntries(to, message.GetIndex()) {
		return // To raft, the message is lost.
	}
	encoded := newRaftMessage(o.newPeerHeader(to, message.GetTerm()), message)
	encoded.SenderCommit = o.core.hardState.GetCommit()
	if usage := o.store.Space.GetUsage(); usage.IsNearFull() {
		encoded.IsNearFull, encoded.Usage = true, usage
	}
	if message.GetType() == raftpb.MsgApp && o.peers.getPeer(to).matchedTerm != message.GetTerm() {
		encoded.LogChecksum = o.readEntryChecksum(encoded.Index, encoded.LogTerm)
	}
	if message.GetType() == raftpb.MsgPreVote || message.GetType() == raftpb.MsgPreVoteResp && message.GetReject() && !o.core.isVoter() {
		encoded.Applied.Index, encoded.Applied.Term = o.core.applied.Index, o.core.applied.Term
	}
	if message.GetType() == raftpb.MsgHeartbeatResp {
		encoded.FollowerReport, encoded.IsCatchingUp = o.getLatencyReport(), o.core.IsCatchingUp()
	}
	encoded.DataChecksum = encoded.computeDataChecksum()
	encoded.deferral = o.peers.getPeer(to).selectDeferral(message)
	o.reportToObserver(message)
	o.loop.NotifyOverPath(to.GetNode(), encoded)
}

// deferUntilTermIsDurable reports whether message must wait, and then keeps it for raiseDurableTerm.
func (o *outbox) deferUntilTermIsDurable(message *raftpb.Message) bool {
	// A pre-vote names a term that its sender has not entered.
	isDeferred := min(message.GetTerm(), o.core.GetTerm()) > o.durableTerm
	if isDeferred {
		o.deferredMessages = append(o.deferredMessages, message)
	}
	return isDeferred
}

func (o *outbox) raiseDurableTerm(term uint64) {
	messages := o.deferredMessages
	o.durableTerm, o.deferredMessages = term, nil
	for _, message := range messages {
		o.sendRaftMessage(message)
	}
}
