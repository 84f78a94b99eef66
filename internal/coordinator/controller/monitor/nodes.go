package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// LiveNodeTimeout is the silence after which a node counts as down.
	LiveNodeTimeout = 5 * time.Second
	// MaxReportAge is the age up to which a heartbeat describes its node.
	MaxReportAge = 2 * catalog.HeartbeatInterval
)

// nodeMonitor derives the state of the nodes from their heartbeats. It owns their penalties.
type nodeMonitor struct {
	*Term
	Failures map[domain.NodeID]cluster.NodeFailures
	// isolationEnd follows the last time at which most nodes were silent.
	isolationEnd time.Duration
}

// IsLive reports whether the node has sent a heartbeat lately. At the start of a term, all have.
func (m *nodeMonitor) IsLive(node domain.NodeID) bool {
	return m.Catalog.GetContact(node).Silence < LiveNodeTimeout
}

// IsDead reports whether the node has been silent for so long that its replicas are replaced.
func (m *nodeMonitor) IsDead(node domain.NodeID) bool {
	return m.Catalog.GetContact(node).Silence >= m.DeadNodeTimeout
}

func (m *nodeMonitor) IsDown(node domain.NodeID) bool { return !m.IsLive(node) || m.IsDead(node) }

func (m *nodeMonitor) FindRecentReport(node domain.NodeID) (report catalog.Report, isFound bool) {
	contact := m.Catalog.GetContact(node)
	return contact.Report, contact.HasReport && contact.Silence <= MaxReportAge
}

// WaitForReports waits for a heartbeat of each live node that arrives in this term and not before minTime.
// Heartbeats carry the process IDs. It returns the nodes that have sent none when it is overdue.
func (m *nodeMonitor) WaitForReports(task *eventloop.Task, minTime time.Duration) []domain.NodeID {
	for ; ; task.Sleep(RetryInterval) {
		var silentNodes []domain.NodeID
		isOverdue, maxSilence := true, m.Loop.GetTime()-minTime
		for _, node := range m.View.GetState().Nodes {
			if contact := m.Catalog.GetContact(node.ID); m.IsLive(node.ID) && (!contact.HasReport || contact.Silence > maxSilence) {
				silentNodes = append(silentNodes, node.ID)
				isOverdue = isOverdue && contact.Silence >= catalog.HeartbeatInterval*3/2
			}
		}
		if isOverdue {
			return silentNodes
		}
	}
}

// ListUnconfirmedHosts returns the storage nodes that count as live, but may never run a new replica: those that lack their
// registered disk or still check it, and those that neither answer a probe nor send their next heartbeat.
// The founders of a shard cannot be replaced until a majority of them has run.
func (m *nodeMonitor) ListUnconfirmedHosts(task *eventloop.Task) (nodes []domain.NodeID) {
	for _, host := range m.ListHosts(m.View.GetState(), cluster.RoleStorage) {
		nodes = append(nodes, host.ID)
	}
	startTime, disks := m.Loop.GetTime(), m.Catalog.ProbeDisks(task, nodes)
	hasRegisteredDisk := func(id domain.NodeID) bool {
		node := m.View.GetState().FindNode(id)
		return node != nil && node.Disk == disks[id]
	}
	if nodes = slices.DeleteFunc(nodes, hasRegisteredDisk); len(nodes) == 0 {
		return nil
	}
	silentNodes := m.WaitForReports(task, startTime)
	maps.Copy(disks, m.Catalog.ProbeDisks(task, nodes))
	return slices.DeleteFunc(nodes, func(id domain.NodeID) bool {
		_, hasAnswered := disks[id]
		return hasRegisteredDisk(id) || !hasAnswered && !slices.Contains(silentNodes, id)
	})
}

// ListFounderHosts is ListHosts for a new shard, with the result of ListUnconfirmedHosts.
func (m *nodeMonitor) ListFounderHosts(state *cluster.State, unconfirmed []domain.NodeID) []placement.Node {
	return slices.DeleteFunc(m.ListHosts(state, cluster.RoleStorage), func(host placement.Node) bool { return slices.Contains(unconfirmed, host.ID) })
}

func (m *nodeMonitor) IsUnderDiskPressure(node cluster.Node) bool {
	return node.HasRole(cluster.RoleStorage) && m.IsLive(node.ID) && m.Catalog.GetContact(node.ID).Report.IsLowOnSpace
}

