package controller

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

const (
	diskPressureInterval = 5 * time.Second
	// pressureEscalationDelay is how long disk pressure must last before history that no client
	// has compacted is discarded.
	pressureEscalationDelay = 30 * time.Second
	// reclaimDuration is how long compactions may take to end disk pressure before keys move.
	reclaimDuration = 2 * pressureEscalationDelay
	// pressureRetention is the history that stays even then. It is kube-apiserver's default.
	pressureRetention = 5 * time.Minute
)

// diskController compacts the shards that are low on space.
type diskController struct{ monitor.Observer }

// relieveDiskPressure shortens the history of the shards that are low on space, before they refuse
// growth: first by applying Compact calls without the minimum retention, and then without waiting
// for such calls. The catalog itself paces the compaction of all other shards.
func (c *diskController) relieveDiskPressure(task *eventloop.Task) {
	// durations holds, for each shard that is low on space, how long that has lasted.
	var durations map[domain.ShardID]time.Duration
	for ; ; task.Sleep(diskPressureInterval) {
		state, previous := c.View.GetState(), durations
		durations = map[domain.ShardID]time.Duration{}
		var requested, escalated []domain.ShardID
		for _, shard := range state.ListDataShards() {
			if state.IsIngesting || !c.Nodes.IsLowOnSpace(state, shard) {
				continue
			}
			durations[shard.ID] = previous[shard.ID] + diskPressureInterval
			if state.RequestedCompactRevision > state.GetShardCompactRevision(shard.ID) {
				requested = append(requested, shard.ID)
			}
			if durations[shard.ID] >= pressureEscalationDelay {
				escalated = append(escalated, shard.ID)
			}
		}
		c.compactShards(task, requested, catalogstate.ForceCompaction{IsRequestedOnly: true})
		c.compactShards(task, escalated, catalogstate.ForceCompaction{Age: pressureRetention})
	}
}

func (c *diskController) compactShards(task *eventloop.Task, shards []domain.ShardID, compaction catalogstate.ForceCompaction) {
	if len(shards) == 0 {
		return
	}
	c.Loop.Logger.Warn("shards are low on disk space; discarding history before min_retention",
		"shards", shards, "older_than", compaction.Age, "is_requested_only", compaction.IsRequestedOnly)
	c.TryCommand(task, catalogstate.CompactShards{ForceCompaction: compaction, Shards: shards})
}
