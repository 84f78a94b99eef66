package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	diskPressureInterval = 5 * time.Second
	// pressureEscalationDelay is how long disk pressure must last before history that no client
	// has compacted is discarded.
	pressureEscalationDelay = 30 * time.Second
	// pressureRetention is the history that stays even then. It is kube-apiserver's default.
	pressureRetention = 5 * time.Minute
)

// relieveDiskPressure shortens the history while a storage node is low on space, before shards refuse
// growth: first by applying Compact calls without the minimum retention, and then without waiting
// for such calls. The catalog itself paces compaction at all other times.
func (c *controller) relieveDiskPressure(task *eventloop.Task) {
	for lastReliefTime := c.loop.GetTime(); ; task.Sleep(diskPressureInterval) {
		state := c.View.GetState()
		if state.IsIngesting || !slices.ContainsFunc(state.Nodes, c.isUnderDiskPressure) {
			lastReliefTime = c.loop.GetTime()
			continue
		}
		if state.RequestedCompactRevision > state.CompactRevision {
			c.tryCommand(task, catalog.ForceCompaction{IsRequestedOnly: true})
		}
		if c.loop.GetTime()-lastReliefTime >= pressureEscalationDelay {
			c.loop.Logger.Warn("a storage node is low on disk space; discarding history that no client has compacted", "older_than", pressureRetention)
			c.tryCommand(task, catalog.ForceCompaction{Age: pressureRetention})
		}
	}
}

func (c *controller) isUnderDiskPressure(node cluster.Node) bool {
	return node.HasRole(cluster.RoleStorage) && c.isLive(node.ID) && c.Catalog.GetContact(node.ID).Report.IsLowOnSpace
}

// isLowOnSpace reports whether any replica of shard is on a node under disk pressure. One suffices,
// since a node whose disk fills up stops.
func (c *controller) isLowOnSpace(state *cluster.State, shard cluster.Shard) bool {
	return slices.ContainsFunc(shard.ListVoters(), func(voter wire.ReplicaID) bool { return c.isUnderDiskPressure(*state.FindNode(voter.GetNode())) })
}
