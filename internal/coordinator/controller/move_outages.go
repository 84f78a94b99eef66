package controller

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

const outageProbeInterval = time.Second

// moveOutageMonitor probes the shards of the undecided moves. It runs on each node that may lead the catalog
// next, so that a change of the leader does not restart unreachableTimeout.
type moveOutageMonitor struct {
	loop   *eventloop.Loop
	shards monitor.ShardClient
	probes eventloop.TaskSet[domain.ShardID]
	// outageStarts holds the start of the first probe that each shard has not answered.
	outageStarts map[domain.ShardID]time.Duration
}

func (m *moveOutageMonitor) synchronizeTasks(state *cluster.State) {
	var shards []domain.ShardID
	if group := state.FindShard(domain.CatalogShard); group != nil && group.HasReplicaOn(m.loop.ID) {
		for _, move := range listCopyingMoves(state) {
			shards = append(shards, move.Source, move.Destination)
		}
	}
	m.probes.Synchronize(m.loop, shards, m.probeShard)
}

func (m *moveOutageMonitor) probeShard(task *eventloop.Task, shard domain.ShardID) {
	defer delete(m.outageStarts, shard)
	for {
		task.Sleep(outageProbeInterval)
		if _, isFailing := m.outageStarts[shard]; !isFailing {
			m.outageStarts[shard] = m.loop.GetTime()
		}
		if m.shards.CallLeader(task, &wire.GroupRequest{Target: wire.Target{Shard: shard}}, unreachableTimeout).GetHeader().Status == wire.StatusOK {
			delete(m.outageStarts, shard)
		}
	}
}

func (m *moveOutageMonitor) getOutage(shard domain.ShardID) time.Duration {
	if start, isFailing := m.outageStarts[shard]; isFailing {
		return m.loop.GetTime() - start
	}
	return 0
}

// getRemainingTimeout returns how much longer a move waits for a leader of shard.
func (m *moveOutageMonitor) getRemainingTimeout(shard domain.ShardID) time.Duration {
	return max(unreachableTimeout-m.getOutage(shard), monitor.RetryInterval)
}
