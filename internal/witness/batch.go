package witness

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// While a zone is down, every round of every shard needs the attestation of two LSNs. From format 6, a node
// therefore combines the LSNs of its commits into a batch. In a large cluster it passes them to its relay of the
// sequencer, which combines the requests of many nodes. journal/witness-batches.md has the measurements.
//
// A batch is attested like one LSN. An LSN of it is attested if no witness of that majority has refused it.
// Nothing repeats a batch: an LSN that is late is sent to each witness by itself, as that of a vote is.

// A relay collects requests for 1/relayIntervalDivisor of the time that its last attested batch took, within the two limits,
// unless it has sent no batch in that time. Slow witnesses thus get fewer batches.
const (
	minRelayInterval, maxRelayInterval = time.Millisecond, 16 * time.Millisecond
	relayIntervalDivisor               = 2
)

// batch is a list of LSNs that the witnesses store in one step.
type batch struct {
	lsns []DurableLSN
	// requests are the consecutive parts of lsns.
	requests []batchRequest
	// coordinators are the witnesses at sendTime. Only their majority counts.
	coordinators     []domain.NodeID
	acknowledgements acknowledgementSet
	// refusedIndexes has the reply.RefusedIndexes of all acknowledgements.
	refusedIndexes []int
	sendTime       time.Duration
}

type batchRequest struct {
	lsnCount int
	// onAttested runs if all LSNs of the request are attested.
	onAttested func()
}

// batcher collects the next batch of an Attester.
type batcher struct {
	// ownLSNs has the newest LSN of each incarnation of a disk that the node's leaders have requested in this batch of events.
	ownLSNs    []DurableLSN
	triggerOwn func()
	next       batch
	// relayTimer sends next, no earlier than the relay's interval after sendTime.
	relayTimer                  *eventloop.Timer
	sendTime, lastBatchDuration time.Duration
}

// addToBatch schedules lsn for a batch, and reports whether that suffices. It does not, once in each retryInterval, if an LSN is late.
func (a *Attester) addToBatch(lsn DurableLSN, progress *attestation) bool {
	now := a.loop.GetTime()
	if lsn.Sequence > progress.batchedSequence {
		a.ownLSNs = append(slices.DeleteFunc(a.ownLSNs, func(other DurableLSN) bool {
			return other.Disk == lsn.Disk && other.Incarnation == lsn.Incarnation
		}), lsn)
		progress.batchedSequence = lsn.Sequence
		a.triggerOwn()
	}
	if progress.timedSequence <= progress.attestedSequence {
		progress.timedSequence, progress.timedStart = lsn.Sequence, now
	}
	isLate := now-progress.timedStart >= retryInterval
	if isLate {
		progress.timedStart = now
	}
	return !isLate
}

func (a *Attester) sendOwnLSNs() {
	lsns, relay := a.ownLSNs, a.getRelay()
	a.ownLSNs = nil
	onAttested := func() {
		for _, lsn := range lsns {
			if progress := a.attestations[attestationKey{lsn.Disk, lsn.Incarnation, true}]; progress != nil {
				a.raiseAttested(progress, lsn.Sequence)
			}
		}
	}
	if relay == 0 {
		a.next.addRequest(lsns, onAttested)
		a.sendBatch()
		return
	}
	a.loop.Call(relay, &relayRequest{LSNs: lsns}, callTimeout, func(message wire.Message, _ error) {
		if response, ok := message.(*relayReply); ok {
			a.recordReplacedShards(response.ReplacedShards)
			onAttested()
		}
	})
}

func (a *Attester) handleRelayRequest(caller eventloop.Caller, request *relayRequest) {
	sendReply := func() { a.loop.Reply(caller, &relayReply{ReplacedShards: a.replacedShards}) }
	if failpoint.IsEnabled("relay-confirms-without-witnesses") {
		sendReply()
		return
	}
	if a.next.addRequest(request.LSNs, sendReply); !a.relayTimer.IsPending() {
		interval := min(max(a.lastBatchDuration/relayIntervalDivisor, minRelayInterval), maxRelayInterval)
		a.relayTimer = a.loop.RunAfter(a.sendTime+interval-a.loop.GetTime(), a.sendBatch)
	}
}

func (b *batch) addRequest(lsns []DurableLSN, onAttested func()) {
	b.lsns, b.requests = append(b.lsns, lsns...), append(b.requests, batchRequest{len(lsns), onAttested})
}

func (a *Attester) sendBatch() {
	b := a.next
	a.relayTimer.Stop()
	a.next, a.sendTime, b.acknowledgements = batch{}, a.loop.GetTime(), acknowledgementSet{}
	b.sendTime, b.coordinators = a.sendTime, a.members.getMembers().Coordinators
	request := &batchQuery{LSNs: b.lsns}
	for _, node := range b.coordinators {
		if node == a.loop.ID || !a.loop.GetPath(node).IsSilent() {
			a.loop.Call(node, request, callTimeout, func(message wire.Message, _ error) {
				if response, ok := message.(*reply); ok {
					a.handleBatchReply(&b, node, response)
				}
			})
		}
	}
}

func (a *Attester) handleBatchReply(b *batch, node domain.NodeID, response *reply) {
	const batchSequence = 1
	a.members.recordCoordinators(response.Coordinators)
	a.recordReplacedShards(response.ReplacedShards)
	if response.MayLackRecoveries || response.MayLackLSNs || !b.acknowledgements.addAcknowledgement(node, acknowledgement{batchSequence, response.LSNs}) {
		return
	}
	b.refusedIndexes = append(b.refusedIndexes, response.RefusedIndexes...)
	if members := a.members.getMembers(); !slices.Equal(members.Coordinators, b.coordinators) || !b.acknowledgements.hasMajority(members, batchSequence, 0) {
		return
	}
	if len(b.requests) > 0 {
		a.lastBatchDuration = a.loop.GetTime() - b.sendTime
	}
	start := 0
	for _, request := range b.requests {
		if !slices.ContainsFunc(b.refusedIndexes, func(index int) bool { return start <= index && index < start+request.lsnCount }) {
			request.onAttested()
		}
		start += request.lsnCount
	}
	b.requests = nil
}

// handleBatchQuery is handleQuery for each LSN of request.
func (s *Service) handleBatchQuery(caller eventloop.Caller, request *batchQuery) {
	if s.host.IsStopping() {
		return
	}
	var refusedIndexes []int
	for index, lsn := range request.LSNs {
		isStored := lsn.Incarnation == s.own.Incarnation && lsn.Sequence <= s.own.Sequence
		if lsn.Disk != s.own.Disk {
			isStored = s.AcceptLSN(caller.Node, lsn)
		}
		if !isStored {
			refusedIndexes = append(refusedIndexes, index)
		}
	}
	response := s.buildReply(s.own.Disk)
	response.RefusedIndexes = refusedIndexes
	s.replyWhenDurable(caller, response, true)
}
