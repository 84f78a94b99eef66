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
	*simulation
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

func (n *network) filterMessage(from, to domain.NodeID, message wire.Message) bool {
	kind, isBlocked := message.GetKind(), n.blockCounts[from][to] > 0
	n.addToTrace(uint64(n.world.GetTime()), uint64(from), uint64(to), uint64(kind))
	if n.options.LogsMessages {
		n.logger.Debug("message", "from", from, "to", to, "is_blocked", isBlocked, "content", fmt.Sprintf("%T%.400s", message, fmt.Sprintf("%+v", message)))
	}
	if !slices.Contains(n.seenKinds, kind) {
		n.seenKinds = append(n.seenKinds, kind)
	}
	if request, ok := message.(*wire.MoveRequest); ok {
		n.observeStep(from, *request)
	}
	if request, ok := message.(*wire.WriteRequest); ok && n.drawChance(4*n.conditions.DuplicationRate) {
		n.duplicateWriteLater(from, to, *request)
	}
	n.triggers = slices.DeleteFunc(n.triggers, func(t *trigger) bool { return (*t)(from, to, message) })
	return !isBlocked
}

// observeStep aims writes at the short time around a fence, and delivers late duplicates of earlier
// steps while the source is fenced.
func (n *network) observeStep(from domain.NodeID, request wire.MoveRequest) {
	const keptStepCount = 64
	if n.isStopping {
		return
	}
	step := sentStep{from, request}
	if slices.Contains(n.sentSteps, step) {
		return
	}
	n.sentSteps = append(n.sentSteps[max(len(n.sentSteps)-keptStepCount, 0):], step)
	if request.Step >= wire.StepFence && n.clients.hasClients {
		n.clients.scheduleRequestsInSpan(request.Span)
	}
	if request.Step != wire.StepConfirm || n.conditions.DuplicationRate == 0 {
		return
	}
	for range 4 {
		late := drawElement(n.random, n.sentSteps...)
		if shard := n.getState().FindShard(late.request.Shard); shard != nil && n.getMachine(late.from).process != nil {
			sender := n.getMachine(late.from).process
			n.runOnProcess(sender, func() { sender.Loop.Notify(n.findLeader(shard).ID, &late.request) })
		}
	}
}

// duplicateWriteLater delivers a copy of request seconds later, when its term may have ended.
func (n *network) duplicateWriteLater(from, to domain.NodeID, request wire.WriteRequest) {
	n.world.Schedule(n.world.DrawDuration(0, 3*time.Second), func() {
		if p := n.getMachine(to).process; p != nil && !n.isStopping {
			n.runOnProcess(p, func() { p.Loop.Deliver(from, wire.Envelope{Message: &request}) })
		}
	})
}

func (n *network) getExtraDelay(from, to domain.NodeID, message wire.Message) (delay time.Duration) {
	for _, rule := range n.delayRules {
		if rule.isSelected(from, to, message) {
			delay += n.world.DrawDuration(0, rule.maxDelay)
		}
	}
	return delay + n.linkDelays[from][to]
}

// addDelayRule delays the selected messages until undo is called.
func (n *network) addDelayRule(maxDelay time.Duration, isSelected func(from, to domain.NodeID, message wire.Message) bool) (undo func()) {
	rule := &delayRule{isSelected: isSelected, maxDelay: maxDelay}
	n.delayRules = append(n.delayRules, rule)
	return func() {
		n.delayRules = slices.DeleteFunc(n.delayRules, func(other *delayRule) bool { return other == rule })
	}
}

// blockLinks drops the messages from each of senders to each of recipients until undo is called.
func (n *network) blockLinks(senders, recipients []*machine) (undo func()) {
	addCounts := func(delta int) {
		for _, sender := range senders {
			for _, recipient := range recipients {
				n.blockCounts[sender.ID][recipient.ID] += delta
			}
		}
	}
	n.logger.Debug("blocking links", "from", listIDs(senders), "to", listIDs(recipients))
	addCounts(1)
	return func() {
		n.logger.Debug("unblocking links", "from", listIDs(senders), "to", listIDs(recipients))
		addCounts(-1)
	}
}

// partitionMachines blocks both directions between the two sides until undo is called.
func (n *network) partitionMachines(side, otherSide []*machine) (undo func()) {
	undoForward, undoBackward := n.blockLinks(side, otherSide), n.blockLinks(otherSide, side)
	return func() {
		undoForward()
		undoBackward()
	}
}

// awaitMessage suspends task until a selected message is sent, and returns false if timeout passes first.
func (n *network) awaitMessage(task *eventloop.Task, timeout time.Duration, isSelected trigger) bool {
	isExpired := false
	defer func() { isExpired = true }()
	return n.awaitCallback(task, timeout, func(done func()) {
		n.triggers = append(n.triggers, new(trigger(func(from, to domain.NodeID, message wire.Message) bool {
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
