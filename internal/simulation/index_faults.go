package simulation

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

func init() { registerFaults([]fault{{name: "index changes", inject: injectIndexChanges}}) }

// indexRefusals answer a change before format version 6, one that a concurrent change has superseded, and one without disk space.
var indexRefusals = []string{"indexes need format version", "a later admin command", "the index does not fit"}

// drawIndexRequest names an index that the hints of the clients can use.
func drawIndexRequest(s *simulation) admin.IndexRequest {
	return drawElement(s.random,
		admin.IndexRequest{Resource: "pods", Label: labelAttribute.Name}, admin.IndexRequest{Resource: "pods", Field: nodeAttribute.Name},
		admin.IndexRequest{Resource: "events", Label: labelAttribute.Name})
}

// changeIndex adds an index and waits for it, or removes one.
func changeIndex(s *simulation, task *eventloop.Task) {
	request := drawIndexRequest(s)
	var goal admin.Goal
	if s.drawChance(0.25) {
		callAdmin(s, task, admin.MethodRemoveIndex, request, nil, indexRefusals...)
	} else if callAdmin(s, task, admin.MethodAddIndex, request, &goal, indexRefusals...).err == nil {
		awaitGoal(s, task, goal, func(state *cluster.State) bool { return slices.Contains(state.ListIndexes(), *goal.Index) })
	}
	var indexes []admin.Index
	if state := callAdmin(s, task, admin.MethodListIndexes, nil, &indexes).state; state != nil {
		checkReply(s, slices.EqualFunc(indexes, state.ListIndexes(), func(listed admin.Index, defined domain.Index) bool { return listed.Index == defined }),
			"indexes %+v are reported for %v", indexes, state.ListIndexes())
	}
}

// injectIndexChanges builds an index anew while its keys are written, listed and watched, at the present and at earlier revisions.
func injectIndexChanges(s *simulation, task *eventloop.Task) bool {
	request := drawIndexRequest(s)
	index, err := request.ResolveIndex(s.getState().GetLayout())
	if err != nil || callAdmin(s, task, admin.MethodRemoveIndex, request, nil, indexRefusals...).err != nil {
		return false
	}
	task.Sleep(200 * time.Millisecond)
	if callAdmin(s, task, admin.MethodAddIndex, request, nil, indexRefusals...).err != nil {
		return false
	}
	revisions := []domain.Revision{0, s.clients.history.GetFloor()}
	// Slow commits let writes fall between the read and the application of a backfill step.
	defer s.network.addDelayRule(30*time.Millisecond, func(_, _ domain.NodeID, message wire.Message) bool { return message.GetKind() == raftMessageKind })()
	for round := range 60 {
		for range 3 - round/15 {
			s.clients.scheduleRequestsInSpan(index.GetSpan())
		}
		listByIndex(s, index, drawElement(s.random, revisions...))
		task.Sleep(s.world.DrawDuration(0, 10*time.Millisecond))
	}
	replayByIndex(s, task, index, revisions[1])
	return true
}

// replayByIndex resumes watches after more writes, from revisions before and after the index became complete.
func replayByIndex(s *simulation, task *eventloop.Task, index domain.Index, earlierRevision domain.Revision) {
	task.Sleep(200 * time.Millisecond)
	revisions := []domain.Revision{earlierRevision, s.clients.history.GetFloor()}
	for range 20 {
		s.clients.scheduleRequestsInSpan(index.GetSpan())
	}
	task.Sleep(s.world.DrawDuration(0, 3*time.Second))
	if s.isStopping || s.clients.isCheckingRecovery || !s.clients.hasClients {
		return
	}
	w := &watchStream{}
	for range 4 {
		record := s.clients.history.AddWatch(index.GetSpan(), drawElement(s.random, revisions...))
		record.Hint = drawIndexedHint(s, index)
		record.MayOmit = newOmissionTest(record.Hint)
		w.watches = append(w.watches, record)
	}
	s.clients.connectStream(w)
	s.clients.callStream(w, (*watch.Stream).RequestProgress)
	task.Sleep(300 * time.Millisecond)
	s.clients.disconnectStream(w)
}

func drawIndexedHint(s *simulation, index domain.Index) *selector.Hint {
	return &selector.Hint{Requirements: []selector.Requirement{{Attribute: index.GetAttribute(), Values: []string{drawElement(s.random, attributeValues...)}}}}
}

func listByIndex(s *simulation, index domain.Index, revision domain.Revision) {
	p := s.drawProcess(cluster.RoleGateway)
	if p == nil || p.requestCount >= maxOpenRequestCount || s.isStopping || s.clients.isCheckingRecovery || !s.clients.hasClients {
		return
	}
	s.clients.listPages(p, gateway.ListRequest{Span: keyspace.NewPrefixSpan(index.Prefix), Revision: revision, Hint: drawIndexedHint(s, index)})
}
