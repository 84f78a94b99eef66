package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxNodeID bounds the node IDs of a scenario.
const maxNodeID = 95

// network holds the faults that act on single links and messages.
type network struct {
	// blockCounts holds the number of faults that block each link, by sender and recipient.
	blockCounts [maxNodeID + 1][maxNodeID + 1]int
	// linkDelays holds the constant delay of each link, indexed in the same way.
	linkDelays [maxNodeID + 1][maxNodeID + 1]time.Duration
	delayRules []*delayRule
	triggers   []*trigger
	// seenKinds holds each kind of message that has been sent.
	seenKinds []wire.Kind
	// sentSteps holds the last few steps of moves, for late duplicates.
	sentSteps []sentStep
}

// delayRule delays the selected messages by up to maxDelay.
type delayRule struct {
	isSelected func(from, to domain.NodeID, message wire.Message) bool
	maxDelay   time.Duration
}

// trigger receives each message until it returns true.
type trigger func(from, to domain.NodeID, message wire.Message) (isDone bool)

type sentStep struct {
	from    domain.NodeID
	request wire.MoveRequest
}

func (s *simulation) addToTrace(values ...uint64) {
	const prime = 1099511628211
	for _, value := range values {
		s.result.TraceHash = (s.result.TraceHash ^ value) * prime
	}
}

func (s *simulation) filterMessage(from, to domain.NodeID, message wire.Message) bool {
	kind, isBlocked := message.GetKind(), s.blockCounts[from][to] > 0
	s.addToTrace(uint64(s.world.GetTime()), uint64(from), uint64(to), uint64(kind))
	if s.options.LogsMessages {
		s.logger.Debug("message", "from", from, "to", to, "is_blocked", isBlocked, "content", fmt.Sprintf("%T%.400s", message, fmt.Sprintf("%+v", message)))
	}
	if !slices.Contains(s.seenKinds, kind) {
		s.seenKinds = append(s.seenKinds, kind)
	}
	if request, ok := message.(*wire.MoveRequest); ok {
		s.observeStep(from, *request)
	}
	if request, ok := message.(*wire.WriteRequest); ok && s.drawChance(4*s.conditions.DuplicationRate) {
		s.duplicateWriteLater(from, to, *request)
	}
	s.triggers = slices.DeleteFunc(s.triggers, func(t *trigger) bool { return (*t)(from, to, message) })
	return !isBlocked
}

// observeStep aims writes at the short time around a fence, and delivers late duplicates of earlier
// steps while the source is fenced.
func (s *simulation) observeStep(from domain.NodeID, request wire.MoveRequest) {
	const keptStepCount = 64
	if s.isStopping {
		return
	}
	step := sentStep{from, request}
	if slices.Contains(s.sentSteps, step) {
		return
	}
	s.sentSteps = append(s.sentSteps[max(len(s.sentSteps)-keptStepCount, 0):], step)
	if request.Step >= wire.StepFence && s.hasClients {
		s.scheduleRequestsInSpan(request.Span)
	}
	if request.Step != wire.StepConfirm || s.conditions.DuplicationRate == 0 {
		return
	}
	for range 4 {
		late := drawElement(s.random, s.sentSteps...)
		if shard := s.getState().FindShard(late.request.Shard); shard != nil && s.getMachine(late.from).process != nil {
			sender := s.getMachine(late.from).process
			s.runOnProcess(sender, func() { sender.Loop.Notify(s.findLeader(shard).ID, &late.request) })
		}
	}
}

// duplicateWriteLater delivers a copy of request seconds later, when its term may have ended.
func (s *simulation) duplicateWriteLater(from, to domain.NodeID, request wire.WriteRequest) {
	s.world.Schedule(s.world.DrawDuration(0, 3*time.Second), func() {
		if p := s.getMachine(to).process; p != nil && !s.isStopping {
			s.runOnProcess(p, func() { p.Loop.Deliver(from, wire.Envelope{Message: &request}) })
		}
	})
}

func (s *simulation) getExtraDelay(from, to domain.NodeID, message wire.Message) (delay time.Duration) {
	for _, rule := range s.delayRules {
		if rule.isSelected(from, to, message) {
			delay += s.world.DrawDuration(0, rule.maxDelay)
		}
	}
	return delay + s.linkDelays[from][to]
}

// addDelayRule delays the selected messages until undo is called.
func (s *simulation) addDelayRule(maxDelay time.Duration, isSelected func(from, to domain.NodeID, message wire.Message) bool) (undo func()) {
	rule := &delayRule{isSelected: isSelected, maxDelay: maxDelay}
	s.delayRules = append(s.delayRules, rule)
	return func() {
		s.delayRules = slices.DeleteFunc(s.delayRules, func(other *delayRule) bool { return other == rule })
	}
}

// blockLinks drops the messages from each of senders to each of recipients until undo is called.
func (s *simulation) blockLinks(senders, recipients []*machine) (undo func()) {
	addCounts := func(delta int) {
		for _, sender := range senders {
			for _, recipient := range recipients {
				s.blockCounts[sender.ID][recipient.ID] += delta
			}
		}
	}
	s.logger.Debug("blocking links", "from", listIDs(senders), "to", listIDs(recipients))
	addCounts(1)
	return func() {
		s.logger.Debug("unblocking links", "from", listIDs(senders), "to", listIDs(recipients))
		addCounts(-1)
	}
}

// partitionMachines blocks both directions between the two sides until undo is called.
func (s *simulation) partitionMachines(side, otherSide []*machine) (undo func()) {
	undoForward, undoBackward := s.blockLinks(side, otherSide), s.blockLinks(otherSide, side)
	return func() {
		undoForward()
		undoBackward()
	}
}

// awaitMessage suspends task until a selected message is sent, and returns false if timeout passes first.
func (s *simulation) awaitMessage(task *eventloop.Task, timeout time.Duration, isSelected trigger) bool {
	isExpired := false
	defer func() { isExpired = true }()
	return s.awaitCallback(task, timeout, func(done func()) {
		s.triggers = append(s.triggers, new(trigger(func(from, to domain.NodeID, message wire.Message) bool {
			if !isExpired && !isSelected(from, to, message) {
				return false
			}
			done()
			return true
		})))
	})
}

func listIDs(machines []*machine) (ids []domain.NodeID) {
	for _, m := range machines {
		ids = append(ids, m.ID)
	}
	return ids
}

func excludeMachines(machines []*machine, excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}
