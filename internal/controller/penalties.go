package controller

import (
	"maps"

	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/health"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const failurePollInterval = catalog.HeartbeatInterval / 2

// getFailures returns the node's failures as of now. The catalog's copy is the initial value in each term.
func (c *controller) getFailures(node cluster.Node) cluster.NodeFailures {
	failures, isKnown := c.failures[node.ID]
	if !isKnown {
		failures = node.Failures
	}
	now, thresholds := c.Catalog.GetElapsedTime(), c.loop.Tuning.Placement
	limits := health.PenaltyLimits{MinDelay: min(c.DeadNodeTimeout, thresholds.MaxPenaltyDelay), MaxDelay: thresholds.MaxPenaltyDelay, ResetAge: thresholds.PenaltyResetAge}
	// A restart is a failure, however few heartbeats it has missed.
	if startID := c.Catalog.GetContact(node.ID).Report.StartID; startID != 0 {
		if failures.StartID != 0 && failures.StartID != startID {
			failures.Penalty = failures.Penalty.Update(now, true, limits)
		}
		failures.StartID = startID
	}
	// A node that was down in the previous term stays so until its first heartbeat.
	isDown := c.isDown(node.ID) || (failures.Penalty.IsFailing && !c.Catalog.GetContact(node.ID).HasReport)
	failures.Penalty = failures.Penalty.Update(now, isDown, limits)
	c.failures[node.ID] = failures
	return failures
}

// recordFailures observes all nodes, and stores their penalties for later terms.
func (c *controller) recordFailures(task *eventloop.Task) {
	for ; ; task.Sleep(failurePollInterval) {
		state := c.View.GetState()
		maps.DeleteFunc(c.failures, func(id wire.NodeID, _ cluster.NodeFailures) bool { return state.FindNode(id) == nil })
		var command catalog.SetNodeFailures
		for _, node := range state.Nodes {
			if failures := c.getFailures(node); failures.Penalty != node.Failures.Penalty {
				command.Updates = append(command.Updates, catalog.FailureUpdate{Node: node.ID, Failures: failures})
			}
		}
		if len(command.Updates) > 0 && c.loop.IsVersionActive(wire.Version4) {
			c.tryCommand(task, command)
		}
	}
}

// forgetFailures ends the node's penalty in this term.
func (c *controller) forgetFailures(node wire.NodeID) { c.failures[node] = cluster.NodeFailures{} }
