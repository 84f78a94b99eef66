package controller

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

// getFailures returns the node's failures as of now. The catalog's copy is the initial value in each term.
func (m *nodeMonitor) getFailures(node cluster.Node) cluster.NodeFailures {
	failures, isKnown := m.failures[node.ID]
	if !isKnown {
		failures = node.Failures
	}
	now, thresholds := m.Catalog.GetElapsedTime(), m.loop.Tuning.Placement
	limits := backoff.PenaltyLimits{MinDelay: min(m.DeadNodeTimeout, thresholds.MaxPenaltyDelay), MaxDelay: thresholds.MaxPenaltyDelay, ResetAge: thresholds.PenaltyResetAge}
	// An unannounced restart is a failure, however few heartbeats it has missed.
	if startID := m.Catalog.GetContact(node.ID).Report.StartID; startID != 0 {
		if failures.StartID != 0 && failures.StartID != startID && failures.StartID != node.StoppedID {
			failures.Penalty = failures.Penalty.Update(now, true, limits)
		}
		failures.StartID = startID
	}
	// A node that was down in the previous term stays so until its first heartbeat.
	m.failures[node.ID] = failures
	isDown := (m.isDown(node.ID) && !m.isStopped(node) && m.loop.GetTime() >= m.isolationEnd) || (failures.Penalty.IsFailing && !m.Catalog.GetContact(node.ID).HasReport)
	failures.Penalty = failures.Penalty.Update(now, isDown, limits)
	m.failures[node.ID] = failures
	return failures
}

// isStopped reports whether the node's last known process has announced its stop, and the node is not dead yet.
func (m *nodeMonitor) isStopped(node cluster.Node) bool {
	return node.StoppedID != 0 && cmp.Or(m.failures[node.ID].StartID, node.StoppedID) == node.StoppedID && !m.isDead(node.ID)
}

// detectIsolation takes the silence of most other nodes for a fault of the coordinators' own links.
func (m *nodeMonitor) detectIsolation(state *cluster.State) {
	otherCount, silentCount := 0, 0
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleCoordinator) || m.isStopped(node) || m.isDead(node.ID) || m.failures[node.ID].Penalty.IsFailing {
			continue
		}
		if otherCount++; m.Catalog.GetContact(node.ID).Silence >= liveNodeTimeout/2 {
			silentCount++
		}
	}
	if silentCount > max(otherCount/2, 1) {
		m.isolationEnd = m.loop.GetTime() + liveNodeTimeout
	}
}

// recordFailures observes all nodes, and stores their penalties for later terms.
func (m *nodeMonitor) recordFailures(task *eventloop.Task) {
	for ; ; task.Sleep(failurePollInterval) {
		state := m.View.GetState()
		maps.DeleteFunc(m.failures, func(id domain.NodeID, _ cluster.NodeFailures) bool { return state.FindNode(id) == nil })
		m.detectIsolation(state)
		var command catalogstate.SetNodeFailures
		for _, node := range state.Nodes {
			if failures := m.getFailures(node); failures.Penalty != node.Failures.Penalty || (node.Failures.StartID != 0 && failures != node.Failures) {
				command.Updates = append(command.Updates, catalogstate.FailureUpdate{Node: node.ID, Failures: failures})
			}
		}
		if len(command.Updates) > 0 {
			m.tryCommand(task, command)
		}
	}
}

// forgetFailures ends the node's penalty in this term.
func (m *nodeMonitor) forgetFailures(node domain.NodeID) { m.failures[node] = cluster.NodeFailures{} }
