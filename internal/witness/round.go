package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxRetryInterval bounds the time between the queries of a round, which grows with its duration.
const maxRetryInterval = 250 * time.Millisecond

// round collects the answers to one query under one list of coordinators.
type round struct {
	request   query
	startTime time.Duration
	answers   map[domain.NodeID]answer
	changes   eventloop.Signal
}

func (r *round) isMerge() bool { return r.request.Disk == 0 }

// isRetirement reports whether r belongs to retireStorageWitnesses.
func (s *Service) isRetirement(r *round) bool { return s.phase == phasePassed && !r.isMerge() }

// getEvidence adds the node's own answer to those of r.
func (s *Service) getEvidence(r *round) evidence {
	r.answers[s.loop.ID] = answer{state: s.getReportedState(), isListFinal: s.isListFinal()}
	e := evidence{
		members: s.getMembers(), self: s.loop.ID, kind: s.acceptance.kind, namedWitness: s.acceptance.namedWitness, isMerge: r.isMerge(), answers: r.answers,
	}
	if s.isRetirement(r) {
		e.kind = quorumOtherMajority
	} else if !r.isMerge() && s.disk.IsCurrent && (!s.disk.IsSuspect || s.phase != phaseComparing) {
		e.kind = quorumMajority
		// A start of v0.5.0 without the BootRecord may have reached only one other coordinator and the storage witnesses.
		e.excludesSelf = s.phase == phaseComparing && !s.hasOwnStorageQuorum(r)
	}
	return e
}

// listRecipients returns the nodes that r asks.
func (s *Service) listRecipients(r *round) []domain.NodeID {
	members := s.getMembers()
	nodes := slices.Concat(members.Coordinators, members.listPredecessors(), members.UnlistedNodes)
	if !r.isMerge() {
		nodes = slices.Concat(nodes, members.StorageNodes, s.host.ListPeers(), (&legacyQuorum{lists: s.getLegacyOwnerFields().StorageLists}).listNodes())
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node domain.NodeID) bool { return node == s.loop.ID })
}

// runRound repeats request until a quorum has answered, and then gives the other recipients gracePeriod. It has no
// timeout. It returns nil if the list of coordinators changes, if the host stops, or if a retirement must yield to a merge.
func (s *Service) runRound(task *eventloop.Task, request query, gracePeriod time.Duration) *round {
	request.IsNewWitness = s.state == StateNew
	coordinators := s.getCoordinatorList()
	if s.phase != phaseComparing {
		request.Coordinators, request.IsAccepted = coordinators, s.acceptance.namedWitness != 0
	}
	r := &round{request: request, startTime: s.loop.GetTime(), answers: map[domain.NodeID]answer{}}
	s.round = r
	defer func() { s.round = nil }()
	for sendTime, quorumTime := r.startTime, r.startTime; !s.host.IsStopping(); r.changes.Wait(task, retryInterval) {
		e, now := s.getEvidence(r), s.loop.GetTime()
		if !slices.Equal(e.members.Coordinators, coordinators.Nodes) || s.isRetirement(r) && !s.needsRetirement() {
			return nil
		}
		if now >= sendTime {
			sendTime = now + min(max((now-r.startTime)/8, retryInterval), maxRetryInterval)
			s.sendQueries(r)
		}
		if !s.isConfirmed(r) {
			quorumTime = now
		} else if now-quorumTime >= gracePeriod || !slices.ContainsFunc(s.listRecipients(r), e.isAbsent) {
			return r
		}
	}
	return nil
}

func (s *Service) isConfirmed(r *round) bool {
	return s.getEvidence(r).evaluate() == verdictConfirmed || !r.isMerge() && failpoint.IsEnabled("witness-check-times-out")
}

// sendQueries asks the recipients that have not answered, and the coordinators that may have become verified since their
// answer, or may have learned that the list is final.
func (s *Service) sendQueries(r *round) {
	members := s.getMembers()
	for _, node := range s.listRecipients(r) {
		last := r.answers[node]
		if last.state == StateVerified && last.isListFinal || last.hasCatalog && !r.isMerge() && !members.isWitness(node) {
			continue
		}
		s.loop.Call(node, new(r.request), callTimeout, func(message wire.Message, _ error) {
			response, ok := message.(*reply)
			if !ok {
				return
			}
			s.recordCoordinators(response.Coordinators)
			if s.compareOwnLSN(node, response.LSN); s.round != r || !r.isMerge() && response.LSN.Sequence < r.request.LSN.Sequence {
				return
			}
			if r.isMerge() {
				s.mergeReply(response)
			} else if s.phase == phaseComparing {
				s.matchAcceptedID(node)
			}
			r.answers[node] = newAnswer(response, members.Coordinators)
			r.changes.Broadcast()
		})
	}
}

// announceLSN returns true once all members of a quorum have held request.LSN at one time, and have answered after
// it. It returns false if a round was aborted.
func (s *Service) announceLSN(task *eventloop.Task, request query) bool {
	earlier := map[domain.NodeID]answer{}
	for {
		r := s.runRound(task, request, 0)
		if r == nil {
			return false
		}
		latest := maps.Clone(r.answers)
		if keepRepeatedAnswers(r.answers, earlier); s.isConfirmed(r) {
			return true
		}
		maps.Copy(earlier, latest)
	}
}

// keepRepeatedAnswers deletes the answers whose process has none in earlier.
func keepRepeatedAnswers(answers, earlier map[domain.NodeID]answer) {
	maps.DeleteFunc(answers, func(node domain.NodeID, current answer) bool {
		previous, found := earlier[node]
		return !found || previous.startID != current.startID
	})
}
