package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// voteGate withholds the votes and the vote requests of a replica until their LSN is attested. A disk that
// has lost one of them thus fails its check, and no replica votes twice in a term or leads it twice.
type voteGate struct {
	loop     *eventloop.Loop
	core     *raftCore
	attester attester
	// durableLSN is the disk's, and only read.
	durableLSN          *witness.DurableLSN
	transmitRaftMessage func(*raftpb.Message)
	extendElection      func(startTime time.Duration)

	// withheld has waited for the attestation of lsn since startTime. Its messages have one term.
	withheld  []*raftpb.Message
	lsn       witness.DurableLSN
	startTime time.Duration
}

// withholdVote requires that the term and the vote of message are durable. It reports whether the gate will send it.
func (v *voteGate) withholdVote(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgVote && (message.GetType() != raftpb.MsgVoteResp || message.GetReject()) {
		return false
	}
	if message.GetTerm() < v.core.GetTerm() {
		return true
	}
	if len(v.withheld) == 0 || v.withheld[0].GetTerm() != message.GetTerm() {
		v.withheld, v.lsn, v.startTime = nil, *v.durableLSN, v.loop.GetTime()
	}
	if !slices.ContainsFunc(v.withheld, func(other *raftpb.Message) bool { return other.GetTo() == message.GetTo() }) {
		v.withheld = append(v.withheld, message)
	}
	v.ReleaseAttested()
	return true
}

// NeedsRecoveries implements witness.Waiter.
func (*voteGate) NeedsRecoveries() bool { return false }

// ReleaseAttested implements witness.Waiter.
func (v *voteGate) ReleaseAttested() {
	if len(v.withheld) == 0 || v.core.isStopped || v.withheld[0].GetTerm() != v.core.GetTerm() {
		v.withheld = nil
		return
	}
	if !v.attester.IsAttested(v.lsn, v) {
		v.attester.RequestAttestation(v.lsn, v)
		return
	}
	for _, message := range v.withheld {
		v.transmitRaftMessage(message)
	}
	v.withheld = nil
	v.extendElection(v.startTime)
}
