package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

const (
	// probeTimeout is short, because `kshard status` waits this long if a shard is down.
	probeTimeout = 750 * time.Millisecond
	usageTimeout = 2 * time.Second
	// A shard that failed a move takes part in no other for a delay that doubles between these.
	minFailureBackoff = time.Second
	maxFailureBackoff = 30 * time.Second
)

// groupMonitor probes the Raft groups. It owns the last observation of each, and their load profile.
type groupMonitor struct {
	*term
	shards map[domain.ShardID]*shardObservation
	usage  usageHistory
}

// shardObservation is what the controller last learned about a Raft group.
type shardObservation struct {
	// group is zero if no leader answered the last probe.
	group wire.GroupReply
	// probeTime is the start of the probe that group comes from.
	probeTime time.Duration
	// isUnreachable reports that the last probe has failed.
	isUnreachable bool
	// usage is the last reply, whose traffic is that of the last complete window.
	usage    wire.UsageReply
	hasUsage bool
	logUsage balancer.Usage
	// exemptionEnd is the time until which the balancer leaves a new shard to the operator.
	exemptionEnd time.Duration
	// lowSpaceTime is when the shard became low on space. It is zero otherwise.
	lowSpaceTime time.Duration
	// lacksMoveSpace reports that the last plan left out a required move to the shard, because it does not fit.
	lacksMoveSpace bool
	// oversizedCopy is the last move from the shard that has filled its destination, until oversizedCopyEnd.
	oversizedCopy    balancer.CopySize
	oversizedCopyEnd time.Duration

	moveFailure     *moveFailure
	moveFailureTime time.Duration
	moveBackoff     time.Duration
}

func (m *groupMonitor) observeShard(id domain.ShardID) *shardObservation {
	if m.shards[id] == nil {
		m.shards[id] = &shardObservation{}
	}
	return m.shards[id]
}

func (o *shardObservation) hasLeader() bool { return o.group.Leader != 0 }

// findReplica returns the zero status if the leader does not list the replica.
func (o *shardObservation) findReplica(id domain.ReplicaID) wire.ReplicaStatus {
	if index := slices.IndexFunc(o.group.Replicas, func(status wire.ReplicaStatus) bool { return status.ID == id }); index >= 0 {
		return o.group.Replicas[index]
	}
	return wire.ReplicaStatus{}
}

func (o *shardObservation) recordMoveFailure(now time.Duration, failure *moveFailure) {
	if now-o.moveFailureTime > 2*maxFailureBackoff {
		o.moveBackoff = 0
	}
	o.moveFailure, o.moveFailureTime = failure, now
	o.moveBackoff = min(max(2*o.moveBackoff, minFailureBackoff), maxFailureBackoff)
}

func (o *shardObservation) isBackingOff(now time.Duration) bool {
	return o.moveFailure != nil && now-o.moveFailureTime < o.moveBackoff
}

// probeGroups asks each group's leader for the state of its replicas.
func (m *groupMonitor) probeGroups(task *eventloop.Task, shards []cluster.Shard) {
	runInParallel(task, shards, 8*probeTimeout, func(task *eventloop.Task, shard cluster.Shard) {
		startTime := m.loop.GetTime()
		reply, ok := m.Shards.CallLeader(task, &wire.GroupRequest{Target: wire.Target{Shard: shard.ID}}, probeTimeout).(*wire.GroupReply)
		observation := m.observeShard(shard.ID)
		hasLeader := ok && reply.Status == wire.StatusOK
		if hasLeader {
			m.markLaggingReplicas(task, shard.ID, reply, m.loop.GetTime()-startTime)
		}
		// Status relies on a probe that began during its call, so a slower, earlier one must not replace that.
		if startTime < observation.probeTime {
			return
		}
		if observation.probeTime = startTime; hasLeader {
			observation.group, observation.isUnreachable = *reply, false
		} else {
			observation.group, observation.isUnreachable = wire.GroupReply{}, true
		}
	})
	m.changed.Broadcast()
}

func (m *groupMonitor) monitorShards(task *eventloop.Task) {
	for {
		nextTime := m.loop.GetTime() + m.loop.Tuning.Balancer.MonitorInterval
		state := m.View.GetState()
		maps.DeleteFunc(m.shards, func(id domain.ShardID, _ *shardObservation) bool { return state.FindShard(id) == nil })
		m.probeGroups(task, state.Shards)
		m.collectUsage(task, listDataShards(state))
		m.changed.Broadcast()
		task.Sleep(nextTime - m.loop.GetTime())
	}
}

func (m *groupMonitor) refreshUsage(task *eventloop.Task, shard domain.ShardID) {
	observation := m.observeShard(shard)
	if !observation.hasLeader() {
		observation.usage.ReadCount, observation.usage.WriteCount, observation.usage.Samples = 0, 0, nil
		return
	}
	request := &wire.UsageRequest{Target: wire.Target{Shard: shard}, WithBlocks: true}
	if reply, ok := m.Shards.CallLeader(task, request, usageTimeout).(*wire.UsageReply); ok && reply.Status == wire.StatusOK {
		if previous := observation.usage; reply.Window == 0 { // The leader is new.
			reply.Window, reply.ReadCount, reply.WriteCount, reply.Samples = previous.Window, previous.ReadCount, previous.WriteCount, previous.Samples
			reply.ApplyDuration = previous.ApplyDuration
		}
		observation.usage, observation.hasUsage = *reply, true
	}
}
