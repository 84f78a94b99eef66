package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	// liveNodeTimeout is the silence after which a node counts as down.
	liveNodeTimeout = 5 * time.Second
	// maxReportAge is the age up to which a heartbeat describes its node.
	maxReportAge = 2 * catalog.HeartbeatInterval
)

// nodeMonitor derives the state of the nodes from their heartbeats. It owns their penalties.
type nodeMonitor struct {
	*term
	failures map[domain.NodeID]cluster.NodeFailures
	// isolationEnd follows the last time at which most nodes were silent.
	isolationEnd time.Duration
}

// isLive reports whether the node has sent a heartbeat lately. At the start of a term, all have.
func (m *nodeMonitor) isLive(node domain.NodeID) bool {
	return m.Catalog.GetContact(node).Silence < liveNodeTimeout
}

// isDead reports whether the node has been silent for so long that its replicas are replaced.
func (m *nodeMonitor) isDead(node domain.NodeID) bool {
	return m.Catalog.GetContact(node).Silence >= m.DeadNodeTimeout
}

func (m *nodeMonitor) isDown(node domain.NodeID) bool { return !m.isLive(node) || m.isDead(node) }

func (m *nodeMonitor) findRecentReport(node domain.NodeID) (report catalog.Report, isFound bool) {
	contact := m.Catalog.GetContact(node)
	return contact.Report, contact.HasReport && contact.Silence <= maxReportAge
}

// waitForReports waits for a heartbeat of each live node that arrives in this term and not before minTime.
// Heartbeats carry the process IDs. It returns the nodes that have sent none when it is overdue.
func (m *nodeMonitor) waitForReports(task *eventloop.Task, minTime time.Duration) []domain.NodeID {
	for ; ; task.Sleep(retryInterval) {
		var silentNodes []domain.NodeID
		isOverdue, maxSilence := true, m.loop.GetTime()-minTime
		for _, node := range m.View.GetState().Nodes {
			if contact := m.Catalog.GetContact(node.ID); m.isLive(node.ID) && (!contact.HasReport || contact.Silence > maxSilence) {
				silentNodes = append(silentNodes, node.ID)
				isOverdue = isOverdue && contact.Silence >= catalog.HeartbeatInterval*3/2
			}
		}
		if isOverdue {
			return silentNodes
		}
	}
}

// listUnresponsiveHosts returns the storage nodes that count as live, but neither answer a probe nor send their next
// heartbeat. The founders of a shard cannot be replaced until a majority of them has run.
func (m *nodeMonitor) listUnresponsiveHosts(task *eventloop.Task) (nodes []domain.NodeID) {
	for _, host := range m.listHosts(m.View.GetState(), cluster.RoleStorage) {
		nodes = append(nodes, host.ID)
	}
	startTime := m.loop.GetTime()
	for _, reply := range m.Catalog.ProbeVersions(task, nodes) {
		nodes = slices.DeleteFunc(nodes, func(id domain.NodeID) bool { return id == reply.Node })
	}
	if len(nodes) == 0 {
		return nil
	}
	silentNodes := m.waitForReports(task, startTime)
	return slices.DeleteFunc(nodes, func(id domain.NodeID) bool { return !slices.Contains(silentNodes, id) })
}

// listFounderHosts is listHosts for a new shard, with the result of listUnresponsiveHosts.
func (m *nodeMonitor) listFounderHosts(state *cluster.State, unresponsive []domain.NodeID) []placement.Node {
	return slices.DeleteFunc(m.listHosts(state, cluster.RoleStorage), func(host placement.Node) bool { return slices.Contains(unresponsive, host.ID) })
}

func (m *nodeMonitor) isUnderDiskPressure(node cluster.Node) bool {
	return node.HasRole(cluster.RoleStorage) && m.isLive(node.ID) && m.Catalog.GetContact(node.ID).Report.IsLowOnSpace
}

// isLowOnSpace reports whether any replica of shard is on a node under disk pressure. One suffices,
// since a node whose disk fills up stops.
func (m *nodeMonitor) isLowOnSpace(state *cluster.State, shard cluster.Shard) bool {
	return slices.ContainsFunc(shard.ListVoters(), func(voter domain.ReplicaID) bool { return m.isUnderDiskPressure(*state.FindNode(voter.GetNode())) })
}

// listHosts returns the live nodes with role that may receive a new replica.
func (m *nodeMonitor) listHosts(state *cluster.State, role cluster.Role) []placement.Node {
	replicaCounts := countReplicas(state)
	var hosts []placement.Node
	for _, node := range state.Nodes {
		if m.canHost(node, role) {
			hosts = append(hosts, m.describeHost(node, replicaCounts))
		}
	}
	return hosts
}

func (m *nodeMonitor) canHost(node cluster.Node, role cluster.Role) bool {
	return node.HasRole(role) && node.Disk != 0 && !node.IsDraining && !m.isDown(node.ID) && !m.Catalog.GetContact(node.ID).Report.IsNearFull
}

// describeHost accepts a nil replicaCounts.
func (m *nodeMonitor) describeHost(node cluster.Node, replicaCounts map[domain.NodeID]int) placement.Node {
	return placement.Node{ID: node.ID, Zone: node.Zone, ReplicaCount: replicaCounts[node.ID], Penalty: m.getFailures(node).Penalty}
}

// listMembers returns the nodes of the replicas that are not leaving. replicaCounts may be nil.
func (m *nodeMonitor) listMembers(state *cluster.State, shard cluster.Shard, replicaCounts map[domain.NodeID]int) (members []placement.Node) {
	for _, voter := range shard.ListVoters() {
		members = append(members, m.describeHost(*state.FindNode(voter.GetNode()), replicaCounts))
	}
	return members
}

// listSpareNodes returns the hosts without a replica of shard.
func (m *nodeMonitor) listSpareNodes(state *cluster.State, shard cluster.Shard) []placement.Node {
	return slices.DeleteFunc(m.listHosts(state, getHostRole(shard.ID)), func(host placement.Node) bool { return shard.HasReplicaOn(host.ID) })
}

// countReplicas returns each node's number of shard replicas that are not leaving.
func countReplicas(state *cluster.State) map[domain.NodeID]int {
	counts := map[domain.NodeID]int{}
	for _, shard := range listDataShards(state) {
		for _, voter := range shard.ListVoters() {
			counts[voter.GetNode()]++
		}
	}
	return counts
}
