package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	probeTimeout  = 500 * time.Millisecond
	probeInterval = 25 * time.Millisecond
	// foundingDelay lets the polls of an existing cluster's nodes arrive, when the configuration
	// lists none of those nodes. It exceeds the longest gap between their retries.
	foundingDelay = 3 * maxRetryDelay
)

// Code implements codec.Coder.
func (c *foundCluster) Code(codec *codec.Codec) { codec.CodeJSON(c) }

// noteCluster remembers that another node belongs to the cluster id, unless that is zero.
func (c *Client) noteCluster(id uint64) { c.reportedClusterID = cmp.Or(id, c.reportedClusterID) }

func (c *Client) handleProbe(caller eventloop.Caller, _ *probeRequest) {
	reply := &probeReply{Node: c.describeNode(), ClusterID: cmp.Or(c.loop.GetClusterID(), c.reportedClusterID), Founding: c.founding, MaxVersion: c.options.MaxVersion}
	c.loop.Reply(caller, reply)
}

// bootstrapCluster creates or adopts the founding record, and then the founding catalog replica.
// It ends as soon as the node has seen a state, which from then on determines its replicas.
func (c *Client) bootstrapCluster(task *eventloop.Task) {
	host := c.options.Host
	for delay := probeInterval; c.clusterID == 0; {
		disk := host.GetDisk()
		if disk == 0 {
			c.changed.Wait(task, time.Minute)
			continue
		}
		if c.founding == nil {
			founding := c.findFounding(task)
			if founding == nil {
				task.Sleep(delay)
				delay = min(delay+probeInterval/5, maxRetryDelay)
				continue
			}
			c.loop.RaiseActiveVersion(founding.FormatVersion)
			task.Wait(func(resolve func()) { host.SetValue(foundingKey, encodeVersioned(founding), resolve) })
			c.founding = founding
			c.loop.JoinCluster(founding.ClusterID)
			continue
		}
		group := cluster.Shard{Replicas: c.founding.listReplicas()}
		for _, replica := range group.Replicas {
			if replica.ID.GetNode() == c.loop.ID && replica.Disk == disk && c.founding.ClusterID == c.loop.GetClusterID() {
				host.Bootstrap(domain.CatalogShard, replica.ID, group.ListVoters(), nil)
			}
		}
		return
	}
}

// findFounding returns a peer's founding record that names this node's disk, or a new record if
// this node must found the cluster, or nil.
func (c *Client) findFounding(task *eventloop.Task) *foundCluster {
	coordinators := c.options.Coordinators
	founding := &foundCluster{ClusterID: c.loop.Random.Uint64()>>11 | 1, KeyPrefix: c.options.KeyPrefix, Settings: c.options.Settings}
	var missing []domain.NodeID
	replies := c.probeNodes(task, coordinators)
	for index, reply := range replies {
		switch {
		case reply != nil && reply.Founding != nil && slices.ContainsFunc(reply.Founding.Coordinators, c.isOwnDisk):
			return reply.Founding
		case reply == nil || reply.Node.Disk == 0 || !reply.Node.HasRole(cluster.RoleCoordinator):
			missing = append(missing, coordinators[index])
		default:
			founding.Coordinators = append(founding.Coordinators, reply.Node)
		}
	}
	uptime := c.loop.GetTime() - c.startTime
	isFounder := coordinators[0] == c.loop.ID && len(missing) == 0 && (len(c.options.OtherNodes) > 0 || uptime >= foundingDelay)
	if isFounder && c.reportedClusterID == 0 {
		replies = append(replies, c.probeNodes(task, c.options.OtherNodes)...)
	}
	founding.FormatVersion = findCommonVersion(replies)
	switch {
	case isFounder && c.reportedClusterID == 0 && c.loop.GetClusterID() == 0:
		c.loop.Logger.Info("founding a cluster", "cluster", fmt.Sprintf("%x", founding.ClusterID), "coordinators", coordinators)
		return founding
	case uptime < warningInterval:
	case c.reportedClusterID != 0:
		c.logThrottled("not founding a cluster, because another node belongs to one; start a majority of its coordinators",
			"cluster", fmt.Sprintf("%x", c.reportedClusterID))
	default:
		c.logThrottled("a new cluster needs all configured coordinators; start the missing ones", "missing", missing)
	}
	return nil
}

func (c *Client) isOwnDisk(node cluster.Node) bool {
	return node.ID == c.loop.ID && node.Disk == c.options.Host.GetDisk()
}

// probeNodes returns the reply of each of nodes, or nil for one that did not answer.
func (c *Client) probeNodes(task *eventloop.Task, nodes []domain.NodeID) []*probeReply {
	replies, pendingCount := make([]*probeReply, len(nodes)), len(nodes)
	if pendingCount == 0 {
		return nil
	}
	task.Wait(func(resolve func()) {
		for index, node := range nodes {
			c.loop.Call(node, &probeRequest{}, probeTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*probeReply); ok {
					replies[index] = reply
					c.noteCluster(reply.ClusterID)
				}
				if pendingCount--; pendingCount == 0 {
					resolve()
				}
			})
		}
	})
	return replies
}
