package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

const (
	// ProbeTimeout is short, because `kshard status` waits this long if a shard is down.
	ProbeTimeout = 750 * time.Millisecond
	usageTimeout = 2 * time.Second
	// A shard that failed a move takes part in no other for a delay that doubles between these.
	minFailureBackoff = time.Second
	maxFailureBackoff = 30 * time.Second
	// The requests to all shards leave in at most probeSlotCount slots, which are probeSlotInterval apart. One burst would
	// delay the sequencer, which shares the loop; see journal/jitter.md.
	shardsPerProbeSlot = 16
	probeSlotCount     = 24
	probeSlotInterval  = 8 * time.Millisecond
)

func waitForProbeSlot(task *eventloop.Task, shard domain.ShardID) {
	if slot := shard / shardsPerProbeSlot % probeSlotCount; slot > 0 {
		task.Sleep(time.Duration(slot) * probeSlotInterval)
	}
}

// groupMonitor probes the Raft groups. It owns the last observation of each, and their load profile.
type groupMonitor struct {
	*Term
	shards map[domain.ShardID]*shardObservation
	Usage  UsageHistory
}

// shardObservation is what the controller last learned about a Raft group.
type shardObservation struct {
	// Group is zero if no leader answered the last probe.
	Group wire.GroupReply
	// probeTime is the start of the probe that group comes from.
	probeTime time.Duration
	// IsUnreachable reports that the last probe has failed.
	IsUnreachable bool
	// Usage is the last reply, whose traffic is that of the last complete window.
	Usage    wire.UsageReply
	HasUsage bool
	LogUsage balancer.Usage
	// ExemptionEnd is the time until which the balancer leaves a new shard to the operator.
	ExemptionEnd time.Duration
	// LowSpaceTime is when the shard became low on space. It is zero otherwise.
	LowSpaceTime time.Duration
	// LacksMoveSpace reports that the last plan left out a required move to the shard, because it does not fit.
	LacksMoveSpace bool
	// OversizedCopy is the last move from the shard that has filled its destination, until OversizedCopyEnd.
	OversizedCopy    balancer.CopySize
	OversizedCopyEnd time.Duration

	MoveFailure     error
	moveFailureTime time.Duration
	moveBackoff     time.Duration
}

func (m *groupMonitor) ObserveShard(id domain.ShardID) *shardObservation {
	if m.shards[id] == nil {
		m.shards[id] = &shardObservation{}
	}
	return m.shards[id]
}

func (o *shardObservation) HasLeader() bool { return o.Group.Leader != 0 }

// FindReplica returns the zero status if the leader does not list the replica.
func (o *shardObservation) FindReplica(id domain.ReplicaID) wire.ReplicaStatus {
	if index := slices.IndexFunc(o.Group.Replicas, func(status wire.ReplicaStatus) bool { return status.ID == id }); index >= 0 {
		return o.Group.Replicas[index]
	}
	return wire.ReplicaStatus{}
}

func (o *shardObservation) RecordMoveFailure(now time.Duration, failure error) {
	if now-o.moveFailureTime > 2*maxFailureBackoff {
		o.moveBackoff = 0
	}
	o.MoveFailure, o.moveFailureTime = failure, now
	o.moveBackoff = min(max(2*o.moveBackoff, minFailureBackoff), maxFailureBackoff)
}

func (o *shardObservation) IsBackingOff(now time.Duration) bool {
	return o.MoveFailure != nil && now-o.moveFailureTime < o.moveBackoff
}

// ProbeGroups asks each group's leader for the state of its replicas.
func (m *groupMonitor) ProbeGroups(task *eventloop.Task, shards []cluster.Shard) {
	eventloop.RunInParallel(task, shards, 8*ProbeTimeout, func(task *eventloop.Task, shard cluster.Shard) {
		waitForProbeSlot(task, shard.ID)
		startTime := m.Loop.GetTime()
		reply, ok := m.Shards.CallLeader(task, &wire.GroupRequest{Target: wire.Target{Shard: shard.ID}}, ProbeTimeout).(*wire.GroupReply)
		observation := m.ObserveShard(shard.ID)
		hasLeader := ok && reply.Status == wire.StatusOK
		if hasLeader {
			m.markLaggingReplicas(task, shard.ID, reply, m.Loop.GetTime()-startTime)
		}
		// Status relies on a probe that began during its call, so a slower, earlier one must not replace that.
		if startTime < observation.probeTime {
			return
		}
		if observation.probeTime = startTime; hasLeader {
			observation.Group, observation.IsUnreachable = *reply, false
		} else {
			observation.Group, observation.IsUnreachable = wire.GroupReply{}, true
		}
	})
	m.Changed.Broadcast()
}

func (m *groupMonitor) MonitorShards(task *eventloop.Task) {
	for {
		nextTime := m.Loop.GetTime() + m.Loop.Tuning.Balancer.MonitorInterval
		state := m.View.GetState()
		maps.DeleteFunc(m.shards, func(id domain.ShardID, _ *shardObservation) bool { return state.FindShard(id) == nil })
		m.ProbeGroups(task, state.Shards)
		m.collectUsage(task, state.ListDataShards())
		m.Changed.Broadcast()
		task.Sleep(nextTime - m.Loop.GetTime())
	}
}

func (m *groupMonitor) refreshUsage(task *eventloop.Task, shard domain.ShardID) {
	observation := m.ObserveShard(shard)
	if !observation.HasLeader() {
		observation.Usage.ReadCount, observation.Usage.WriteCount, observation.Usage.Samples = 0, 0, nil
		return
	}
	request := &wire.UsageRequest{Target: wire.Target{Shard: shard}, WithBlocks: true}
	if reply, ok := m.Shards.CallLeader(task, request, usageTimeout).(*wire.UsageReply); ok && reply.Status == wire.StatusOK {
		if previous := observation.Usage; reply.Window == 0 { // The leader is new.
			reply.Window, reply.ReadCount, reply.WriteCount, reply.Samples = previous.Window, previous.ReadCount, previous.WriteCount, previous.Samples
			reply.ApplyDuration = previous.ApplyDuration
		}
		observation.Usage, observation.HasUsage = *reply, true
	}
}

// GetLoad returns the shard's load in its last sampling window.
func (o *shardObservation) GetLoad() admin.Load {
	load := admin.Load{KeyCount: o.Usage.KeyCount}
	for _, block := range o.Usage.Blocks {
		load.ByteCount += block.ByteCount
	}
	if seconds := o.Usage.Window.Seconds(); seconds > 0 {
		load.ReadsPerSecond, load.WritesPerSecond = float64(o.Usage.ReadCount)/seconds, float64(o.Usage.WriteCount)/seconds
		for _, sample := range o.Usage.Samples {
			load.FeedBytesPerSecond += float64(sample.FeedBytes) * (load.ReadsPerSecond + load.WritesPerSecond) / float64(len(o.Usage.Samples))
		}
	}
	return load
}
