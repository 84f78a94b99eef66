package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const (
	probeTimeout = 500 * time.Millisecond
	// maxProbeTimeout allows for a distant node. Two such rounds are shorter than reportTimeout.
	maxProbeTimeout = 4 * time.Second
	probeInterval   = 25 * time.Millisecond
	// foundingDelay lets the heartbeats of an existing cluster's nodes arrive, when the configuration
	// lists none of those nodes. It exceeds the longest gap between those.
	foundingDelay = HeartbeatInterval + 3*maxRetryDelay
	// reportTimeout is how long a clusterReport forbids founding. No data depends on it, since the founder waits for each configured node with a disk.
	reportTimeout = 10 * time.Second
)

// bootstrapper founds a cluster together with the other coordinators, unless any node already belongs to one.
type bootstrapper struct {
	loop      *eventloop.Loop
	options   *Options
	startTime time.Duration
	changed   *eventloop.Signal
	client    interface {
		getPosition() position
		describeNode() cluster.Node
		logThrottled(message string, attributes ...any)
	}

	// founding is the record that this node created or adopted, or nil.
	founding *catalogstate.BootstrapCluster
	// reports has at most one element for each node. Each forbids founding.
	reports []clusterReport
}

// clusterReport is a node's last statement that a cluster exists.
type clusterReport struct {
	node        domain.NodeID
	clusterID   uint64
	arrivalTime time.Duration
}

// noteCluster records that node knows of the cluster id, unless that is zero or this node has joined a cluster.
func (b *bootstrapper) noteCluster(node domain.NodeID, id uint64) {
	if id != 0 && b.loop.GetClusterID() == 0 {
		b.deleteReport(node)
		b.reports = append(b.reports, clusterReport{node: node, clusterID: id, arrivalTime: b.loop.GetTime()})
	}
}

func (b *bootstrapper) deleteReport(node domain.NodeID) {
	b.reports = slices.DeleteFunc(b.reports, func(report clusterReport) bool { return report.node == node })
}

// findReport returns an unexpired report of a node outside excludedNodes, or the zero value.
func (b *bootstrapper) findReport(excludedNodes ...domain.NodeID) clusterReport {
	for _, report := range b.reports {
		if b.loop.GetTime()-report.arrivalTime <= reportTimeout && !slices.Contains(excludedNodes, report.node) {
			return report
		}
	}
	return clusterReport{}
}

func (b *bootstrapper) handleProbe(caller eventloop.Caller, _ *probeRequest) {
	// The founder asks each coordinator itself. A relayed report of one would circulate after its source has stopped.
	clusterID := cmp.Or(b.loop.GetClusterID(), b.findReport(b.options.Coordinators...).clusterID)
	reply := &probeReply{Node: b.client.describeNode(), ClusterID: clusterID, Founding: b.founding, MaxVersion: b.options.MaxVersion}
	b.loop.Reply(caller, reply)
}

// bootstrapCluster creates or adopts the founding record, and then the founding catalog replica.
// It ends as soon as the node has seen a state, which from then on determines its replicas.
func (b *bootstrapper) bootstrapCluster(task *eventloop.Task) {
	host := b.options.Host
	for delay := probeInterval; b.client.getPosition().ClusterID == 0; {
		disk := host.GetDisk()
		if disk == 0 {
			b.changed.Wait(task, time.Minute)
			continue
		}
		if b.founding == nil {
			founding := b.findFounding(task)
			if founding == nil {
				task.Sleep(delay)
				delay = min(delay+probeInterval/5, maxRetryDelay)
				continue
			}
			b.loop.RaiseActiveVersion(founding.FormatVersion)
			task.Wait(func(resolve func()) { host.SetValue(foundingKey, catalogstate.EncodeVersioned(founding), resolve) })
			b.founding = founding
			b.loop.JoinCluster(founding.ClusterID)
			continue
		}
		group := cluster.Shard{Replicas: b.founding.ListReplicas()}
		for _, replica := range group.Replicas {
			if replica.ID.GetNode() == b.loop.ID && replica.Disk == disk && b.founding.ClusterID == b.loop.GetClusterID() {
				host.Bootstrap(domain.CatalogShard, replica.ID, group.ListVoters(), nil)
			}
		}
		return
	}
}

