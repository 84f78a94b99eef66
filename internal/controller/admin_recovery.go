package controller

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/controller/placement"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	survivorTimeout      = time.Second
	survivorAttemptCount = 3
)

func (c *controller) recoverShard(task *eventloop.Task, request admin.RecoverShardRequest) (admin.ShardRecovery, error) {
	state := c.View.GetState()
	if done := state.FindRecovery(request.Shard); done != nil && done.Successor != 0 {
		return admin.ShardRecovery{Spans: done.Spans, Successor: done.Successor, SourceNode: done.Source.GetNode()}, nil
	}
	shard, err := findDataShard(state, request.Shard)
	if err != nil {
		return admin.ShardRecovery{}, err
	}
	if state.GetFormatVersion() < wire.Version3 {
		return admin.ShardRecovery{}, errors.New("format version 3 is not active; run `kshard finish-upgrade`, or `kshard recover catalog`, which also rebuilds shards")
	}
	plan, source, err := c.planRecovery(state, shard, c.listSurvivors(task, shard), request.IsEmpty)
	if err != nil || request.Confirmation == "" {
		return plan, err
	}
	if request.Confirmation != plan.Confirmation {
		return plan, fmt.Errorf("the confirmation %q is not that of the current plan; run the command without --confirm", request.Confirmation)
	}
	result, err := c.Catalog.Execute(task, catalog.RecoverShard{Shard: shard.ID, Source: source, Nodes: plan.Nodes})
	if err == nil {
		plan.Successor = wire.ShardID(result.Value)
		c.loop.Logger.Warn("replaced a shard without a majority", "shard", shard.ID, "successor", plan.Successor, "source_node", plan.SourceNode)
	}
	return plan, err
}

// listSurvivors returns the replicas of shard that answer and have data, with the longest log first.
func (c *controller) listSurvivors(task *eventloop.Task, shard *cluster.Shard) []*wire.SurvivorReply {
	survivors := make([]*wire.SurvivorReply, len(shard.Replicas))
	task.RunParallel(len(shard.Replicas), func(task *eventloop.Task, index int) {
		id := shard.Replicas[index].ID
		var message wire.Message
		for attempt := 0; attempt < survivorAttemptCount && message == nil; attempt++ {
			message, _ = task.Call(id.GetNode(), &wire.SurvivorRequest{Target: wire.Target{Shard: shard.ID}}, survivorTimeout)
		}
		if reply, ok := message.(*wire.SurvivorReply); ok && reply.Log.ID == id && reply.Log.LastIndex > 0 {
			survivors[index] = reply
		}
	})
	survivors = slices.DeleteFunc(survivors, func(reply *wire.SurvivorReply) bool { return reply == nil })
	slices.SortStableFunc(survivors, func(a, b *wire.SurvivorReply) int { return wire.CompareLogs(b.Log, a.Log) })
	return survivors
}

func (c *controller) planRecovery(state *cluster.State, shard *cluster.Shard, survivors []*wire.SurvivorReply, isEmpty bool) (admin.ShardRecovery, wire.ReplicaID, error) {
	plan := admin.ShardRecovery{Spans: state.ListShardSpans(shard.ID)}
	var survivorIDs []wire.ReplicaID
	for _, survivor := range survivors {
		survivorIDs = append(survivorIDs, survivor.Log.ID)
		plan.Survivors = append(plan.Survivors, admin.Survivor{Node: survivor.Log.ID.GetNode(), KeyCount: survivor.KeyCount, LastRevision: survivor.LastRevision})
	}
	for _, voter := range shard.ListVoters() {
		if !slices.Contains(survivorIDs, voter) {
			plan.LostNodes = append(plan.LostNodes, voter.GetNode())
		}
	}
	source := &wire.SurvivorReply{}
	switch {
	case c.observeShard(shard.ID).hasLeader() || (len(survivors) > 0 && survivors[0].Log.HasMajority(survivorIDs)):
		return plan, 0, fmt.Errorf("shard %d has a leader or a majority of its replicas, and repairs itself; see `kshard status`", shard.ID)
	case isEmpty:
	case len(survivors) == 0:
		return plan, 0, fmt.Errorf("no replica of shard %d with data answers; start one of the nodes %v, or pass --backup or --empty", shard.ID, plan.LostNodes)
	default:
		source = survivors[0]
	}
	plan.SourceNode, plan.EmptySpans = source.Log.ID.GetNode(), keyspace.SubtractSpans(plan.Spans, source.Spans)
	plan.Confirmation = fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, state.ClusterID, shard.ID, plan.Spans, survivorIDs, source.Log)))
	sourceHost := placement.Node{ID: plan.SourceNode}
	if node := state.FindNode(plan.SourceNode); node != nil {
		sourceHost.Zone = node.Zone
	}
	remaining := *state
	remaining.Shards = slices.DeleteFunc(slices.Clone(state.Shards), func(other cluster.Shard) bool { return other.ID == shard.ID })
	// A new controller takes every node for live at first.
	hosts := slices.DeleteFunc(c.listHosts(&remaining, cluster.RoleStorage), func(host placement.Node) bool { return !c.Catalog.GetContact(host.ID).HasReport })
	var err error
	plan.Nodes, err = placement.SelectSuccessorNodes(hosts, sourceHost, len(shard.ListVoters()))
	return plan, source.Log.ID, err
}
