package monitor

import (
	"cmp"
	"maps"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const failurePollInterval = catalog.HeartbeatInterval / 2

// GetFailures returns the node's failures as of now. The catalog's copy is the initial value in each term.
func (m *nodeMonitor) GetFailures(node cluster.Node) cluster.NodeFailures {
	failures, isKnown := m.Failures[node.ID]
	if !isKnown {
		failures = node.Failures
	}
	now, thresholds := m.Catalog.GetElapsedTime(), m.Loop.Tuning.Placement
	limits := backoff.PenaltyLimits{MinDelay: min(m.DeadNodeTimeout, thresholds.MaxPenaltyDelay), MaxDelay: thresholds.MaxPenaltyDelay, ResetAge: thresholds.PenaltyResetAge}
	// An unannounced restart is a failure, however few heartbeats it has missed.
	if startID := m.Catalog.GetContact(node.ID).Report.StartID; startID != 0 {
		if failures.StartID != 0 && failures.StartID != startID && failures.StartID != node.StoppedID {
			failures.Penalty = failures.Penalty.Update(now, true, limits)
		}
		failures.StartID = startID
	}
	// A node that was down in the previous term stays so until its first heartbeat.
	m.Failures[node.ID] = failures
	isDown := (m.IsDown(node.ID) && !m.IsStopped(node) && m.Loop.GetTime() >= m.isolationEnd) || (failures.Penalty.IsFailing && !m.Catalog.GetContact(node.ID).HasReport)
	failures.Penalty = failures.Penalty.Update(now, isDown, limits)
	m.Failures[node.ID] = failures
	return failures
}

// IsStopped reports whether the node's last known process has announced its stop, and the node is not dead yet.
func (m *nodeMonitor) IsStopped(node cluster.Node) bool {
	return node.StoppedID != 0 && cmp.Or(m.Failures[node.ID].StartID, node.StoppedID) == node.StoppedID && !m.IsDead(node.ID)
}

// detectIsolation treats the silence of most other nodes as a fault of the coordinators' own links.
func (m *nodeMonitor) detectIsolation(state *cluster.State) {
	otherCount, silentCount := 0, 0
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleCoordinator) || m.IsStopped(node) || m.IsDead(node.ID) || m.Failures[node.ID].Penalty.IsFailing {
			continue
		}
		if otherCount++; m.Catalog.GetContact(node.ID).Silence >= LiveNodeTimeout/2 {
			silentCount++
		}
	}
	if silentCount > max(otherCount/2, 1) {
		m.isolationEnd = m.Loop.GetTime() + LiveNodeTimeout
	}
}

// RecordFailures observes all nodes, and stores their penalties for later terms.
func (m *nodeMonitor) RecordFailures(task *eventloop.Task) {
	for ; ; task.Sleep(failurePollInterval) {
		state := m.View.GetState()
		maps.DeleteFunc(m.Failures, func(id domain.NodeID, _ cluster.NodeFailures) bool { return state.FindNode(id) == nil })
		m.detectIsolation(state)
		var command catalogstate.SetNodeFailures
		for _, node := range state.Nodes {
			if failures := m.GetFailures(node); failures.Penalty != node.Failures.Penalty || (node.Failures.StartID != 0 && failures != node.Failures) {
				command.Updates = append(command.Updates, catalogstate.FailureUpdate{Node: node.ID, Failures: failures})
			}
		}
		if len(command.Updates) > 0 {
			m.TryCommand(task, command)
		}
	}
}

// ForgetFailures ends the node's penalty in this term.
func (m *nodeMonitor) ForgetFailures(node domain.NodeID) { m.Failures[node] = cluster.NodeFailures{} }