// findFounding returns a peer's founding record that names this node's disk, or a new record if
// this node must found the cluster, or nil.
func (b *bootstrapper) findFounding(task *eventloop.Task) *catalogstate.BootstrapCluster {
	coordinators := b.options.Coordinators
	founding := &catalogstate.BootstrapCluster{ClusterID: b.loop.Random.Uint64()>>11 | 1, KeyPrefix: b.options.KeyPrefix, Settings: b.options.Settings}
	var missing []domain.NodeID
	timeout := getStartProbeTimeout(b.loop.GetTime() - b.startTime)
	replies := b.probeNodes(task, coordinators, timeout)
	for index, reply := range replies {
		switch {
		case reply != nil && reply.Founding != nil && slices.ContainsFunc(reply.Founding.Coordinators, b.isOwnDisk):
			return reply.Founding
		case reply == nil || reply.Node.Disk == 0 || !reply.Node.HasRole(cluster.RoleCoordinator):
			missing = append(missing, coordinators[index])
		default:
			founding.Coordinators = append(founding.Coordinators, reply.Node)
		}
	}
	uptime := b.loop.GetTime() - b.startTime
	isFounder := coordinators[0] == b.loop.ID && len(missing) == 0 && (len(b.options.OtherNodes) > 0 || uptime >= foundingDelay)
	if isFounder {
		// A silent storage node may hold the data of a cluster whose coordinators have lost their disks.
		for index, reply := range b.probeNodes(task, b.options.OtherNodes, timeout) {
			if node := b.options.OtherNodes[index]; reply == nil && !slices.Contains(b.options.DisklessNodes, node) {
				missing, isFounder = append(missing, node), false
			}
			replies = append(replies, reply)
		}
	}
	founding.FormatVersion = findCommonVersion(replies)
	founding.TracksLeases = true
	// A pause of this process can expire the reports of this round.
	hasClusterReply := slices.ContainsFunc(replies, func(reply *probeReply) bool { return reply != nil && reply.ClusterID != 0 })
	switch report := cmp.Or(b.findReport(coordinators...), b.findReport()); {
	case isFounder && !hasClusterReply && report.clusterID == 0 && b.loop.GetClusterID() == 0:
		voters := b.options.SelectVoters(founding.Coordinators)
		founding.Coordinators = slices.DeleteFunc(founding.Coordinators, func(node cluster.Node) bool { return !slices.Contains(voters, node.ID) })
		b.loop.Logger.Info("founding a cluster", "cluster", fmt.Sprintf("%x", founding.ClusterID), "coordinators", coordinators, "voters", voters)
		return founding
	case uptime < warningInterval || hasClusterReply && report.clusterID == 0:
	case report.clusterID != 0 || b.loop.GetClusterID() != 0:
		b.client.logThrottled("not founding a cluster, because another node belongs to one; start a majority of its coordinators, or stop its gateways if all its disks are lost",
			"cluster", fmt.Sprintf("%x", cmp.Or(report.clusterID, b.loop.GetClusterID())), "reporting_node", report.node)
	default:
		b.client.logThrottled("a new cluster needs all configured coordinators and storage nodes; start the missing ones, or remove them from the cluster file", "missing", missing)
	}
	return nil
}

// ListFounders returns the first voters of the catalog, or nil unless this node is one of them.
func (c *Client) ListFounders() (nodes []domain.NodeID) {
	if founding := c.bootstrapper.founding; founding != nil {
		for _, node := range founding.Coordinators {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func (b *bootstrapper) isOwnDisk(node cluster.Node) bool {
	return node.ID == b.loop.ID && node.Disk == b.options.Host.GetDisk()
}

// getStartProbeTimeout returns the timeout of a probe by a node without a state, which has measured no round trip.
// It grows with uptime, so a silent node delays a start only briefly, and a distant one is heard in the end.
func getStartProbeTimeout(uptime time.Duration) time.Duration {
	return min(max(probeTimeout, uptime/4), maxProbeTimeout)
}

// probeNodes returns the reply of each of nodes, or nil for one that did not answer within timeout or two of its round trips.
func (b *bootstrapper) probeNodes(task *eventloop.Task, nodes []domain.NodeID, timeout time.Duration) []*probeReply {
	replies, pendingCount := make([]*probeReply, len(nodes)), len(nodes)
	if pendingCount == 0 {
		return nil
	}
	timeout = max(timeout, 2*cluster.GetMinRetryInterval(len(nodes)))
	task.Wait(func(resolve func()) {
		for index, node := range nodes {
			b.loop.Call(node, &probeRequest{}, max(timeout, min(2*b.loop.GetPath(node).RoundTrip, maxProbeTimeout)), func(message wire.Message, _ error) {
				if reply, ok := message.(*probeReply); ok {
					replies[index] = reply
					b.deleteReport(node)
					b.noteCluster(node, reply.ClusterID)
				}
				if pendingCount--; pendingCount == 0 {
					resolve()
				}
			})
		}
	})
	return replies
}