// IsLowOnSpace reports whether any replica of shard is on a node under disk pressure. One suffices,
// since a node whose disk fills up stops.
func (m *nodeMonitor) IsLowOnSpace(state *cluster.State, shard cluster.Shard) bool {
	return slices.ContainsFunc(shard.ListVoters(), func(voter domain.ReplicaID) bool { return m.IsUnderDiskPressure(*state.FindNode(voter.GetNode())) })
}

// ListHosts returns the live nodes with role that may receive a new replica.
func (m *nodeMonitor) ListHosts(state *cluster.State, role cluster.Role) []placement.Node {
	replicaCounts := CountReplicas(state)
	var hosts []placement.Node
	for _, node := range state.Nodes {
		if m.CanHost(node, role) {
			hosts = append(hosts, m.DescribeHost(node, replicaCounts))
		}
	}
	return hosts
}

func (m *nodeMonitor) CanHost(node cluster.Node, role cluster.Role) bool {
	return node.HasRole(role) && node.Disk != 0 && !node.IsDraining && !m.IsDown(node.ID) && !m.Catalog.GetContact(node.ID).Report.IsNearFull
}

// DescribeHost accepts a nil replicaCounts.
func (m *nodeMonitor) DescribeHost(node cluster.Node, replicaCounts map[domain.NodeID]int) placement.Node {
	return placement.Node{ID: node.ID, Zone: node.Zone, ReplicaCount: replicaCounts[node.ID], Penalty: m.GetFailures(node).Penalty}
}

// ListMembers returns the nodes of the replicas that are not leaving. replicaCounts may be nil.
func (m *nodeMonitor) ListMembers(state *cluster.State, shard cluster.Shard, replicaCounts map[domain.NodeID]int) (members []placement.Node) {
	for _, voter := range shard.ListVoters() {
		members = append(members, m.DescribeHost(*state.FindNode(voter.GetNode()), replicaCounts))
	}
	return members
}

// ListSpareNodes returns the hosts without a replica of shard.
func (m *nodeMonitor) ListSpareNodes(state *cluster.State, shard cluster.Shard) []placement.Node {
	return slices.DeleteFunc(m.ListHosts(state, GetHostRole(shard.ID)), func(host placement.Node) bool { return shard.HasReplicaOn(host.ID) })
}

// CountReplicas returns each node's number of shard replicas that are not leaving.
func CountReplicas(state *cluster.State) map[domain.NodeID]int {
	counts := map[domain.NodeID]int{}
	for _, shard := range state.ListDataShards() {
		for _, voter := range shard.ListVoters() {
			counts[voter.GetNode()]++
		}
	}
	return counts
}

// GetHostRole returns the role that a node needs for a replica of shard.
func GetHostRole(shard domain.ShardID) cluster.Role {
	if shard == domain.CatalogShard {
		return cluster.RoleCoordinator
	}
	return cluster.RoleStorage
}

// ListPeerSamples returns the recent latencies of the Raft peers of node. A cold node is busy with its load as a leader, and
// serves no requests as a follower. So if either node is cold, only their disks compare, and only if no lack of CPU explains that latency.
func (m *nodeMonitor) ListPeerSamples(state *cluster.State, node domain.NodeID) (samples []health.Sample) {
	// A log write waits for a core up to maxCPUWaitCount times.
	const maxCPUWaitCount = 4
	own := m.Catalog.GetContact(node).Report
	for _, peer := range health.ListPeers(state, node) {
		switch report, isFound := m.FindRecentReport(peer); {
		case !isFound:
		case !own.IsCold && !report.IsCold:
			samples = append(samples, report.Latencies)
		case own.Latencies.Disk > maxCPUWaitCount*own.Latencies.CPU:
			samples = append(samples, health.Sample{Disk: report.Latencies.Disk})
		}
	}
	return samples
}

// IsStillSlow is false for a node that has a SlowResource only because its penalty lasts.
func (m *nodeMonitor) IsStillSlow(state *cluster.State, node cluster.Node) bool {
	return node.SlowResource != "" && !health.HasRecovered(m.Loop.Tuning.Placement, m.Catalog.GetContact(node.ID).Report.Latencies, m.ListPeerSamples(state, node.ID))
}
